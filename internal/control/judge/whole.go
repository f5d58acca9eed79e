package judge

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Faults and fixes can be so entangled that nothing passes with only some of them. A whole round tries the branch as it is. The oldest
// commit that is left out has one when the branch has gone quiet, and when leaving commits out has not helped. Each has one just
// before it is reverted, if others are held too. One of those may be bad in earnest, so it is then repeated without each in turn.

// maxLeftOutInTurn bounds those repeats. Among more held commits it is unlikely that only one is bad, and no revert would come in time.
const maxLeftOutInTurn = 5

// wholeRound returns such a round to take the place of an entry's usual one, or nil if none is called for.
func (w *walk) wholeRound(e *Entry, usual *api.Round) *api.Round {
	if !e.Out || e.Convicted && w.wasHeardInFull(e) {
		return nil
	}
	tree, oldest := w.lastChance(e), slices.IndexFunc(w.line, func(other *Entry) bool { return other.Out && other.OnTrial })
	if tree == nil && w.line[oldest] == e {
		trees, head := w.wholeTrees(e), w.line.Head()
		stuck := w.Find(trees[0].Commit).Seen.GetFleetMs() <= e.Trial.Last.Began.GetFleetMs() || head != nil && head.Failing()
		if stuck && lastTried(e, trees) < 0 && fleet.TreeID(trees[0]) != fleet.TreeID(usual.Suspect.Tree) {
			tree = trees[0]
		}
	}
	if tree == nil {
		return nil
	}
	return &api.Round{
		Number: usual.Number, Settings: usual.Settings, Control: usual.Control, Suspect: &api.Round_Side{Tree: tree},
		Reach: w.Find(tree.Commit).Seq, Whole: true, MayBeFixed: true, OnHosts: w.HasCanaries,
	}
}

// lastChance returns the tree of an entry's next whole round, if such rounds are all that its revert lacks, and otherwise nil.
// A round that an outage may have failed does not count.
func (w *walk) lastChance(e *Entry) *api.Tree {
	if !w.MayRevert || !e.Out || !e.Convicted || e.AwaitsFix {
		return nil
	}
	others := w.heldToo(e)
	if len(others) == 0 || w.wasHeardInFull(e) {
		return nil
	}
	trees := w.wholeTrees(e)
	next := lastTried(e, trees) + 1
	if last := e.Trial.Last; last.Whole { // The branch may have grown since.
		conflicted := last.Suspect.Result == api.CanaryRun_RESULT_CANCELLED && last.Suspect.Build == ""
		next = 1 + slices.IndexFunc(others, func(other *Entry) bool { return slices.Contains(last.Suspect.Tree.Without, other.Id) })
		if last.Outcome != api.Round_OUTCOME_VOID || conflicted {
			next++
		}
	}
	if next >= len(trees) {
		return nil
	}
	return trees[next]
}

// wasHeardInFull reports whether an entry has lost a hearing that had all the commits which its revert waits for, and so its whole rounds.
func (w *walk) wasHeardInFull(e *Entry) bool {
	return e.hearing.isLost(e.Trial) && e.hearing.upTo >= w.lastPossibleFix(e)
}

// lastTried returns the index of the tree with which an entry has last lost a whole round, or -1.
func lastTried(e *Entry, trees []*api.Tree) int {
	return slices.IndexFunc(trees, func(tree *api.Tree) bool { return fleet.TreeID(tree) == e.Trial.TriedWhole })
}

// heldToo returns the other held commits that a whole round would try together with an entry, oldest first.
func (w *walk) heldToo(e *Entry) []*Entry {
	lacked := w.wholeTree(e, nil).Without
	return slices.DeleteFunc(slices.Clone(w.line), func(other *Entry) bool {
		return other == e || !other.Out || other.Trial.GetHeld() == nil || anyOf(lacked, []*Entry{e, other})
	})
}

// wholeTrees returns the branch as it is, and then without each other held commit that a revert waits for. With only two others, those
// are the rounds with a companion.
func (w *walk) wholeTrees(e *Entry) []*api.Tree {
	trees, others := []*api.Tree{w.wholeTree(e, nil)}, w.heldToo(e)
	for _, other := range others {
		if len(others) > 2 && len(others) <= maxLeftOutInTurn && e.Convicted && other.Seq <= w.lastPossibleFix(e) {
			trees = append(trees, w.wholeTree(e, other))
		}
	}
	return trees
}

// awaitsWholeRound reports whether a convicted commit has a whole round to come.
func (w *walk) awaitsWholeRound(e *Entry) bool {
	return e.Convicted && (e.Trial.Open.GetWhole() || e.Next != nil && e.Next.Round.Whole || w.lastChance(e) != nil)
}

// wholeTree returns the tree of an entry's whole round. It lacks except, unless that is nil.
func (w *walk) wholeTree(e, except *Entry) *api.Tree {
	tree, tip := &api.Tree{}, e
	isLacked := func(id string) bool { return slices.Contains(tree.Without, id) }
	for _, other := range w.line {
		lacked := other == except || other.Out && (w.noPassCanFree(other) || slices.ContainsFunc(other.Hold.Needs, isLacked))
		if lacked {
			tree.Without = append(tree.Without, other.Id)
		}
		if other == except || !lacked && !other.Stopped {
			tip = other
		}
	}
	tree.Commit, tree.Without = tip.Id, slices.DeleteFunc(tree.Without, func(id string) bool { return w.Find(id).Seq > tip.Seq })
	return tree
}

// noPassCanFree reports whether a commit would stay out even if a round with it passed.
func (w *walk) noPassCanFree(e *Entry) bool {
	return e.HoldOrder != nil || w.awaitsCanaries(e) || len(e.RevertedNeeds) > 0
}
