package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/program"
)

// This file does what git does in a revert: for the simulator, and for the authors of a real run.

// Without returns a commit's tree with some earlier commits, given oldest first, reverted. It reports false if a commit
// that is not among them conflicts.
func (b *Branch) Without(at *Commit, reverted []string) (program.Tree, bool) {
	tree, conflicts := b.Undo(at, reverted)
	return tree, len(conflicts) == 0 && len(tree) > 0
}

// Undo is like Without, but goes on after a conflict, and returns the commits that it could not revert.
func (b *Branch) Undo(at *Commit, reverted []string) (tree program.Tree, conflicts []string) {
	tree = at.Tree
	for _, id := range slices.Backward(reverted) {
		if undone, clean := undo(tree, b.Commit(id)); clean {
			tree = undone
		} else {
			conflicts = append(conflicts, id)
		}
	}
	return tree, conflicts
}

func undo(tree program.Tree, c *Commit) (program.Tree, bool) {
	var parent program.Tree
	if tree = slices.Clone(tree); c.parent != nil {
		parent = c.parent.Tree
	}
	for _, change := range c.Tree {
		before, now := parent.Find(change.Number), tree.Find(change.Number)
		switch {
		case before >= 0 && parent[before].Amendments == change.Amendments:
		case now < 0 && before < 0:
		case now < 0 || tree[now].Amendments != change.Amendments:
			return nil, false
		case before < 0:
			tree = slices.Delete(tree, now, now+1)
		default:
			tree[now] = parent[before]
		}
	}
	return tree, true
}

// ToRevert lists a culprit and the later commits that must be reverted with it, oldest first. It is empty if the culprit's
// change is not at the head of the branch.
func (b *Branch) ToRevert(culprit string) []string {
	c, head := b.Commit(culprit), b.Head().Tree
	isPresent := func(c *Commit) bool { return head.Find(c.Tree[len(c.Tree)-1].Number) >= 0 }
	if !isPresent(c) {
		return nil
	}
	ids := []string{culprit}
	for _, later := range b.Commits[c.index+1:] {
		conflicts := slices.ContainsFunc(later.ConflictsWith, func(id string) bool {
			return slices.ContainsFunc(ids, func(gone string) bool { return gone == id || slices.Contains(b.Commit(gone).Restores, id) })
		})
		if conflicts && isPresent(later) {
			ids = append(ids, later.Commit)
		}
	}
	return ids
}

// ComposeRevert returns the tree that an author would push to revert a commit, and the commits that this reverts. The tree is nil
// if the commit's change has gone already, if it cannot be taken out, or if that would bring back a fault that has been fixed.
func (b *Branch) ComposeRevert(commit string) (tree program.Tree, reverted []string) {
	reverted = b.ToRevert(commit)
	faults := b.Head().Tree.Faults()
	tree, clean := b.Without(b.Head(), reverted)
	if len(reverted) == 0 || !clean || slices.ContainsFunc(tree.Faults(), func(f *program.Change) bool { return faults.Find(f.Number) < 0 }) {
		return nil, nil
	}
	return tree, reverted
}
