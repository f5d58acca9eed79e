package judge

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Faults and fixes can be so entangled that nothing passes with only some of them. A whole round tries a commit that is left out
// together with everything after it. The oldest has one when the branch has gone quiet, and when leaving commits out has not helped.
// Each has one before it is reverted, if later commits are held too.

// planWholeRound puts a whole round in the place of an entry's usual one, if that is called for.
func (w *walk) planWholeRound(e *Entry, usual *api.Round, due time.Duration) {
	t := e.Trial
	isOldest := w.line[slices.IndexFunc(w.line, func(other *Entry) bool { return other == e || other.Out && other.OnTrial })] == e
	lastChance := w.needsLastChance(e)
	if !e.Out || !isOldest && !lastChance {
		return
	}
	tree, tip := w.wholeTree(e)
	if slices.Contains(tree.Without, e.Id) || w.covers(e, usual.Suspect.Tree, tree, tip.Seq) {
		return
	}
	head := w.line.Head()
	stuck := tip.Seen.GetFleetMs() <= t.Last.Began.GetFleetMs() || head != nil && head.Failing()
	switch {
	case lastChance && !w.hasLostWith(e, tree, min(tip.Seq, w.lastPossibleFix(e))):
		if t.Last.Outcome != api.Round_OUTCOME_VOID {
			due = fleet.Millis(t.Last.Ended.FleetMs)
		}
	case !isOldest || !stuck || w.hasLostWith(e, tree, tip.Seq):
		return
	}
	e.Next = &Wanted{Due: due, Round: &api.Round{
		Number: usual.Number, Settings: usual.Settings, Control: usual.Control, Suspect: &api.Round_Side{Tree: tree},
		Reach: tip.Seq, Whole: true, MayBeFixed: true, OnHosts: w.HasCanaries,
	}}
}

// needsLastChance reports whether it is time for the whole round before a revert. That is as soon as the last possible fix is known, since
// the rounds that decide must still wait for a control with it.
func (w *walk) needsLastChance(e *Entry) bool {
	isHeldToo := func(other *Entry) bool { return other.Seq > e.Seq && other.Out && other.Trial.GetHeld() != nil }
	fixesAreKnown := e.lostWhenDue || w.inTime(e)+lateCommits <= len(w.Commits)
	return w.headsForRevert(e) && fixesAreKnown && !e.Trial.Last.Whole && slices.ContainsFunc(w.line, isHeldToo)
}

// awaitsWholeRound reports whether a convicted commit has a whole round to come. One that an outage may have failed or cut short is played again.
func (w *walk) awaitsWholeRound(e *Entry) bool {
	last := e.Trial.Last
	conflicted := last.Suspect.Result == api.CanaryRun_RESULT_CANCELLED && last.Suspect.Build == ""
	switch {
	case e.Trial.Open.GetWhole(), e.Next != nil && e.Next.Round.Whole:
		return true
	case last.Whole:
		return e.Out && last.Outcome == api.Round_OUTCOME_VOID && !conflicted
	}
	return e.Out && w.Outage && w.needsLastChance(e) // No round is planned meanwhile.
}

// wholeTree returns the branch as it would be if the commits on trial before an entry were reverted, less what operators hold.
func (w *walk) wholeTree(e *Entry) (tree *api.Tree, tip *Entry) {
	tree, tip = &api.Tree{}, e
	isLacked := func(id string) bool { return slices.Contains(tree.Without, id) }
	for _, other := range w.line {
		goesFirst := other.OnTrial && other.Seq < e.Seq
		if other.Out && (goesFirst || other.HoldOrder != nil || slices.ContainsFunc(other.Hold.Needs, isLacked)) {
			tree.Without = append(tree.Without, other.Id)
		} else if !other.Stopped && other.Seq > tip.Seq {
			tip = other
		}
	}
	tree.Commit, tree.Without = tip.Id, slices.DeleteFunc(tree.Without, func(id string) bool { return w.Find(id).Seq > tip.Seq })
	return tree, tip
}

// hasLostWith reports whether an entry has lost a round that had just what a tree has, up to some position.
func (w *walk) hasLostWith(e *Entry, tree *api.Tree, upTo uint64) bool {
	last := e.Trial.Last
	withCompanion := last.Outcome == api.Round_OUTCOME_LOST && last.Companion != ""
	return w.covers(e, e.Trial.LostWhole, tree, upTo) || withCompanion && w.covers(e, last.Suspect.Tree, tree, upTo)
}

// covers reports whether one tree of an entry's rounds has the same commits as another as far as it goes, and goes up to a position.
func (w *walk) covers(e *Entry, tried, tree *api.Tree, upTo uint64) bool {
	tip := w.Find(tried.GetCommit())
	if tip == nil || tip.Dropped || tip.Seq < w.beforeOthersReverts(e, upTo) {
		return false
	}
	return !slices.ContainsFunc(w.Commits, func(c *api.Commit) bool { return c.Seq <= tip.Seq && w.treeLacks(tried, c) != w.treeLacks(tree, c) })
}
