package judge

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Faults and fixes can be so entangled that nothing passes with only some of them. A whole round tries the branch as it is. The oldest
// commit that is left out has one when the branch has gone quiet, and when leaving commits out has not helped. Each has one just
// before it is reverted, if others are held too.

// wholeRound returns such a round to take the place of an entry's usual one, or nil if none is called for.
func (w *walk) wholeRound(e *Entry, usual *api.Round) *api.Round {
	oldest := slices.IndexFunc(w.line, func(other *Entry) bool { return other.Out && other.OnTrial })
	lastChance := w.needsLastChance(e)
	if !lastChance && (!e.Out || w.line[oldest] != e) {
		return nil
	}
	tree, tip := w.wholeTree(e)
	head, id := w.line.Head(), fleet.TreeID(tree)
	stuck := tip.Seen.GetFleetMs() <= e.Trial.Last.Began.GetFleetMs() || head != nil && head.Failing()
	if !lastChance && (!stuck || id == e.Trial.TriedWhole || id == fleet.TreeID(usual.Suspect.Tree)) {
		return nil
	}
	return &api.Round{
		Number: usual.Number, Settings: usual.Settings, Control: usual.Control, Suspect: &api.Round_Side{Tree: tree},
		Reach: tip.Seq, Whole: true, MayBeFixed: true, OnHosts: w.HasCanaries,
	}
}

// needsLastChance reports whether a whole round is all that an entry's revert lacks. One that an outage may have failed does not count.
func (w *walk) needsLastChance(e *Entry) bool {
	isHeldToo := func(other *Entry) bool {
		return other != e && other.Out && other.Trial.GetHeld() != nil && !w.noPassCanFree(other)
	}
	if !w.MayRevert || !e.Out || !e.Convicted || e.AwaitsFix || w.noPassCanFree(e) || !slices.ContainsFunc(w.line, isHeldToo) {
		return false
	}
	if last := e.Trial.Last; last.Whole {
		conflicted := last.Suspect.Result == api.CanaryRun_RESULT_CANCELLED && last.Suspect.Build == ""
		return last.Outcome == api.Round_OUTCOME_VOID && !conflicted
	}
	tree, _ := w.wholeTree(e)
	return fleet.TreeID(tree) != e.Trial.TriedWhole && !slices.Contains(tree.Without, e.Id)
}

// awaitsWholeRound reports whether a convicted commit has a whole round to come.
func (w *walk) awaitsWholeRound(e *Entry) bool {
	return e.Convicted && (e.Trial.Open.GetWhole() || e.Next != nil && e.Next.Round.Whole || w.needsLastChance(e))
}

// wholeTree returns the tree of an entry's whole round, and its newest commit.
func (w *walk) wholeTree(e *Entry) (tree *api.Tree, tip *Entry) {
	tree, tip = &api.Tree{}, e
	isLacked := func(id string) bool { return slices.Contains(tree.Without, id) }
	for _, other := range w.line {
		if other.Out && (w.noPassCanFree(other) || slices.ContainsFunc(other.Hold.Needs, isLacked)) {
			tree.Without = append(tree.Without, other.Id)
		} else if !other.Stopped {
			tip = other
		}
	}
	tree.Commit, tree.Without = tip.Id, slices.DeleteFunc(tree.Without, func(id string) bool { return w.Find(id).Seq > tip.Seq })
	return tree, tip
}

// noPassCanFree reports whether a commit would stay out even if a round with it passed.
func (w *walk) noPassCanFree(e *Entry) bool {
	return e.HoldOrder != nil || w.awaitsCanaries(e) || len(e.RevertedNeeds) > 0
}
