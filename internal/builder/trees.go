package builder

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
		without := m.without
		if isProbe(job) {
			without = m.withoutRuns
		}
		revision, err := without(ctx, job.Service.Source, commit, leaveOut)
		if err != nil {
			return nil, err
		}
		revisions = append(revisions, revision)
	}
	return revisions, nil
}

// withoutRuns is like without, for the hundreds of changes that a probe lacks. It undoes each run of consecutive ones as a single change.
// A run that conflicts is halved, until the commits that cannot be taken out are known.
func (m *mirror) withoutRuns(ctx context.Context, src *api.Source, commit string, changes []*api.Change) (string, error) {
	var runs [][]*api.Change
	for i, change := range changes {
		if i == 0 || change.Before != changes[i-1].Commit {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], change)
	}
	for {
		var joined []*api.Change
		for _, run := range runs {
			joined = append(joined, &api.Change{Before: run[0].Before, Commit: run[len(run)-1].Commit})
		}
		revision, err := m.without(ctx, src, commit, joined)
		conflicts, _ := errors.AsType[conflictsWith](err)
		var finer [][]*api.Change
		for i, run := range runs {
			if half := len(run) / 2; half > 0 && slices.Contains(conflicts, joined[i].Commit) {
				finer = append(finer, run[:half], run[half:])
			} else {
				finer = append(finer, run)
			}
		}
		if len(finer) == len(runs) {
			return revision, err
		}
		runs = finer
	}
}

func treeOf(commit string, leaveOut []*api.Change) *api.Tree {
	tree := &api.Tree{Commit: commit}
	for _, change := range leaveOut {
		tree.Without = append(tree.Without, change.Commit)
	}
	return tree
}
