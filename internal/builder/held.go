package builder

import (
	"context"
	"errors"

	"github.com/fleetwave/fleetwave/api"
)

// This file finds the commits that bring back a held change which a force push has dropped, whatever their ids and messages.

// noteRestored fills in the held changes that a commit has, and that the commit before it, if there is one, lacks.
func (m *mirror) noteRestored(ctx context.Context, held []*api.Change, c commit, before string) error {
	for _, change := range held {
		has, err := m.hasChange(ctx, c.Id, change)
		had := false
		if has && before != "" {
			had, err = m.hasChange(ctx, before, change)
		}
		if err != nil {
			return err
		} else if has && !had {
			c.Restores = append(c.Restores, change.Commit)
		}
	}
	return nil
}

// hasChange reports whether a commit descends from a change, or has files to which the change would add nothing.
func (m *mirror) hasChange(ctx context.Context, id string, change *api.Change) (bool, error) {
	if descends, err := m.contains(ctx, id, change.Commit); descends || err != nil || change.Before == "" {
		return descends, err
	}
	tree, err := m.applyChange(ctx, id, change.Before, change.Commit)
	if _, oldGit := errors.AsType[refusal](err); oldGit || errors.Is(err, errConflict) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return m.sameFiles(ctx, id, tree)
}

// readable returns those of some changes whose commits are here. It asks the repository once for each that is not. If that has
// pruned it, the controllers still know its id, author and subject.
func (w *watcher) readable(ctx context.Context, m *mirror, changes []*api.Change) (found []*api.Change) {
	for _, change := range changes {
		if _, asked := w.askedFor.LoadOrStore(change.Commit, true); !asked {
			_ = m.obtain(ctx, w.source, change.Commit)
		}
		if m.has(ctx, change.Commit) && (change.Before == "" || m.has(ctx, change.Before)) {
			found = append(found, change)
		}
	}
	return found
}
