package forge

import (
	"cmp"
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
		State: new(gitHubStates[s.state]), Context: &s.name, Description: new(s.description), TargetURL: unlessEmpty(s.link),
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

const (
	enableAutoMerge  = `mutation($input: EnablePullRequestAutoMergeInput!) { enablePullRequestAutoMerge(input: $input) { clientMutationId } }`
	disableAutoMerge = `mutation($input: DisablePullRequestAutoMergeInput!) { disablePullRequestAutoMerge(input: $input) { clientMutationId } }`
	enqueue          = `mutation($input: EnqueuePullRequestInput!) { enqueuePullRequest(input: $input) { clientMutationId } }`
	dequeue          = `mutation($input: DequeuePullRequestInput!) { dequeuePullRequest(input: $input) { clientMutationId } }`
	askIfQueued      = `query($id: ID!) { node(id: $id) { ... on PullRequest { isInMergeQueue } } }`
)

// mergeWhenChecksPass uses GraphQL, since the REST API can only merge at once.
func (g gitHub) mergeWhenChecksPass(ctx context.Context, pr *pullRequest) error {
	method := strings.ToUpper(g.src.Forge.AutoMerge)
	err := g.mutate(ctx, enableAutoMerge, map[string]string{"pullRequestId": pr.nodeID, "expectedHeadOid": pr.head, "mergeMethod": method})
	switch {
	case says(err, "clean status"): // GitHub refuses to wait when there is nothing left to wait for.
		err = g.mergeNow(ctx, pr)
	case says(err, "auto merge is not allowed"): // That is a repository's default. Each poll then looks at the checks instead.
		err = g.mergeIfClean(ctx, pr)
	}
	if resultOf(err) == Refused {
		if queued, _ := g.isQueued(ctx, pr); queued {
			return nil
		}
	}
	return err
}

func says(err error, words string) bool {
	return err != nil && strings.Contains(strings.ToLower(err.Error()), words)
}

func (g gitHub) mergeIfClean(ctx context.Context, pr *pullRequest) error {
	current, _, err := g.api.PullRequests.Get(ctx, g.owner, g.repo, int(pr.number)) // A list leaves the mergeable state out.
	if state := current.GetMergeableState(); err != nil || state != "clean" && state != "has_hooks" {
		return err
	}
	return g.mergeNow(ctx, pr)
}

// mergeNow goes through the branch's merge queue, if it has one.
func (g gitHub) mergeNow(ctx context.Context, pr *pullRequest) error {
	_, _, err := g.api.PullRequests.Merge(ctx, g.owner, g.repo, int(pr.number), "", &github.PullRequestOptions{SHA: pr.head, MergeMethod: g.src.Forge.AutoMerge})
	if says(err, "merge queue") {
		return g.mutate(ctx, enqueue, map[string]string{"pullRequestId": pr.nodeID, "expectedHeadOid": pr.head})
	}
	return err
}

// cancelMerge also takes the pull request out of the merge queue. One that is queued no longer shows that it is to be merged.
func (g gitHub) cancelMerge(ctx context.Context, pr *pullRequest) error {
	var err error
	if pr.willMerge {
		err = g.mutate(ctx, disableAutoMerge, map[string]string{"pullRequestId": pr.nodeID})
	}
	return cmp.Or(err, g.leaveQueue(ctx, pr)) // It may have been queued since it was listed.
}

func (g gitHub) leaveQueue(ctx context.Context, pr *pullRequest) error {
	if queued, err := g.isQueued(ctx, pr); !queued {
		return err
	}
	return g.mutate(ctx, dequeue, map[string]string{"id": pr.nodeID})
}

func (g gitHub) isQueued(ctx context.Context, pr *pullRequest) (bool, error) {
	var data struct{ Node struct{ IsInMergeQueue bool } }
	err := g.ask(ctx, askIfQueued, map[string]any{"id": pr.nodeID}, &data)
	if says(err, "'isinmergequeue' doesn't exist") { // This server is older than merge queues.
		return false, nil
	}
	return data.Node.IsInMergeQueue, err
}

func (g gitHub) mutate(ctx context.Context, mutation string, input map[string]string) error {
	return g.ask(ctx, mutation, map[string]any{"input": input}, new(any))
}

// ask makes a GraphQL call, and decodes the data of its answer.
func (g gitHub) ask(ctx context.Context, query string, variables map[string]any, data any) error {
	request, err := g.api.NewRequest(ctx, http.MethodPost, g.graphQL, map[string]any{"query": query, "variables": variables})
	if err != nil {
		return err
	}
	answer := struct {
		Data   any
		Errors []struct{ Message string }
	}{Data: data}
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
