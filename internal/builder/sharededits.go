package builder

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// If two branches make the same edit, it is in the change of only the first to be merged. Git undoes that change without a conflict,
// and so takes the edit from the other branch too. This file finds such branches.

// maxMeetings bounds the answers of mayMeet that a mirror remembers.
const maxMeetings = 50_000

// sharesEdit reports whether a commit has merged a branch that may have made one of a change's edits too. Merges that are part
// of the excepted changes do not count. If there are paths, neither do edits outside them, nor merges that change nothing within them.
func (m *mirror) sharesEdit(ctx context.Context, paths []string, id string, change *api.Change, except ...*api.Change) (bool, error) {
	later, err := m.descendants(ctx, change.Commit, id)
	if err != nil {
		return false, err
	}
	hasChange := func(id string) bool { return id == change.Commit || later[id].Commit != nil }
	for _, c := range later {
		for _, branch := range slices.DeleteFunc(slices.Clone(c.parents), hasChange) {
			into := c.parents[slices.IndexFunc(c.parents, hasChange)]
			shares, err := m.mayMeet(ctx, paths, branch, change)
			if shares && len(paths) > 0 {
				var changed []string
				changed, err = m.changedFiles(ctx, paths, into, c.Id)
				shares = len(changed) > 0
			}
			if shares {
				shares, err = m.outside(ctx, c.Id, except)
			}
			if shares {
				shares, err = m.losesEdit(ctx, paths, branch, into, change)
			}
			if errors.Is(err, errConflict) { // Git cannot tell.
				return true, nil
			} else if shares || err != nil {
				return shares, err
			}
		}
	}
	return false, nil
}

// mayMeet reports whether a branch has touched a file of a change, or one that may have been renamed to it. The mirror remembers
// these answers, so most merges cost nothing after the first build.
func (m *mirror) mayMeet(ctx context.Context, paths []string, branch string, change *api.Change) (bool, error) {
	question := branch + change.Before + change.Commit + strings.Join(paths, "\x00")
	if meets, known := m.meetings.Load(question); known {
		return meets.(bool), nil
	}
	files, err := m.changedFiles(ctx, paths, change.Before, change.Commit)
	if err != nil {
		return false, err
	}
	names := []string{"log", "-z", "--format=", "--name-only", "--no-renames", "--no-show-signature", "--root", "-c"}
	touched, err := m.git(ctx, slices.Concat(names, []string{branch, "^" + change.Commit, "--"})...)
	if err != nil {
		return false, err
	}
	removed, err := m.git(ctx, slices.Concat(names, []string{"--diff-filter=D", change.Commit, "^" + branch, "--"})...)
	if err != nil {
		return false, err
	}
	watched := setOf(append(files, strings.Split(removed, "\x00")...))
	meets := slices.ContainsFunc(strings.Split(touched, "\x00"), func(file string) bool { return file != "" && watched[file] })
	if m.meetingCount.Add(1)%maxMeetings == 0 {
		m.meetings.Clear()
	}
	m.meetings.Store(question, meets)
	return meets, nil
}

// outside reports whether a commit is part of none of some changes.
func (m *mirror) outside(ctx context.Context, id string, changes []*api.Change) (bool, error) {
	for _, change := range changes {
		parts, err := m.log(ctx, change.Commit, "^"+change.Before)
		if err != nil || slices.ContainsFunc(parts, func(c commit) bool { return c.Id == id }) {
			return false, err
		}
	}
	return true, nil
}

// losesEdit reports whether it matters if a change is undone before a branch is merged into a commit, or after.
func (m *mirror) losesEdit(ctx context.Context, paths []string, branch, into string, change *api.Change) (bool, error) {
	const anyHistory = "--allow-unrelated-histories"
	after, err := m.merge(ctx, into, branch, anyHistory)
	if err == nil {
		after, err = m.applyChange(ctx, after, change.Commit, change.Before)
	}
	if err != nil {
		return false, err
	}
	before, err := m.applyChange(ctx, into, change.Commit, change.Before)
	if err == nil {
		before, err = m.commitTree(ctx, before, into, "-m", "undone")
	}
	if err == nil {
		before, err = m.merge(ctx, before, branch, anyHistory)
	}
	if err != nil {
		return false, err
	}
	different, err := m.changedFiles(ctx, paths, before, after)
	return len(different) > 0, err
}

// undo takes a change out of a tree, which is that of a commit without some other changes. It is a conflict if that would take an
// edit within some paths from a branch that stays.
func (m *mirror) undo(ctx context.Context, paths []string, tree, id string, change *api.Change, gone ...*api.Change) (string, error) {
	left, err := m.lessRevertedParts(ctx, id, change, gone)
	if err != nil {
		return "", err
	}
	undone, err := m.applyChange(ctx, tree, left, change.Before)
	if err != nil {
		return "", err
	}
	if shares, err := m.sharesEdit(ctx, paths, id, change, gone...); !shares {
		return undone, err
	}
	if same, err := m.sameFiles(ctx, tree, undone); same || err != nil {
		return undone, err
	}
	return "", errConflict
}

// repeat makes a commit's change in a tree that lacks some earlier changes. It is a conflict if it shares an edit with one of them.
func (m *mirror) repeat(ctx context.Context, tree, before string, c commit, lacking []*api.Change) (string, error) {
	if len(c.parents) > 1 {
		for _, change := range lacking {
			if shares, err := m.sharesEdit(ctx, nil, c.Id, change, &api.Change{Before: change.Commit, Commit: before}); err != nil {
				return "", err
			} else if shares {
				return "", errConflict
			}
		}
	}
	return m.applyChange(ctx, tree, before, c.Id)
}
