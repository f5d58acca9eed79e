package forge

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	gitlab "gitlab.com/gitlab-org/api/client-go/v3"
	"golang.org/x/time/rate"

	"github.com/fleetwave/fleetwave/api"
)

type gitLab struct {
	api     *gitlab.Client
	src     *api.Source
	project string
}

func newGitLab(src *api.Source, web *http.Client) (client, error) {
	c, err := gitlab.NewAuthSourceClient(gitlab.Unauthenticated{}, gitlab.WithBaseURL(src.Forge.Url+"/api/v4"), gitlab.WithHTTPClient(web),
		gitlab.WithoutRetries(), gitlab.WithCustomLimiter(rate.NewLimiter(rate.Inf, 0)))
	return gitLab{c, src, src.Forge.Project}, err
}

var gitLabStates = map[state]gitlab.BuildStateValue{
	queued: gitlab.Pending, running: gitlab.Running, succeeded: gitlab.Success, failed: gitlab.Failed, cancelled: gitlab.Canceled,
}

func (g gitLab) setStatus(ctx context.Context, commit string, s status) error {
	// GitLab puts a status into the pipeline that has this ref and the commit, and makes one if there is none.
	ref := cmp.Or(strings.TrimPrefix(strings.TrimPrefix(s.ref, "refs/heads/"), "refs/tags/"), g.src.Branch)
	set := func(to state) error {
		_, _, err := g.api.Commits.SetCommitStatus(g.project, commit, &gitlab.SetCommitStatusOptions{
			State: gitLabStates[to], Ref: &ref, Name: &s.name, Description: &s.description, TargetURL: unlessEmpty(s.link),
		}, gitlab.WithContext(ctx))
		return err
	}
	err := set(s.state)
	if s.state.final() || !answered(err, http.StatusBadRequest) || !strings.Contains(err.Error(), "Cannot transition status") {
		return err
	}
	// To GitLab a status is a job, which cannot start twice or go back to waiting. Only a new job can have the new description.
	if err := set(cancelled); err != nil {
		return err
	}
	return set(s.state)
}

func (g gitLab) findPullRequest(ctx context.Context, branch string) (*pullRequest, error) {
	found, _, err := g.api.MergeRequests.ListProjectMergeRequests(g.project,
		&gitlab.ListProjectMergeRequestsOptions{SourceBranch: &branch, TargetBranch: &g.src.Branch}, gitlab.WithContext(ctx))
	for _, mr := range found {
		if mr.SourceProjectID == mr.TargetProjectID { // Anybody can make a branch of the same name in a fork.
			return fromGitLab(mr), nil
		}
	}
	return nil, err
}

func fromGitLab(mr *gitlab.BasicMergeRequest) *pullRequest {
	return &pullRequest{
		number: mr.IID, url: mr.WebURL, head: mr.SHA, closed: mr.State == "closed" || mr.State == "merged", merged: mr.State == "merged",
		mergedAs: cmp.Or(mr.MergeCommitSHA, mr.SquashCommitSHA, mr.SHA), willMerge: mr.MergeWhenPipelineSucceeds,
	}
}

func (g gitLab) openPullRequest(ctx context.Context, branch, title, body string) (*pullRequest, error) {
	mr, _, err := g.api.MergeRequests.CreateMergeRequest(g.project, &gitlab.CreateMergeRequestOptions{
		Title: &title, Description: &body, SourceBranch: &branch, TargetBranch: &g.src.Branch,
	}, gitlab.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	return fromGitLab(&mr.BasicMergeRequest), nil
}

func (g gitLab) editPullRequest(ctx context.Context, pr *pullRequest, body string, close bool) error {
	change := &gitlab.UpdateMergeRequestOptions{Description: &body}
	if close {
		change.StateEvent = new("close")
	}
	_, _, err := g.api.MergeRequests.UpdateMergeRequest(g.project, pr.number, change, gitlab.WithContext(ctx))
	return err
}

// mergeWhenChecksPass cannot choose between a merge commit and a rebase, which is a setting of the project.
func (g gitLab) mergeWhenChecksPass(ctx context.Context, pr *pullRequest) error {
	_, _, err := g.api.MergeRequests.AcceptMergeRequest(g.project, pr.number, &gitlab.AcceptMergeRequestOptions{
		AutoMerge: new(true), SHA: &pr.head, Squash: new(g.src.Forge.AutoMerge == "squash"),
		//lint:ignore SA1019 GitLab before 17.11 knows only this name, and would merge at once without it.
		MergeWhenPipelineSucceeds: new(true),
	}, gitlab.WithContext(ctx))
	return err
}

func (g gitLab) cancelMerge(ctx context.Context, pr *pullRequest) (err error) {
	if pr.willMerge {
		//lint:ignore SA1019 GitLab before 19.5 knows only this call.
		_, _, err = g.api.MergeRequests.CancelMergeWhenPipelineSucceeds(g.project, pr.number, gitlab.WithContext(ctx))
	}
	return err
}

func (g gitLab) branchHead(ctx context.Context, branch string) (string, error) {
	found, _, err := g.api.Branches.GetBranch(g.project, branch, gitlab.WithContext(ctx))
	if err != nil || found.Commit == nil {
		return "", err
	}
	return found.Commit.ID, nil
}

func (g gitLab) deleteBranch(ctx context.Context, branch string) error {
	_, err := g.api.Branches.DeleteBranch(g.project, branch, gitlab.WithContext(ctx))
	return err
}
