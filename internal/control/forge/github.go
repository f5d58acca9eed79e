package forge

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/google/go-github/v93/github"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

type gitHub struct {
	api         *github.Client
	src         *api.Source
	owner, repo string
	graphQL     string
}

func newGitHub(src *api.Source, web *http.Client) (client, error) {
	site := src.Forge.Url
	rest, graphQL := site+"/api/v3/", site+"/api/graphql" // These are GitHub Enterprise Server's.
	if fleet.IsHostedGitHub(site) {
		rest = strings.Replace(site, "://", "://api.", 1) + "/"
		graphQL = rest + "graphql"
	}
	c, err := github.NewClient(github.WithHTTPClient(web), github.WithURLs(&rest, &rest), github.WithDisableRateLimitCheck())
	owner, repo, _ := strings.Cut(src.Forge.Project, "/")
	return gitHub{c, src, owner, repo, graphQL}, err
}

var gitHubStates = map[state]string{queued: "pending", running: "pending", succeeded: "success", failed: "failure", cancelled: "error"}

func (g gitHub) setStatus(ctx context.Context, commit string, s status) error {
	_, _, err := g.api.Repositories.CreateStatus(ctx, g.owner, g.repo, commit, github.RepoStatus{
		State: new(gitHubStates[s.state]), Context: &s.name, Description: &s.description, TargetURL: unlessEmpty(s.link),
	})
	return err
}

func unlessEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

func (g gitHub) findPullRequest(ctx context.Context, branch string) (*pullRequest, error) {
	list := func(owner string) ([]*github.PullRequest, *github.Response, error) {
		return g.api.PullRequests.List(ctx, g.owner, g.repo,
			&github.PullRequestListOptions{State: "all", Head: owner + ":" + branch, Base: g.src.Branch})
	}
	found, response, err := list(g.owner)
	if err == nil && !strings.HasSuffix(response.Request.URL.Path, g.src.Forge.Project+"/pulls") {
		// The call was redirected, so the repository may have another owner now.
		var moved *github.Repository
		if moved, _, err = g.api.Repositories.Get(ctx, g.owner, g.repo); err == nil {
			found, _, err = list(moved.GetOwner().GetLogin())
		}
	}
	if err != nil || len(found) == 0 {
		return nil, err
	}
	return fromGitHub(found[0]), nil
}

func fromGitHub(pr *github.PullRequest) *pullRequest {
	return &pullRequest{
		number: int64(pr.GetNumber()), nodeID: pr.GetNodeID(), url: pr.GetHTMLURL(), head: pr.GetHead().GetSHA(),
		closed: pr.GetState() == "closed", merged: pr.MergedAt != nil, mergedAs: pr.GetMergeCommitSHA(), willMerge: pr.AutoMerge != nil,
	}
}

func (g gitHub) openPullRequest(ctx context.Context, branch, title, body string) (*pullRequest, error) {
	pr, _, err := g.api.PullRequests.Create(ctx, g.owner, g.repo,
		github.CreatePullRequest{Title: &title, Body: &body, Head: branch, Base: g.src.Branch})
	if err != nil {
		return nil, err
	}
	return fromGitHub(pr), nil
}

func (g gitHub) editPullRequest(ctx context.Context, pr *pullRequest, body string, close bool) error {
	change := &github.PullRequest{Body: &body}
	if close {
		change.State = new("closed")
	}
	_, _, err := g.api.PullRequests.Edit(ctx, g.owner, g.repo, int(pr.number), change)
	return err
}

const enableAutoMerge = `mutation($input: EnablePullRequestAutoMergeInput!) { enablePullRequestAutoMerge(input: $input) { clientMutationId } }`

// mergeWhenChecksPass uses GraphQL, since the REST API can only merge at once.
func (g gitHub) mergeWhenChecksPass(ctx context.Context, pr *pullRequest) error {
	method := g.src.Forge.AutoMerge
	input := map[string]string{"pullRequestId": pr.nodeID, "expectedHeadOid": pr.head, "mergeMethod": strings.ToUpper(method)}
	err := g.mutate(ctx, enableAutoMerge, input)
	if err == nil || !strings.Contains(err.Error(), "clean status") {
		return err
	}
	// GitHub refuses to wait when there is nothing left to wait for.
	_, _, err = g.api.PullRequests.Merge(ctx, g.owner, g.repo, int(pr.number), "", &github.PullRequestOptions{SHA: pr.head, MergeMethod: method})
	return err
}

const disableAutoMerge = `mutation($input: DisablePullRequestAutoMergeInput!) { disablePullRequestAutoMerge(input: $input) { clientMutationId } }`

func (g gitHub) cancelMerge(ctx context.Context, pr *pullRequest) error {
	if !pr.willMerge {
		return nil
	}
	return g.mutate(ctx, disableAutoMerge, map[string]string{"pullRequestId": pr.nodeID})
}

func (g gitHub) mutate(ctx context.Context, mutation string, input map[string]string) error {
	request, err := g.api.NewRequest(ctx, http.MethodPost, g.graphQL, map[string]any{"query": mutation, "variables": map[string]any{"input": input}})
	if err != nil {
		return err
	}
	var answer struct{ Errors []struct{ Message string } }
	if _, err := g.api.Do(request, &answer); err != nil || len(answer.Errors) == 0 {
		return err
	}
	return errors.New(answer.Errors[0].Message)
}

func (g gitHub) branchHead(ctx context.Context, branch string) (string, error) {
	ref, _, err := g.api.Git.GetRef(ctx, g.owner, g.repo, "heads/"+branch)
	return ref.GetObject().GetSHA(), err
}

func (g gitHub) deleteBranch(ctx context.Context, branch string) error {
	_, err := g.api.Git.DeleteRef(ctx, g.owner, g.repo, "heads/"+branch)
	return err
}
