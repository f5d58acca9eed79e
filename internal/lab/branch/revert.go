package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/program"
)

// This file does for the simulator what git does in a real run.

// Without returns a commit's tree with some earlier commits, given oldest first, reverted. It reports false if a commit
// that is not among them conflicts.
func (b *Branch) Without(at *Commit, reverted []string) (program.Tree, bool) {
	tree := slices.Clone(at.Tree)
	for _, id := range slices.Backward(reverted) {
		c := b.Commit(id)
		var parent program.Tree
		if c.index > 0 {
			parent = b.Commits[c.index-1].Tree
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
	}
	return tree, len(tree) > 0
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
			return slices.Contains(ids, id)
		})
		if conflicts && isPresent(later) {
			ids = append(ids, later.Commit)
		}
	}
	return ids
}
