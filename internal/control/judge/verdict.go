package judge

import (
	"slices"
	"sort"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says when a commit that is on trial is named, and when it is reverted.

const (
	// lossesToName is how many rounds in a row a culprit must have lost, and how many more than it has passed.
	lossesToName = 2
	// Any commit may be a culprit's fix, so its revert waits until its rounds have reached the tip. A branch that outruns roundsToCatchUp
	// of them is busy, and would put the revert off for ever. Only the first lateCommits after the revert became due are then waited for.
	roundsToCatchUp, lateCommits = 4, 3
)

func (w *walk) decide(e *Entry) {
	t := e.Trial
	if t.GetHeld() == nil {
		return
	}
	// A commit that fails on one host may have met a sick host, so it takes one more loss, and is never reverted.
	oneHost := t.OnHosts && len(t.LostOn) < 2
	enough := uint32(lossesToName)
	if oneHost {
		enough++
	}
	keepsLosing := t.LostInARow >= enough && t.Losses >= t.Passes+enough
	e.MayNeed = w.earlierCommitsLacked(e)
	e.Named = keepsLosing && len(e.MayNeed) == 0 && !mayBeADependant(e)
	builtAnew := t.LastLost.GetBuilder() != ""
	lasting := t.LastLost.GetBegan().GetFleetMs() >= w.revertDueMs(e) && t.LastLost.GetSettings() == w.Settings
	e.Convicted = e.Named && !e.Fixed && !oneHost && builtAnew && lasting
	e.hearing = w.hearingOf(e)
	e.Outrun = e.Out && (e.Convicted && w.outruns(t) || w.outranHearing(e))
	e.AwaitsFix = e.Convicted && (!w.triedUpTo(e, w.lostUpTo(t), w.lastPossibleFix(e)) || w.untriedCompanion(e) != nil || t.Open.GetCompanion() != "" ||
		len(t.Hearing.GetOpen()) > 0 || w.lossIsStale(e))
}

// freshFor is how long a lost round speaks for a busy branch, unless builds take longer.
const freshFor = 2 * time.Minute

// lossIsStale reports whether a revert that would be pushed onto an untried tip has been held up, while the branch has moved on. It then
// takes another round, so that the only untried commits are those that no round could have reached.
func (w *walk) lossIsStale(e *Entry) bool {
	if !e.Outrun || w.ProposesIfOutrun || e.Revert.GetRefusal() != "" {
		return false
	}
	last := e.Trial.LastLost
	if later := e.Trial.Last; later.Whole || later.Outcome == api.Round_OUTCOME_LOST {
		last = later
	}
	newest := w.Commits[len(w.Commits)-1]
	return fleet.Millis(newest.Seen.GetFleetMs()-last.GetEnded().GetFleetMs()) > max(freshFor, w.BuildTakes)
}

// earlierCommitsLacked returns the earlier commits, still on the branch, without which a commit has last lost. Git does not see
// every need, so that may be all that is wrong with it.
func (w *walk) earlierCommitsLacked(e *Entry) (ids []string) {
	for _, id := range e.Trial.GetLastLost().GetSuspect().GetTree().GetWithout() {
		if c := w.Find(id); c != nil && c.Seq < e.Seq && c.RevertedBy == "" && !c.Dropped {
			ids = append(ids, id)
		}
	}
	return ids
}

// mayBeADependant reports whether the fault may lie in one of the commits that need an entry, since it has yet to lose without them.
func mayBeADependant(e *Entry) bool {
	return len(e.Trial.GetLastLost().GetDependants()) > 0 && !slices.Contains(e.Trial.TriedWith, e.Id)
}

// mustLoseAloneAgain reports whether the loss that would get a commit reverted had its dependants, and no round without them has
// followed. An earlier one may have been lost to an outage, and the fault that remains may be theirs.
func mustLoseAloneAgain(e *Entry) bool {
	last := e.Trial.GetLast()
	if !e.Convicted || len(e.Trial.LastLost.Dependants) == 0 {
		return false
	}
	return last.Number == e.Trial.LastLost.Number || last.Companion == e.Id && last.Outcome == api.Round_OUTCOME_VOID
}

// revertDueMs returns the fleet time from which a lost round gets a held commit reverted.
func (b *Branch) revertDueMs(e *Entry) int64 {
	return max(e.Trial.GetBegan().GetFleetMs()+b.RevertAfter.Milliseconds(), e.Trial.GetHeld().GetFleetMs())
}

// inTime counts the remembered commits that had been seen when a revert became due, or at a later thaw.
func (b *Branch) inTime(e *Entry) int {
	due := b.revertDueMs(e)
	return sort.Search(len(b.Remembered), func(i int) bool {
		return b.Remembered[i].Seq > max(e.Seq, b.ThawedSeq) && b.Remembered[i].Seen.GetFleetMs() > due
	})
}

// withLateCommits is inTime, and counts on past the late commits that a revert waits for on any branch.
func (b *Branch) withLateCommits(e *Entry) int {
	n := b.inTime(e)
	for late := 0; late < lateCommits && n < len(b.Remembered); n++ {
		if !isPassedOver(b.Remembered[n]) {
			late++
		}
	}
	return n
}

func isPassedOver(c *api.Commit) bool { return c.Dropped || c.Ignored }

// FixesAfter returns the newest commit that is tried as a held commit's fix whatever it touches. Builders look for later ones.
func (b *Branch) FixesAfter(e *Entry) string {
	n := b.inTime(e)
	for isPassedOver(b.Remembered[n-1]) {
		n--
	}
	return b.Remembered[n-1].Id
}

// outruns reports whether the branch moves too fast for a convicted commit's rounds to reach its tip.
func (w *walk) outruns(t *api.Trial) bool {
	return t.Overtaken > roundsToCatchUp || t.Overtaken == roundsToCatchUp && t.Open == nil || w.wasBusyUntil(t.LastLost)
}

// wasBusyUntil reports whether the branch would have outrun roundsToCatchUp rounds like this one, had they come just before its end. They
// need not be spent then. A try takes two rounds' time, since its control must pass first. A burst of pushes leaves some of those quiet.
func (w *walk) wasBusyUntil(round *api.Round) bool {
	end := round.GetEnded().GetFleetMs()
	try := 2 * (end - round.GetBegan().GetFleetMs())
	pushes, overtaken := map[int64]bool{}, map[int64]bool{}
	for c := w.Commits[len(w.Commits)-1]; c != nil && c.Seen.GetFleetMs() > end-roundsToCatchUp*try; c = w.Find(w.Before(c)) {
		if seen := c.Seen.GetFleetMs(); seen <= end && w.isPush(c) {
			pushes[seen], overtaken[(end-seen)/try] = true, true
		}
	}
	return len(overtaken) == roundsToCatchUp && len(pushes) >= 2*roundsToCatchUp
}

// isPush reports whether a commit shows that people are at work on the branch. The first that was seen of it does not, nor a revert of Fleetwave's.
func (b *Branch) isPush(c *api.Commit) bool {
	isOurs := slices.ContainsFunc(c.Reverts, func(id string) bool { return b.Find(id).GetRevert().GetCommit() == c.Id })
	return !isPassedOver(c) && c.Seq > 1 && !isOurs
}

// AwaitsTip reports whether a culprit may be reverted only on top of commits that it has been tried with.
func (e *Entry) AwaitsTip() bool { return e.Out && !e.Outrun }

// lastPossibleFix returns the newest position that a revert waits for.
func (w *walk) lastPossibleFix(e *Entry) uint64 {
	if e.AwaitsTip() {
		return w.possibleFixAmong(e, len(w.Remembered))
	}
	return w.possibleFixAmong(e, w.withLateCommits(e))
}

// worthARound returns the position that a round must reach to bring a revert nearer. That is not the tip, which on a busy branch has
// never passed yet, but what was the tip when the last round ended.
func (w *walk) worthARound(e *Entry) uint64 {
	n, all := w.withLateCommits(e), w.Remembered
	if e.Convicted && e.AwaitsTip() {
		for n < len(all) && (all[n].Seen.GetFleetMs() <= e.Trial.Last.GetEnded().GetFleetMs() || all[n-1].Seq <= e.Trial.LastLost.Reach || isPassedOver(all[n-1])) {
			n++
		}
	}
	return w.possibleFixAmong(e, n)
}

// possibleFixAmong returns the newest position that may be an entry's fix, among the first n remembered commits and those that builders have named.
func (w *walk) possibleFixAmong(e *Entry, n int) uint64 {
	all := w.Remembered
	for all[n-1].Seq > e.Seq && (isPassedOver(all[n-1]) || w.undoesOnlyWhatItLacked(e, all[n-1])) {
		n--
	}
	last := all[n-1].Seq
	for _, id := range e.PossibleFixes {
		if c := w.Find(id); c != nil && !c.Dropped {
			last = max(last, min(c.Seq, w.Commits[len(w.Commits)-1].Seq))
		}
	}
	return last
}

// undoesOnlyWhatItLacked reports whether a commit is the revert of another culprit, without which an entry has last lost.
// That cannot be its fix.
func (w *walk) undoesOnlyWhatItLacked(e *Entry, revert *api.Commit) bool {
	lost := e.Trial.GetLastLost().GetSuspect().GetTree()
	tip := w.Find(lost.GetCommit()).GetSeq()
	return e.Out && len(revert.Reverts) > 0 && !slices.ContainsFunc(revert.Reverts, func(id string) bool {
		c := w.Find(id)
		lacked := c.GetSeq() > tip || revert.Seq <= tip || slices.Contains(lost.GetWithout(), id)
		return !lacked || w.Find(c.GetRevertedWith()).GetRevert().GetCommit() != revert.Id
	})
}

// lostUpTo returns the position up to which no commit is a held one's fix. An outage may have failed one round, so it takes two,
// unless the service wants its reverts in less than a minute.
func (w *walk) lostUpTo(t *api.Trial) uint64 {
	reach := t.LastLost.GetReach()
	if t.LastLost.GetInHearing() {
		reach = w.reachOf(t.LastLost)
	}
	if w.RevertAfter < time.Minute {
		return reach
	}
	return min(reach, t.LostTwiceUpTo)
}

// triedUpTo reports whether a commit has been tried with all the others up to a position. If it is left out, that takes rounds which
// reach so far. Otherwise the line's own trees have it.
func (w *walk) triedUpTo(e *Entry, reach, position uint64) bool {
	return (!e.Out || reach >= position) && !slices.ContainsFunc(w.line, func(later *Entry) bool {
		switch {
		case later.Seq <= e.Seq || later.Seq > position:
			return false
		case e.Out:
			return later.HoldReason() == api.Hold_REASON_SUSPECT || later.HoldReason() == api.Hold_REASON_RETURNING
		}
		return !later.Out && !later.Stopped && (later.awaitsResult() || later.Status == Passed)
	})
}

// untriedCompanion returns a later commit that is held too, and that an entry has yet to be tried with, or nil. A fix that does not
// work without the commit that it mends looks just like a second culprit. The entry itself stands for a round without its dependants.
func (w *walk) untriedCompanion(e *Entry) *Entry {
	if !e.Out {
		return nil
	} else if mayBeADependant(e) || mustLoseAloneAgain(e) {
		return e
	}
	lastFix := w.lastPossibleFix(e)
	for _, other := range w.onTrial {
		switch {
		case other.Seq <= e.Seq || other.Seq > lastFix:
		case e.hearing.isLost(e.Trial) && other.Seq <= e.hearing.upTo:
		case other.Out && other.Trial.GetHeld() != nil && other.HoldOrder == nil && !slices.Contains(e.Trial.TriedWith, other.Id):
			return other
		}
	}
	return nil
}
