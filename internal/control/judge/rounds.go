package judge

import (
	"cmp"
	"slices"
	"sort"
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
	mustNotRun := w.belowFloor(e.Commit) && !e.Out && e.OnHosts() // To build such a tree harms nobody.
	if e.roundUrgency = w.urgencyOfRound(e); t.GetOpen() != nil || w.Outage || mustNotRun {
		return
	}
	if e.Fixed && (e.Named || t.GetLast().GetNumber() >= roundsOnceFixed || t.GetLast().GetOutcome() == api.Round_OUTCOME_VOID) {
		return
	}
	if w.awaitsCanaries(e) {
		return
	}
	control := w.controlFor(e)
	if control == nil && w.mayBuildBesideParent(e) {
		// It is tried alone first, and then with whatever may be its fix. If that builds, the line runs it.
		round := w.roundOn(e.Parent, e)
		mayBeFixed := round.MayBeFixed || e.Suspect() && len(round.Dependants) > 0 && slices.Contains(t.GetTriedWith(), e.Id)
		if round.OnHosts = false; !mayBeFixed && !e.Suspect() {
			return
		} else if !mayBeFixed {
			round = w.roundOn(e.Parent, e, e)
		}
		e.Next = &Wanted{Round: round}
		if ended := fleet.Millis(t.GetLast().GetEnded().GetFleetMs()); ended > 0 {
			e.Next.Due = ended + fleet.ProbePause(ended-fleet.Millis(t.Began.GetFleetMs()))
		}
		return
	}
	if control == nil || slices.ContainsFunc(e.Hold.GetNeeds(), func(id string) bool { return slices.Contains(control.Lacks, id) }) {
		return
	}
	round, last := w.roundOn(control, e), t.GetLast()
	if last == nil {
		e.Next = &Wanted{Round: round}
		return
	}

	ended := fleet.Millis(last.Ended.FleetMs)
	age := ended - fleet.Millis(t.Began.GetFleetMs())
	switch companion := w.untriedCompanion(e); {
	case last.Outcome == api.Round_OUTCOME_VOID:
		e.Next = &Wanted{round, ended + fleet.ProbePause(age)}
	case last.Outcome == api.Round_OUTCOME_PASSED && last.Companion == e.Id && t.Held != nil:
		e.Next = &Wanted{w.roundOn(control, e, e), ended} // It has passed without its dependants, and is to do so again.
		return
	case w.lastChance(e) != nil:
		e.Next = &Wanted{round, ended}
	case t.Held == nil || t.LostInARow < lossesToName || round.MayBeFixed:
		e.Next = &Wanted{round, ended}
		return
	case companion != nil && companion.Seq <= round.Reach:
		e.Next = &Wanted{w.roundOn(control, e, companion), ended}
		return
	case e.Convicted && e.Out && t.LastLost.Reach >= w.lastPossibleFix(e) && w.decidesRevert(e, round):
		e.Next = &Wanted{round, ended + fleet.ProbePause(age)} // One short outage must not fail a fix twice.
	case w.decidesRevert(e, round):
		e.Next = &Wanted{round, min(ended+fleet.RetryPause(age/2), max(ended, fleet.Millis(w.revertDueMs(e))))}
	default:
		e.Next = &Wanted{round, ended + fleet.RetryPause(age/2)}
	}
	// A suspect must not go without its own round for long, since the train waits for that.
	// Nor may a control that keeps failing make every round a whole one.
	mayRepeat := t.Held != nil && last.Control.Result != api.CanaryRun_RESULT_FAILED
	if whole := w.wholeRound(e, round); whole != nil && (!last.Whole || mayRepeat) {
		e.Next = &Wanted{whole, min(e.Next.Due, ended+fleet.ProbePause(age))}
	}
}

// awaitsCanaries reports whether a commit is held for failing on hosts, and none can try it. That it builds says nothing about that.
func (w *walk) awaitsCanaries(e *Entry) bool {
	return e.Out && e.Trial.GetHeld() != nil && e.Trial.OnHosts && !w.HasCanaries
}

// decidesRevert reports whether a round is all that a revert would lack, once that is due.
func (w *walk) decidesRevert(e *Entry, round *api.Round) bool {
	t := e.Trial
	if !w.MayRevert || w.BuiltElsewhere || !e.Named || t.OnHosts && len(t.LostOn) < 2 {
		return false
	}
	if !e.Out {
		return !e.Convicted
	}
	return round.Reach >= w.worthARound(e) && (!e.Convicted || w.lostUpTo(t) < w.lastPossibleFix(e) || w.lossIsStale(e))
}

// urgencyOfRound puts first the rounds that the train is waiting for. Those that can only confirm what is known take spare slots.
func (w *walk) urgencyOfRound(e *Entry) Urgency {
	t, open := e.Trial, e.Trial.GetOpen()
	switch {
	case e.Fixed:
		return Spare
	case w.controlMayHaveFault(t.GetLast()):
		return OnTopOfAFault
	case e.HoldReason() == api.Hold_REASON_SUSPECT, !e.Out && !e.Named:
		return Blocking
	case t.GetLostInARow() < lossesToName, open.GetMayBeFixed(), len(open.GetDependants()) > 0:
		return Waiting
	case w.MayRevert && open.GetBegan().GetFleetMs() >= w.revertDueMs(e) && (!e.Convicted || e.AwaitsFix):
		return Waiting
	}
	return Spare
}

// controlMayHaveFault reports whether a round's control has failed, and other commits are returning in its tree. Only that tree's own
// result makes a suspect of the next of those, so further rounds must not keep builders from it.
func (w *walk) controlMayHaveFault(last *api.Round) bool {
	control := w.line.Entry(w.Find(last.GetControl().GetStandsFor()))
	return last.GetControl().GetResult() == api.CanaryRun_RESULT_FAILED && control != nil && len(control.returning) > 0
}

// controlFor returns the entry on whose tree a commit is tried, or nil if there is none. For one that is left out, that is the newest
// which has passed, since any commit up to there may be its fix.
func (w *walk) controlFor(e *Entry) *Entry {
	if !e.Out && w.lacksWhatItsParentHas(e) {
		return nil
	} else if !e.Out {
		return e.Parent
	}
	oldest := w.firstControl(e)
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

// roundOn returns the round that compares a control with the same tree and a commit, its dependants and any companions.
func (w *walk) roundOn(control, e *Entry, companions ...*Entry) *api.Round {
	round := &api.Round{
		Number: nextNumber(e.Trial), Settings: w.Settings, Reach: max(control.Seq, e.Seq),
		OnHosts: w.HasCanaries && (e.OnHosts() || slices.ContainsFunc(companions, (*Entry).OnHosts)),
		Suspect: &api.Round_Side{Tree: e.Tree()},
		Control: &api.Round_Side{Tree: control.Tree(), StandsFor: control.Id, EarlierBuild: control.Settled.GetBuild()},
	}
	if w.BuiltElsewhere {
		round.Control.Build, round.Suspect.Build = control.Settled.GetBuild(), e.Settled.GetBuild()
		return round
	}

	// Every commit between the control and the next one in the line is left out, and may join the round.
	lacks := slices.Clone(control.Lacks)
	after := w.Commits[sort.Search(len(w.Commits), func(i int) bool { return w.Commits[i].Seq > control.Seq }):]
	for _, c := range after {
		if later := w.line.Entry(c); later != nil && !later.Out && later != e || c.Seq > e.Seq && !e.Out {
			break
		}
		lacks, round.Reach = append(lacks, c.Id), c.Seq
	}
	if e.Out {
		w.addToControl(round, slices.Clone(lacks), control, e, companions)
		// If later commits have mended its build, it has still never run. It would return where no parent could be its control.
		round.OnHosts = round.OnHosts || w.HasCanaries && round.Suspect.Tree.Commit != e.Id
	}

	// The two sides must differ in nothing else. A build command may fail on any commit that Fleetwave has made, and an ignored
	// commit may be at fault, if source.paths leaves out something that the build reads.
	switch tip := w.Find(round.Suspect.Tree.Commit); {
	case tip.Id == control.Id:
	case len(round.Suspect.Tree.Without) > 0:
		round.Control.Tree = &api.Tree{Commit: tip.Id, Without: slices.DeleteFunc(lacks, func(id string) bool { return w.Find(id).Seq > tip.Seq })}
	default:
		round.Control.Tree.Commit = cmp.Or(w.Before(after[0]), control.Id)
	}
	// A builder would repeat a failed build after the round, and many commits would wait for that.
	if w.MayHear && w.Probing && e.Out && e.Suspect() && !round.OnHosts && !e.WasOverdue() {
		round.Repeat = &api.Round_Side{}
	}
	round.MayBeFixed = len(companions) > 0 && companions[0] != e || w.differsFromLastLoss(e, round)
	return round
}

// addToControl makes the suspect's side of a round for a commit that is left out, by taking commits off the list of those that it lacks.
func (w *walk) addToControl(round *api.Round, lacks []string, control, e *Entry, companions []*Entry) {
	tip := control
	add := func(member *Entry) {
		if lacks = slices.DeleteFunc(lacks, func(id string) bool { return id == member.Id }); member.Seq > tip.Seq {
			tip = member
		}
	}
	isLacked := func(id string) bool { return slices.Contains(lacks, id) }
	if add(e); len(companions) > 0 {
		round.Companion, round.MoreCompanions = companions[0].Id, ids(companions[1:])
	}
	for _, companion := range companions {
		add(companion)
	}
	for _, other := range w.allOut {
		isDependant := other.HoldReason() == api.Hold_REASON_NEEDS && isLacked(other.Id) && !slices.ContainsFunc(other.Hold.Needs, isLacked)
		if isDependant && round.Companion != e.Id && len(other.RevertedNeeds) == 0 && other.neededUpTo <= tip.Seq {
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

// mayBuildBesideParent reports whether a commit on trial can have a round of builds alone. The control may then be a tree that no host may run.
// Later suspects wait for this one, so without that round no tree might ever pass and become its control.
func (w *walk) mayBuildBesideParent(e *Entry) bool {
	return !e.OnHosts() && e.Out && e.Parent != nil && e.Parent.Seq >= w.tip && len(e.Hold.Needs) == 0
}
