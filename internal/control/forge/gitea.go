package forge

import (
	"context"
	"net/http"
	"strings"

	sdk "code.gitea.io/sdk/gitea"

	"github.com/fleetwave/fleetwave/api"
)

type gitea struct {
	api         *sdk.Client
	src         *api.Source
	owner, repo string
}

func newGitea(src *api.Source, web *http.Client) (client, error) {
	// An empty version keeps the client from asking the server for it.
	c, err := sdk.NewClient(src.Forge.Url, sdk.SetHTTPClient(web), sdk.SetGiteaVersion(""))
	owner, repo, _ := strings.Cut(src.Forge.Project, "/")
	return gitea{c, src, owner, repo}, err
}

// with sets the context of the calls that follow. A Reporter makes only one at a time.
func (g gitea) with(ctx context.Context) *sdk.Client {
	g.api.SetContext(ctx)
	return g.api
}

var giteaStates = map[state]sdk.StatusState{
	queued: sdk.StatusPending, running: sdk.StatusPending, succeeded: sdk.StatusSuccess, failed: sdk.StatusFailure, cancelled: sdk.StatusError,
}

func (g gitea) setStatus(ctx context.Context, commit string, s status) error {
	_, _, err := g.with(ctx).CreateStatus(g.owner, g.repo, commit,
		sdk.CreateStatusOption{State: giteaStates[s.state], Context: s.name, Description: s.description, TargetURL: s.link})
	return err
}

func (g gitea) findPullRequest(ctx context.Context, branch string) (*pullRequest, error) {
	pr, _, err := g.with(ctx).GetPullRequestByBaseHead(g.owner, g.repo, g.src.Branch, branch)
	if answered(err, http.StatusNotFound) {
		// That is also the answer if the token may no longer see the repository, or its pull requests.
		_, _, err := g.with(ctx).ListRepoPullRequests(g.owner, g.repo, sdk.ListPullRequestsOptions{ListOptions: sdk.ListOptions{PageSize: 1}})
		return nil, err
	} else if err != nil {
		return nil, err
	}
	return fromGitea(pr), nil
}

func fromGitea(pr *sdk.PullRequest) *pullRequest {
	found := &pullRequest{number: pr.Index, url: pr.HTMLURL, closed: pr.State == sdk.StateClosed, merged: pr.HasMerged}
	if pr.Head != nil {
		found.head = pr.Head.Sha
	}
	if pr.MergedCommitID != nil {
		found.mergedAs = *pr.MergedCommitID
	}
	return found
}

func (g gitea) openPullRequest(ctx context.Context, branch, title, body string) (*pullRequest, error) {
	pr, _, err := g.with(ctx).CreatePullRequest(g.owner, g.repo,
		sdk.CreatePullRequestOption{Head: branch, Base: g.src.Branch, Title: title, Body: body})
	if err != nil {
		return nil, err
	}
	return fromGitea(pr), nil
}

func (g gitea) editPullRequest(ctx context.Context, pr *pullRequest, body string, close bool) error {
	change := sdk.EditPullRequestOption{Body: &body}
	if close {
		change.State = new(sdk.StateClosed)
	}
	_, _, err := g.with(ctx).EditPullRequest(g.owner, g.repo, pr.number, change)
	return err
}

func (g gitea) mergeWhenChecksPass(ctx context.Context, pr *pullRequest) error {
	merge := sdk.MergePullRequestOption{Style: sdk.MergeStyle(g.src.Forge.AutoMerge), HeadCommitId: pr.head, MergeWhenChecksSucceed: true}
	if _, _, err := g.with(ctx).MergePullRequest(g.owner, g.repo, pr.number, merge); !answered(err, http.StatusConflict) {
		return err
	}
	// The merge has been scheduled before. Gitea tries it once, when the checks pass, and not again if another merge wins the race
	// for the branch. The branch's protection applies to this merge too.
	checks, _, err := g.api.GetCombinedStatus(g.owner, g.repo, pr.head)
	if err == nil && checks.State == sdk.StatusSuccess {
		merge.MergeWhenChecksSucceed = false
		if _, _, err = g.api.MergePullRequest(g.owner, g.repo, pr.number, merge); answered(err, http.StatusMethodNotAllowed) {
			return nil // It is waiting for something else, such as an approval.
		}
	}
	return err
}

func (g gitea) cancelMerge(ctx context.Context, pr *pullRequest) error {
	if _, err := g.with(ctx).CancelScheduledAutoMerge(g.owner, g.repo, pr.number); !answered(err, http.StatusNotFound) {
		return err
	}
	return nil // None was scheduled.
}

func (g gitea) branchHead(ctx context.Context, branch string) (string, error) {
	found, _, err := g.with(ctx).GetRepoBranch(g.owner, g.repo, branch)
	if err != nil || found.Commit == nil {
		return "", err
	}
	return found.Commit.ID, nil
}

func (g gitea) deleteBranch(ctx context.Context, branch string) error {
	_, _, err := g.with(ctx).DeleteRepoBranch(g.owner, g.repo, branch)
	return err
}
