package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A revert waits for many rounds (verdict.go, whole.go). One after another they would take hours where builds are slow. So there they are
// made side by side, once the last commit that may be the fix has been merged. That is a hearing. It has
//
//   - two rounds of the commit itself, the second a little later than the first, and
//   - a round with each later commit that is on trial too, one with all of them, and one with all but each.
//
// None has an earlier commit that is held, since the revert follows that one's. The control need not have passed before: it must pass in
// the round, as ever. Whatever a hearing leaves open is settled by single rounds. See journal/hearings.md.

const (
	// maxHeardWith is the most later commits on trial that a hearing takes. Each costs two more rounds, which sound commits would wait for.
	maxHeardWith = 3
	// largestHearing is the number of rounds that it then has.
	largestHearing = lossesToName + 2*maxHeardWith + 1
	// maxSetbacks is how often void rounds of a hearing are begun again.
	maxSetbacks = 3
	// A branch is busy if it has pushesPerQuarter in each quarter of the time since a commit was merged, or of the time of four builds.
	pushesPerQuarter = 5
)

// OpenRounds returns the rounds of a trial that have not ended.
func OpenRounds(t *api.Trial) []*api.Round {
	if t.GetOpen() == nil {
		return t.GetHearing().GetOpen()
	}
	return append([]*api.Round{t.Open}, t.Hearing.GetOpen()...)
}

// OpenRound returns the round with a number if it has not ended, and otherwise nil.
func OpenRound(t *api.Trial, number uint32) *api.Round {
	for _, round := range OpenRounds(t) {
		if round.Number == number {
			return round
		}
	}
	return nil
}

// Companions returns the ids of the other commits on trial that join a round.
func Companions(round *api.Round) []string {
	if round.GetCompanion() == "" {
		return nil
	}
	return append([]string{round.Companion}, round.MoreCompanions...)
}

// A hearing is what one commit's revert calls for, as the branch is now.
type hearing struct {
	// upTo is the position of the last commit that may be the fix, and others are the later commits up to there that are on trial.
	upTo   uint64
	others []*Entry
	// missing has the companions of each round that has yet to begin.
	missing [][]*Entry
}

// hearingOf returns the hearing of a held commit, or nil if it has none.
func (w *walk) hearingOf(e *Entry) *hearing {
	t := e.Trial
	mayBeReverted := w.MayRevert && !w.BuiltElsewhere && e.Out && e.HoldReason() == api.Hold_REASON_LOST && e.Revert.GetRefusal() == "" && !e.HeldByWaves()
	if !w.MayHear || !mayBeReverted || len(e.Hold.Needs) > 0 || t.LostInARow == 0 || t.Hearing.GetSetbacks() > maxSetbacks {
		return nil
	}
	// Its revert would wait for such a commit, and if that is freed, the rounds without it count for nothing.
	staysLong := func(earlier *Entry) bool {
		return earlier.HoldReason() == api.Hold_REASON_ORDER || earlier.Out && earlier.HoldReason() == api.Hold_REASON_LOST && earlier.hearing == nil
	}
	if slices.ContainsFunc(w.allOut[:Line(w.allOut).index(e.Seq)], staysLong) {
		return nil
	}
	h := &hearing{upTo: max(w.possibleFixAmong(e, w.withLateCommits(e)), t.Hearing.GetUpTo())}
	if t.Hearing.GetUpTo() == 0 && !w.wasBusyBefore(e, max(w.revertDueMs(e), t.Last.GetEnded().GetFleetMs())) {
		h.upTo = w.possibleFixAmong(e, len(w.Remembered)) // The revert will wait for the tip.
	}
	for _, other := range w.onTrial {
		if other.Seq > e.Seq && other.Seq <= h.upTo && other.Out && other.HoldOrder == nil {
			h.others = append(h.others, other)
		}
	}
	if len(h.others) > maxHeardWith {
		return nil
	}
	rounds := slices.DeleteFunc(slices.Concat(t.Hearing.GetLost(), t.Hearing.GetOpen()), func(round *api.Round) bool {
		return round.Settings != w.Settings || w.reachOf(round) < h.upTo
	})
	own := 0
	for _, round := range rounds {
		if round.Companion == "" {
			own++
		}
	}
	for ; own < lossesToName; own++ {
		h.missing = append(h.missing, nil)
	}
	for _, with := range combinations(h.others) {
		if !slices.ContainsFunc(rounds, func(round *api.Round) bool { return w.tries(round, with, h.others) }) {
			h.missing = append(h.missing, with)
		}
	}
	return h
}

// combinations returns each of some commits alone, all together, and all but each.
func combinations(others []*Entry) (all [][]*Entry) {
	for i, other := range others {
		all = append(all, []*Entry{other})
		if len(others) > 2 {
			all = append(all, slices.Concat(others[:i], others[i+1:]))
		}
	}
	if len(others) > 1 {
		all = append(all, others)
	}
	return all
}

// tries reports whether a round has exactly some of the others: as its companions, or counting those that were no suspects when it began.
func (w *walk) tries(round *api.Round, with, others []*Entry) bool {
	had := slices.DeleteFunc(slices.Clone(others), func(other *Entry) bool { return !w.has(round.Suspect.Tree, other.Commit) })
	return slices.Equal(had, with) || slices.Equal(Companions(round), ids(with))
}

func (b *Branch) has(tree *api.Tree, c *api.Commit) bool {
	return c.Seq <= b.Find(tree.Commit).GetSeq() && !slices.Contains(tree.Without, c.Id)
}

// reachOf returns the reach of a hearing's round, which ends before any commit that it lacked and that has been freed since.
func (w *walk) reachOf(round *api.Round) uint64 {
	lacked, reach := slices.Clone(round.Suspect.Tree.Without), round.Reach
	for _, c := range w.rememberedBetween(w.Find(round.Suspect.Tree.Commit).GetSeq(), reach) {
		lacked = append(lacked, c.Id)
	}
	for _, id := range lacked {
		c := w.Find(id)
		if c == nil || c.RevertedBy != "" || c.Dropped || c.Ignored {
			continue
		} else if e := w.line.Entry(c); e == nil || !e.Out || e.HoldReason() == api.Hold_REASON_RETURNING {
			reach = min(reach, c.Seq-1)
		}
	}
	return reach
}

// isLost reports whether the commit has lost all rounds of the hearing, which may be nil.
func (h *hearing) isLost(t *api.Trial) bool {
	return h != nil && len(h.missing)+len(t.GetHearing().GetOpen()) == 0
}

// planHearing puts the next round of a hearing in the place of a commit's next single one, unless that may free it or ends in time.
func (w *walk) planHearing(e *Entry) {
	h, single := e.hearing, e.Next
	open := len(e.Trial.GetHearing().GetOpen())
	if h == nil || len(h.missing)+open == 0 || w.Outage || w.awaitsCanaries(e) {
		return
	} else if single != nil && single.Round.MayBeFixed && single.Round.Companion == "" && !single.Round.Whole {
		return
	}
	next := w.nextInHearing(e, h)
	endsInTime := single != nil && single.Round.Companion == "" && single.Due+w.BuildTakes*3/2 < fleet.Millis(w.revertDueMs(e))
	if open > 0 || next != nil && !endsInTime {
		e.Next = next
	}
}

// nextInHearing returns the missing round that is due first, or nil if none can be made now.
func (w *walk) nextInHearing(e *Entry, h *hearing) (first *Wanted) {
	control, due := w.controlOfHearing(e, h), w.hearingDue(e, h)
	if control == nil || len(e.Trial.Hearing.GetOpen()) >= largestHearing {
		return nil
	}
	for _, with := range h.missing {
		next := &Wanted{Round: w.roundOn(control, e, with...), Due: due}
		next.Round.InHearing = true
		if len(with) == 0 {
			next.Due = max(due, w.nextOwnRoundDue(e))
		}
		// A round on hosts takes half as long as one that fails to build. So it can wait until probes have shown most faults of its control.
		if control.Status != Passed && willRun(e, next.Round, w.onTrial) {
			next.Due = max(next.Due, fleet.Millis(control.Seen.GetFleetMs())+w.BuildTakes*2/3)
		}
		counts := w.reachOf(next.Round) >= h.upTo && !Line(w.onTrial).ControlHasSuspect(e, next.Round, w.Find)
		if counts && (first == nil || next.Due < first.Due) {
			first = next
		}
	}
	return first
}

// controlOfHearing returns the entry on whose tree a hearing's rounds are made, or nil if none will do yet.
func (w *walk) controlOfHearing(e *Entry, h *hearing) *Entry {
	control := w.controlFor(e)
	if control == nil || e.Trial.Hearing.GetSetbacks() > 0 && !w.reaches(control, h.upTo) {
		return nil
	}
	for _, later := range w.line[w.line.index(control.Seq)+1:] {
		if later.Seq > h.upTo {
			break
		} else if !later.Out {
			control = later
		}
	}
	lacksIt := control.Seq < e.Seq || slices.Contains(control.Lacks, e.Id)
	if !lacksIt || control.Stopped || control.Failing() || control.Status == Conflicting || control.Fault != nil && control.Fault.Status != Barred {
		return nil
	}
	return control
}

// reaches reports whether all commits after an entry and up to a position are left out.
func (w *walk) reaches(e *Entry, position uint64) bool {
	return !slices.ContainsFunc(w.line[w.line.index(e.Seq)+1:], func(later *Entry) bool { return later.Seq <= position && !later.Out })
}

// hearingDue returns when a hearing's rounds may begin.
func (w *walk) hearingDue(e *Entry, h *hearing) time.Duration {
	due := fleet.Millis(w.revertDueMs(e))
	if setback := fleet.Millis(e.Trial.Hearing.GetLastSetback().GetFleetMs()); setback > 0 {
		due = max(due, setback+fleet.ProbePause(setback-fleet.Millis(e.Trial.Began.GetFleetMs())))
	}
	if last := w.Remembered[len(w.Remembered)-1]; last.Seq <= h.upTo {
		due = max(due, fleet.Millis(last.Seen.GetFleetMs())+w.BuildTakes/5) // The late commits may be about to come.
	}
	return due
}

// nextOwnRoundDue returns when the hearing's next round without companions may begin. One short outage must not fail a fix twice.
func (w *walk) nextOwnRoundDue(e *Entry) (due time.Duration) {
	for _, round := range slices.Concat(e.Trial.Hearing.GetLost(), e.Trial.Hearing.GetOpen()) {
		if began := fleet.Millis(round.Began.FleetMs); round.Companion == "" {
			due = max(due, began+PauseBetweenRounds(e.Trial, began))
		}
	}
	return due
}

// PauseBetweenRounds returns what must lie between two tries of a commit that are to count as two, at a fleet time.
func PauseBetweenRounds(t *api.Trial, at time.Duration) time.Duration {
	return fleet.ProbePause(at - fleet.Millis(t.Began.GetFleetMs()))
}

// ControlHasSuspect reports whether the control of a hearing's round has a commit that is now left out, for a fault that would make the round void.
func (l Line) ControlHasSuspect(e *Entry, round *api.Round, find func(id string) *api.Commit) bool {
	tree, runs := round.Control.Tree, willRun(e, round, l)
	return slices.ContainsFunc(l[:l.index(find(tree.Commit).GetSeq()+1)], func(other *Entry) bool {
		return other.Out && other.OnTrial && (runs || !other.OnHosts()) && !slices.Contains(tree.Without, other.Id)
	})
}

// willRun reports whether a round is likely to come as far as the canaries, since none of its commits has failed to build.
func willRun(e *Entry, round *api.Round, l Line) bool {
	companions := Companions(round)
	return e.OnHosts() && !slices.ContainsFunc(l, func(other *Entry) bool {
		return other.OnTrial && !other.OnHosts() && slices.Contains(companions, other.Id)
	})
}

// outranHearing reports whether later commits have overtaken a hearing, on a branch that was busy from the commit's merge until that began.
// wasBusyUntil would have to look back for an hour or more. This asks for less history, and for many more pushes in it.
func (w *walk) outranHearing(e *Entry) bool {
	last := e.Trial.LastLost
	if !last.GetInHearing() || w.possibleFixAmong(e, len(w.Remembered)) <= w.lostUpTo(e.Trial) {
		return false
	}
	return w.wasBusyBefore(e, last.Began.FleetMs)
}

// wasBusyBefore reports whether pushes came steadily between a commit's merge and a fleet time.
func (w *walk) wasBusyBefore(e *Entry, until int64) bool {
	quarter := max(1, min((until-e.Seen.GetFleetMs())/4, w.BuildTakes.Milliseconds()))
	var pushes [4]int
	later := until + 1
	for _, c := range slices.Backward(w.Remembered) {
		if seen := c.Seen.GetFleetMs(); seen <= until-4*quarter {
			break
		} else if seen < later && w.isPush(c) {
			pushes[(until-seen)/quarter]++
			later = seen
		}
	}
	return slices.Min(pushes[:]) >= pushesPerQuarter
}

// beginInHearing, takeOpen and noteInHearing change a trial that has been copied.

func beginInHearing(t *api.Trial, round *api.Round, upTo uint64) {
	t.Hearing = cmp.Or(t.Hearing, &api.Hearing{})
	t.Hearing.Open, t.Hearing.LastNumber, t.Hearing.UpTo = append(t.Hearing.Open, round), round.Number, upTo
}

// takeOpen removes an open round from a trial, and returns it.
func takeOpen(t *api.Trial, number uint32) *api.Round {
	round := OpenRound(t, number)
	if round.InHearing {
		t.Hearing.Open = slices.DeleteFunc(t.Hearing.Open, func(other *api.Round) bool { return other == round })
	} else {
		t.Open = nil
	}
	return round
}

func noteInHearing(h *api.Hearing, round *api.Round) {
	switch {
	case round.Outcome == api.Round_OUTCOME_LOST:
		h.Lost = append(h.Lost[max(0, len(h.Lost)+1-2*largestHearing):], &api.Round{
			Number: round.Number, Suspect: &api.Round_Side{Tree: round.Suspect.Tree}, Companion: round.Companion, MoreCompanions: round.MoreCompanions,
			Settings: round.Settings, Began: round.Began, Reach: round.Reach,
		})
	case round.Outcome == api.Round_OUTCOME_VOID && round.Began.FleetMs >= h.LastSetback.GetFleetMs():
		h.Setbacks, h.LastSetback = h.Setbacks+1, round.Ended
	}
}
