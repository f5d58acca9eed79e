package builder

import (
	"cmp"
	"context"

	"github.com/fleetwave/fleetwave/api"
)

// This file turns the trees that a job names into commits of the mirror. The rest of a build needs only their ids.

// revisionsToBuild returns what to check out for a claim's tree, and then for its control if it has one.
func revisionsToBuild(ctx context.Context, m *mirror, job *api.ClaimCommitResponse) (revisions []string, err error) {
	for i, commit := range []string{cmp.Or(job.Tree.GetCommit(), job.Commit.Id), job.Control} {
		if commit == "" {
			continue
		}
		leaveOut := job.LeaveOut
		if i > 0 {
			leaveOut = job.ControlLeaveOut
		}
		revision, err := m.without(ctx, job.Service.Source, commit, leaveOut)
		if err != nil {
			return nil, err
		}
		revisions = append(revisions, revision)
	}
	return revisions, nil
}

func treeOf(commit string, leaveOut []*api.Change) *api.Tree {
	tree := &api.Tree{Commit: commit}
	for _, change := range leaveOut {
		tree.Without = append(tree.Without, change.Commit)
	}
	return tree
}
