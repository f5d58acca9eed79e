package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file chooses the trees of a commit's next round, and its time.

// roundsOnceFixed limits the rounds of a commit whose fault has been fixed. They can only name it.
const roundsOnceFixed = 4

// A Wanted is a round that has yet to begin.
type Wanted struct {
	Round *api.Round
	// Due is the fleet time from which it should.
	Due time.Duration
}

func (w *walk) planRound(e *Entry) {
	t := e.Trial
	if e.roundUrgency = w.urgencyOfRound(e); t.GetOpen() != nil || w.Outage || w.belowFloor(e.Commit) && !e.Out {
		return
	}
	if e.Fixed && (e.Named || t.GetLast().GetNumber() >= roundsOnceFixed || t.GetLast().GetOutcome() == api.Round_OUTCOME_VOID) {
		return
	}
	control := w.controlFor(e)
	if control == nil && w.mayBuildBesideParent(e) {
		e.Next = &Wanted{Round: w.roundOn(e.Parent, e, e)}
		if ended := fleet.Millis(t.GetLast().GetEnded().GetFleetMs()); ended > 0 {
			e.Next.Due = ended + fleet.ProbePause(ended-fleet.Millis(t.Began.GetFleetMs()))
		}
		return
	}
	if control == nil || slices.ContainsFunc(e.Hold.GetNeeds(), func(id string) bool { return slices.Contains(control.Lacks, id) }) {
		return
	}
	if e.Probed.Failing() && control.awaitsSearch() {
		return // A probe can be ahead of the search for an earlier fault.
	}
	round, last := w.roundOn(control, e, nil), t.GetLast()
	if last == nil {
		e.Next = &Wanted{Round: round}
		return
	}

	ended := fleet.Millis(last.Ended.FleetMs)
	age := ended - fleet.Millis(t.Began.GetFleetMs())
	due := ended
	switch companion := w.untriedCompanion(e); {
	case last.Outcome == api.Round_OUTCOME_VOID && last.Built == nil && e.Probed.Failing():
		e.Next = &Wanted{round, ended}
		return
	case last.Outcome == api.Round_OUTCOME_VOID:
		due += fleet.ProbePause(age)
	case last.Outcome == api.Round_OUTCOME_PASSED && last.Companion == e.Id && t.Held != nil:
		e.Next = &Wanted{w.roundOn(control, e, e), ended} // It has passed without its dependants, and is to do so again.
		return
	case t.Held == nil || round.MayBeFixed || t.LostInARow < lossesToName && !w.wouldBeRepeated(e, round, due):
		e.Next = &Wanted{round, ended}
		return
	case t.LostInARow < lossesToName:
	case companion != nil && companion.Seq <= round.Reach:
		e.Next = &Wanted{w.roundOn(control, e, companion), ended}
		return
	case e.lostWhenDue && e.Out && t.LastLost.Reach >= w.lastPossibleFix(e) && w.decidesRevert(e, round):
		due = afterShortOutage(t.LastLost, age, fleet.Millis(control.Settled.GetTookMs()))
	case w.decidesRevert(e, round):
		due = min(ended+fleet.RetryPause(age/2), max(ended, fleet.Millis(w.revertDueMs(e))))
	default:
		due += fleet.RetryPause(age / 2)
	}
	if !w.wouldBeRepeated(e, round, due) {
		e.Next = &Wanted{round, due}
	}
	// A suspect must not go without its own round for long, since the train waits for that.
	// Nor may a control that keeps failing make every round a whole one.
	bothFailed := last.Outcome == api.Round_OUTCOME_VOID && last.Suspect.Result == api.CanaryRun_RESULT_FAILED
	if !last.Whole || (t.Held != nil && !bothFailed) {
		w.planWholeRound(e, round, min(due, ended+fleet.ProbePause(age)))
	}
}

// afterShortOutage returns when a lost round may be repeated, so that one short outage cannot fail a fix in both. If it was lost on
// hosts, the time that the next takes to build is part of the pause.
func afterShortOutage(lost *api.Round, age, usualBuild time.Duration) time.Duration {
	due := fleet.Millis(lost.Ended.FleetMs) + fleet.ProbePause(age)
	if lost.Suspect.Build != "" {
		due -= min(fleet.Millis(lost.Built.GetFleetMs()-lost.Began.GetFleetMs()), usualBuild)
	}
	return due
}

// wouldBeRepeated reports whether canaries are better spared a round: the revert is due by then, and trees that are being tried will soon let
// a round reach all the commits that the revert waits for.
func (w *walk) wouldBeRepeated(e *Entry, round *api.Round, at time.Duration) bool {
	mayFree := round.MayBeFixed || e.Trial.LostInARow == 0
	if mayFree || !round.OnHosts || !w.MayRevert || !e.Out || at < fleet.Millis(w.revertDueMs(e)) {
		return false
	}
	last := w.lastPossibleFix(e)
	return slices.ContainsFunc(w.line, func(later *Entry) bool {
		onItsWay := later.MayShip() && later.Fault == nil && (later.Status == Unbuilt || w.HasCanaries && later.awaitsResult())
		return later.Seq > round.Reach && later.Seq <= last && onItsWay
	})
}

// awaitsSearch reports whether a tree has a fault that is still being looked for. One that has been found may stay in the line for good.
func (e *Entry) awaitsSearch() bool {
	fault := e.Fault
	if fault == nil || fault.Status == Barred {
		fault = e
	}
	return fault.Failing() && (fault.Suspect() || (!fault.OnTrial && len(fault.suspicion()) > 0))
}

// mayBuildBesideParent reports whether a suspect can have a round of builds alone. The control may then be a tree that no host may run.
// Later suspects wait for this one, so without that round no tree might ever pass and become its control.
func (w *walk) mayBuildBesideParent(e *Entry) bool {
	failedToBuild := e.Suspect() && !e.OnHosts()
	return failedToBuild && e.Out && e.Parent != nil && e.Parent.Seq >= w.tip && len(e.Hold.Needs) == 0
}

// headsForRevert reports whether a commit will be reverted if it goes on losing.
func (w *walk) headsForRevert(e *Entry) bool {
	oneHost := e.Trial.OnHosts && len(e.Trial.LostOn) < 2
	return w.MayRevert && !w.BuiltElsewhere && e.keepsLosing && !oneHost
}

// decidesRevert reports whether a round is all that a revert would lack, once that is due.
func (w *walk) decidesRevert(e *Entry, round *api.Round) bool {
	t := e.Trial
	if !w.headsForRevert(e) {
		return false
	}
	if !e.Out {
		return e.Named && !e.Convicted
	}
	last := w.lastPossibleFix(e)
	return round.Reach >= last && (!e.lostWhenDue || w.lostUpTo(t) < last)
}

// urgencyOfRound puts first the rounds that the train is waiting for. Those that can only confirm what is known take spare slots.
func (w *walk) urgencyOfRound(e *Entry) Urgency {
	t, open := e.Trial, e.Trial.GetOpen()
	// A round that began as a spare one may still be waiting for a builder when the revert is due. Only a busy branch has none to spare.
	latestMs := max(open.GetBegan().GetFleetMs(), w.Commits[len(w.Commits)-1].Seen.GetFleetMs())
	switch {
	case e.Fixed:
		return Spare
	case e.HoldReason() == api.Hold_REASON_SUSPECT, !e.Out && !e.Named:
		return Blocking
	case t.GetLostInARow() < lossesToName, open.GetMayBeFixed(), len(open.GetDependants()) > 0:
		return Waiting
	case w.MayRevert && latestMs >= w.revertDueMs(e) && (!e.Convicted || e.AwaitsFix):
		return Waiting
	}
	return Spare
}

// controlFor returns the entry on whose tree a commit is tried, or nil if there is none. For one that is left out, that is the newest
// which has passed, since any commit up to there may be its fix.
func (w *walk) controlFor(e *Entry) *Entry {
	if !e.Out && w.lacksWhatItsParentHas(e) {
		return nil
	} else if !e.Out {
		return e.Parent
	}
	oldest := max(e.Parent.seq(), w.tip)
	if e.Bar != nil && e.Bar.Convicted == "" { // On its parent it would give the build that a rollout has barred.
		next := slices.IndexFunc(w.line, func(later *Entry) bool { return later.Seq > e.Seq && !later.Out })
		if next < 0 {
			return nil
		}
		oldest = max(oldest, w.line[next].Seq)
	}
	for _, base := range slices.Backward(w.line) {
		lacksIt := base.Seq < e.Seq || slices.Contains(base.Lacks, e.Id)
		switch {
		case base.Seq < oldest:
			return nil
		case base.Out || base.Stopped || !lacksIt || w.belowFloor(base.Commit) || base.Status == Barred:
		case base.Seq == oldest:
			return base
		case base.Fault != nil && base.Fault.Status != Barred: // What only waves show is no reason for a control to fail.
		case base.Status == Passed || base.Status == Untried && !w.HasCanaries:
			return base
		}
	}
	return nil
}

// roundOn returns the round that compares a control with the same tree and a commit, its dependants and perhaps a companion.
func (w *walk) roundOn(control, e, companion *Entry) *api.Round {
	round := &api.Round{
		Number: e.Trial.GetLast().GetNumber() + 1, Settings: w.Settings, Reach: max(control.Seq, e.Seq),
		OnHosts: w.HasCanaries && (e.OnHosts() || companion != nil && companion.OnHosts()),
		Suspect: &api.Round_Side{Tree: e.Tree()},
		Control: &api.Round_Side{Tree: control.Tree(), StandsFor: control.Id, EarlierBuild: control.Settled.GetBuild()},
	}
	if w.BuiltElsewhere {
		round.Control.Build, round.Suspect.Build = control.Settled.GetBuild(), e.Settled.GetBuild()
		return round
	}

	// Every commit between the control and the next one in the line is left out, and may join the round.
	lacks := slices.Clone(control.Lacks)
	for _, c := range w.Commits {
		if later := w.line.Entry(c); c.Seq > control.Seq && later != nil && !later.Out && later != e || c.Seq > e.Seq && !e.Out {
			break
		} else if c.Seq > control.Seq {
			lacks, round.Reach = append(lacks, c.Id), c.Seq
		}
	}
	if e.Out {
		w.addToControl(round, slices.Clone(lacks), control, e, companion)
		// If later commits have mended its build, it has still never run. It would return where no parent could be its control.
		round.OnHosts = round.OnHosts || w.HasCanaries && round.Suspect.Tree.Commit != e.Id
	}

	// The two sides must differ in nothing else. A build command may fail on any commit that Fleetwave has made, and an ignored
	// commit may be at fault, if source.paths leaves out something that the build reads.
	tip := w.Find(round.Suspect.Tree.Commit)
	atTip := &api.Tree{Commit: tip.Id, Without: slices.DeleteFunc(lacks, func(id string) bool { return w.Find(id).GetSeq() > tip.Seq })}
	switch {
	case tip.Id == control.Id:
	case len(round.Suspect.Tree.Without) > 0:
		round.Control.Tree = atTip
	default:
		next := w.Commits[slices.IndexFunc(w.Commits, func(c *api.Commit) bool { return c.Seq > control.Seq })]
		round.Control.Tree.Commit = cmp.Or(w.Before(next), control.Id)
		if e.Out && w.KeptOffHosts(round) { // An earlier service may have shipped an ignored commit only together with its later revert.
			round.Control.Tree = atTip
		}
	}
	round.MayBeFixed = companion != nil && companion != e || w.differsFromLastLoss(e, round)
	return round
}

// addToControl makes the suspect's side of a round for a commit that is left out, by taking commits off the list of those that it lacks.
func (w *walk) addToControl(round *api.Round, lacks []string, control, e, companion *Entry) {
	tip := control
	add := func(member *Entry) {
		if lacks = slices.DeleteFunc(lacks, func(id string) bool { return id == member.Id }); member.Seq > tip.Seq {
			tip = member
		}
	}
	isLacked := func(id string) bool { return slices.Contains(lacks, id) }
	if add(e); companion != nil {
		add(companion)
		round.Companion = companion.Id
	}
	for _, other := range w.line {
		isDependant := other.HoldReason() == api.Hold_REASON_NEEDS && isLacked(other.Id) && !slices.ContainsFunc(other.Hold.Needs, isLacked)
		if isDependant && companion != e {
			add(other)
			round.Dependants = append(round.Dependants, other.Id)
		}
	}

	// A tree names no commit after its position, and none whose revert it has.
	lacks = slices.DeleteFunc(lacks, func(id string) bool { return w.Find(id).GetSeq() > tip.Seq })
	isUndone := func(id string) bool {
		revert := w.Find(w.Find(id).GetRevertedBy())
		return revert != nil && revert.Seq <= tip.Seq && !isLacked(revert.Id)
	}
	for i := slices.IndexFunc(lacks, isUndone); i >= 0; i = slices.IndexFunc(lacks, isUndone) {
		lacks = slices.Delete(lacks, i, i+1)
	}
	round.Suspect.Tree = &api.Tree{Commit: tip.Id, Without: lacks}
}

// differsFromLastLoss reports whether a round has something that may well be the cure: a new dependant, an earlier commit that the
// suspect may need, or other settings.
func (w *walk) differsFromLastLoss(e *Entry, round *api.Round) bool {
	lost := e.Trial.GetLastLost()
	if lost == nil {
		return false
	}
	isNew := func(id string) bool { return !slices.Contains(lost.Dependants, id) }
	isBack := func(id string) bool {
		c := w.Find(id)
		return c != nil && c.Seq < e.Seq && c.RevertedBy == "" && !c.Dropped && !slices.Contains(round.Suspect.Tree.Without, id)
	}
	return slices.ContainsFunc(round.Dependants, isNew) || slices.ContainsFunc(lost.Suspect.Tree.Without, isBack) ||
		e.Trial.OnHosts && lost.Settings != round.Settings
}
