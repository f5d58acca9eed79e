package builder

import (
	"context"
	"errors"
	"strings"
	"time"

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
		if err == nil && !has && before != "" && change.Before != "" {
			has, err = m.restoresPart(ctx, &api.Change{Before: before, Commit: c.Id}, change)
		}
		if err != nil {
			return err
		} else if has && !had {
			c.Restores = append(c.Restores, change.Commit)
		}
	}
	return nil
}

// restoresPart reports whether a change has part of a held one, as when that has been split: it has no other lines, or it leaves a file
// just as the held one did. A file in which only numbers change does not show that, since any commit may raise a version to the next.
func (m *mirror) restoresPart(ctx context.Context, change, held *api.Change) (bool, error) {
	own, err1 := m.changedFiles(ctx, nil, change.Before, change.Commit)
	theirs, err2 := m.changedFiles(ctx, nil, held.Before, held.Commit)
	different, err3 := m.changedFiles(ctx, nil, held.Commit, change.Commit)
	if err := errors.Join(err1, err2, err3); err != nil {
		return false, err
	}
	isHeld, differs, within := setOf(theirs), setOf(different), 0
	for _, file := range own {
		if !isHeld[file] {
			continue
		}
		part, err1 := m.diff(ctx, file, change.Before, change.Commit)
		whole, err2 := m.diff(ctx, file, held.Before, held.Commit)
		switch err := errors.Join(err1, err2); {
		case err != nil:
			return false, err
		case !differs[file] && !part.changesOnlyNumbers():
			return true, nil
		case !differs[file] || part.isPartOf(whole):
			within++
		}
	}
	return within > 0 && within == len(own), nil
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

const askForDroppedEvery = time.Minute

// readable returns those of some changes whose commits are here. Now and then it asks the repository for each that is not. If that has
// pruned it, the controllers still know its id, author and subject.
func (w *watcher) readable(ctx context.Context, m *mirror, changes []*api.Change) (found []*api.Change) {
	for _, change := range changes {
		if last, asked := w.askedFor.Load(change.Commit); !asked || time.Since(last.(time.Time)) > askForDroppedEvery {
			w.askedFor.Store(change.Commit, time.Now())
			_ = m.obtain(ctx, w.source, change.Commit)
		}
		if m.hasWhole(ctx, change.Commit) && (change.Before == "" || m.hasWhole(ctx, change.Before)) {
			found = append(found, change)
		}
	}
	return found
}

// noteRepeats marks the commits of a rewritten branch that make the same change as one of the old branch, if that is here.
func (m *mirror) noteRepeats(ctx context.Context, commits []commit, head, tip string) error {
	if !m.has(ctx, head) {
		return nil
	}
	out, err := m.git(ctx, "rev-list", "--cherry-mark", "--right-only", head+"..."+tip, "--")
	marked := setOf(strings.Fields(out))
	for _, c := range commits {
		c.Repeats = marked["="+c.Id]
	}
	return err
}
