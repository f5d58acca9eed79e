package builder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// makeProbe returns a commit, on no branch, that has a job's commit on top of a base. It notes in the result what else that took.
func (m *mirror) makeProbe(ctx context.Context, job *api.ClaimCommitResponse, base string, result *api.FinishCommitRequest, log io.Writer) (string, error) {
	result.Base = job.Tree.Commit
	if err := m.obtain(ctx, job.Service.Source, job.Commit.Id); err != nil {
		return "", err
	}
	changes := job.Probe[len(job.Probe)-1:]
	tree, err := m.applyAll(ctx, base, changes)
	if errors.Is(err, errConflict) {
		if changes, err = m.inSameFiles(ctx, job.Probe); err == nil {
			tree, err = m.applyAll(ctx, base, changes)
		}
	}
	if errors.Is(err, errConflict) {
		return "", conflictsWith{changes[0].Before}
	} else if err != nil {
		return "", err
	}
	for _, change := range changes[:len(changes)-1] {
		result.With = append(result.With, change.Commit)
	}
	message := fmt.Sprintf("Try %s on %s", fleet.ShortIDs(append(slices.Clip(result.With), job.Commit.Id)), fleet.Short(result.Base))
	fmt.Fprintf(log, "fleetwave: this build is a probe, and will not ship: %s\n", message)
	return m.commitTree(ctx, tree, base, "-m", message)
}

func (m *mirror) applyAll(ctx context.Context, tree string, changes []*api.Change) (_ string, err error) {
	for _, change := range changes {
		if tree, err = m.applyChange(ctx, tree, change.Before, change.Commit); err != nil {
			return "", err
		}
	}
	return tree, nil
}

// inSameFiles returns the last of some changes, after the earlier ones that touch its files, or theirs in turn.
func (m *mirror) inSameFiles(ctx context.Context, changes []*api.Change) (needed []*api.Change, _ error) {
	touched := map[string]bool{}
	for _, change := range slices.Backward(changes) {
		files, err := m.changedFiles(ctx, nil, change.Before, change.Commit)
		if err != nil {
			return nil, err
		}
		if len(needed) == 0 || slices.ContainsFunc(files, func(file string) bool { return touched[file] }) {
			needed = append(needed, change)
			maps.Copy(touched, setOf(files))
		}
	}
	slices.Reverse(needed)
	return needed, nil
}
