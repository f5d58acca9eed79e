package state

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file alone decides what state a commit is in. Whatever shows a commit to people starts from StateOf, and only puts its
// answer into words.

// Activity is what the leader knows about a service's commits, and the log does not. It only tells apart the steps before a rollout.
type Activity interface {
	// IsBuilding reports whether a builder has taken the commit on.
	IsBuilding(c *api.Commit) bool
	// NextIsUntried reports whether hosts are fetching a build that the canaries have yet to clear.
	NextIsUntried() bool
	// LacksHosts reports whether too few hosts report for a rollout to succeed.
	LacksHosts() bool
}

// noActivity is for an event in the log, to which nothing has reacted yet.
type noActivity struct{}

func (noActivity) IsBuilding(*api.Commit) bool { return false }
func (noActivity) NextIsUntried() bool         { return false }
func (noActivity) LacksHosts() bool            { return false }

// StateOf says where a commit stands, and why. It is live only once the last of the service's stages has it.
func (svc *Service) StateOf(c *api.Commit, now Activity) *api.CommitState {
	c = svc.RecordInForce(c)
	st := svc.inItsTurn(c, svc.behindEarlier(c, svc.stateInFirstStage(c, now)))
	if st.Stage != fleet.CommitLive {
		return st
	}
	for i, stage := range svc.Spec.Stages {
		switch place := svc.PlaceInStage(i, c); place.Stage {
		case fleet.CommitLive:
			continue
		case fleet.CommitRollingOut:
			st = inRollout(place.Stage, api.CommitState_REASON_ENTERING_STAGE, svc.Running().Id)
		case fleet.CommitUnknown:
			st = inRollout(place.Stage, api.CommitState_REASON_RELEASE_COMMIT_LOST, place.Release.Rollout)
		default:
			st = inRollout(fleet.CommitAtGate, api.CommitState_REASON_AT_GATE, st.Rollout)
		}
		st.InStage = stage.Name
		break
	}
	return st
}

// RecordInForce returns the record that speaks for a commit. It has several if a force push has queued it again, as winding the branch
// back to it does. If all have been dropped, the newest that shipped says the most.
func (svc *Service) RecordInForce(c *api.Commit) *api.Commit {
	if !c.Dropped {
		return c
	} else if newest := svc.CommitByID(c.Id); newest != nil && !newest.Dropped {
		return newest
	}
	for _, record := range slices.Backward(svc.Commits) {
		if record.Id == c.Id && record.ShippedIn != "" {
			return record
		}
	}
	return c
}

func stateFor(stage string, reason api.CommitState_Reason) *api.CommitState {
	return &api.CommitState{Stage: stage, Reason: reason}
}

func inRollout(stage string, reason api.CommitState_Reason, rollout string) *api.CommitState {
	return &api.CommitState{Stage: stage, Reason: reason, Rollout: rollout}
}

func becauseOf(stage string, reason api.CommitState_Reason, otherCommit string) *api.CommitState {
	return &api.CommitState{Stage: stage, Reason: reason, OtherCommit: otherCommit}
}

func (svc *Service) stateInFirstStage(c *api.Commit, now Activity) *api.CommitState {
	if st := stateAtTheEnd(c); st != nil {
		return st
	} else if st := svc.stateOnHosts(c); st != nil {
		return st
	} else if st := svc.stateInTrouble(c); st != nil {
		return st
	}
	return svc.stateOnItsWay(c, now)
}

// stateAtTheEnd is for a commit that will go no further, and is nil for any other.
func stateAtTheEnd(c *api.Commit) *api.CommitState {
	switch {
	case c.Dropped && c.ShippedIn != "":
		return inRollout(fleet.CommitDropped, api.CommitState_REASON_DROPPED_AFTER_SHIPPING, c.ShippedIn)
	case c.Dropped:
		return stateFor(fleet.CommitDropped, api.CommitState_REASON_DROPPED)
	case c.RevertedBy != "":
		return becauseOf(fleet.CommitReverted, api.CommitState_REASON_REVERTED, c.RevertedBy)
	case c.Ignored:
		return stateFor(fleet.CommitIgnored, api.CommitState_REASON_IGNORED)
	}
	return nil
}

// stateOnHosts is for a commit that hosts run, may be running, or ran after a success. It is nil for any other.
func (svc *Service) stateOnHosts(c *api.Commit) *api.CommitState {
	stable, carrier := svc.ContentsOf(svc.Stable()), svc.RunningCarrier(c)
	switch {
	case svc.Loss != nil:
		return stateFor(fleet.CommitUnknown, api.CommitState_REASON_DECISIONS_LOST)
	case c.ShippedIn != "" && stable.Has(c):
		return inRollout(fleet.CommitLive, api.CommitState_REASON_SHIPPED, c.ShippedIn)
	case stable.Tip().GetDropped() && svc.Stable().Commit != "" && stable.Has(c):
		return inRollout(fleet.CommitLive, api.CommitState_REASON_SHIPPED_UNDER_DROPPED_COMMIT, svc.Stable().Rollout)
	case carrier != nil:
		return inRollout(fleet.CommitRollingOut, api.CommitState_REASON_IN_ROLLOUT, carrier.Id)
	case stable.Has(c): // It had been queued again, and an operator has gone back to a release that has it.
		return inRollout(fleet.CommitLive, api.CommitState_REASON_SHIPPED, svc.Stable().Rollout)
	case stable.LostTipMayFollow(c):
		return inRollout(fleet.CommitUnknown, api.CommitState_REASON_RELEASE_COMMIT_LOST, svc.Stable().Rollout)
	case stable.MayBeMadeByHandFrom(c):
		return inRollout(fleet.CommitUnknown, api.CommitState_REASON_RELEASE_MADE_BY_HAND, svc.Stable().Rollout)
	case c.ShippedIn != "":
		return inRollout(fleet.CommitWithdrawn, api.CommitState_REASON_REPLACED, svc.Stable().GetRollout())
	}
	if withdrawn := svc.WithdrawnCarrier(c); withdrawn != nil && c.Hold == nil {
		return inRollout(fleet.CommitWithdrawn, api.CommitState_REASON_TAKEN_BACK, withdrawn.Id)
	}
	return nil
}

// stateInTrouble is for a commit that has failed, or that something keeps from shipping. It is nil for any other.
func (svc *Service) stateInTrouble(c *api.Commit) *api.CommitState {
	e := svc.Line().Entry(c)
	switch {
	case e == nil:
	case e.Stopped || e.Hold != nil && e.HoldReason() != api.Hold_REASON_SUSPECT && e.HoldReason() != api.Hold_REASON_LOST:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_HELD)
	case e.Failing() || e.Hold != nil:
		return svc.stateOfFailure(e)
	case svc.HeldFromBefore(e) != nil:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_HELD)
	case e.AwaitsRevert != "":
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_AWAITS_REVERT, e.AwaitsRevert)
	case e.Provisional && (e.Status == judge.Passed || e.Status == judge.Untried && !svc.HasCanaries()):
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_AWAITS_FIRST_ROUND, cmp.Or(svc.FirstInTheWay(e), e).Id)
	case len(e.Lacks) > 0 && !fleet.HoldsCommits(svc.Spec.Source) && !svc.MayPrefetch(c):
		for _, later := range svc.Line() {
			if later.Fault == nil && slices.Contains(svc.Untriable(later), c.Id) {
				return becauseOf(fleet.CommitHeld, api.CommitState_REASON_MAY_HAVE_CAUSED_FAILURE, later.Id)
			}
		}
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_ON_REVERTED_COMMIT, e.Lacks[len(e.Lacks)-1])
	}
	frozen := svc.FrozenBecause != ""
	if frozen || svc.BelowFloor(c) {
		last := svc.LastCarrier(c)
		if cause := last.GetEnding().GetCause(); cause == api.Cause_CAUSE_OPERATOR || cause == api.Cause_CAUSE_ABORTED {
			return inRollout(fleet.CommitWithdrawn, api.CommitState_REASON_ROLLOUT_STOPPED, last.Id)
		}
	}
	if svc.BelowFloor(c) && svc.Next == nil && !frozen {
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_BELOW_FLOOR, svc.Commit(svc.Floor()).GetId())
	}
	return nil
}

// stateOfFailure is for a waiting commit that has failed. Its stage is "failed" only if it will not ship until a person does something.
func (svc *Service) stateOfFailure(e *judge.Entry) *api.CommitState {
	triedAgain := fleet.CommitOnCanaries
	if e.Status == judge.BuildFailed {
		triedAgain = fleet.CommitBuilding
	}
	switch {
	case svc.RevertPending(e.Commit):
		return stateFor(fleet.CommitFailed, api.CommitState_REASON_CULPRIT_BEING_REVERTED)
	case e.Revert.GetRefusal() != "" || e.CulpritBecause != "":
		return stateFor(fleet.CommitFailed, api.CommitState_REASON_CULPRIT)
	case e.HoldReason() == api.Hold_REASON_LOST:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_LOST_ROUND)
	case svc.IncidentBehind(e) != nil && e.Status != judge.Barred:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_FAILED_IN_INCIDENT)
	case e.HoldReason() == api.Hold_REASON_SUSPECT:
		return stateFor(triedAgain, api.CommitState_REASON_ON_TRIAL)
	case e.Fault != nil && e.Status == judge.Barred && svc.FailsOnTopOfAFault():
		return becauseOf(fleet.CommitFailed, api.CommitState_REASON_FAILED_ON_TOP_OF_FAULT, e.Fault.Id)
	case e.Fault != nil:
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_FAILED_ON_TOP_OF_FAULT, e.Fault.Id)
	case e.Provisional:
		return stateFor(triedAgain, api.CommitState_REASON_FAILED_BEHIND_SUSPECT)
	case e.Fixed || e.Parent != nil && e.Parent.Urgency == judge.Blocking && !e.Parent.Failing(),
		e.Status == judge.Barred && e.Parent != nil && e.Parent.Waits:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_FAILED_BUT_MAY_BE_SOUND)
	case e.Status == judge.BuildFailed && !e.FailsToBuildClearly() && svc.WorthRetrying(e):
		return stateFor(triedAgain, api.CommitState_REASON_FAILED_TO_BUILD_ONCE)
	case e.Status == judge.Barred:
		return stateFor(fleet.CommitFailed, api.CommitState_REASON_BUILD_REJECTED)
	case e.Status == judge.Failed && len(svc.DueChanges()) > 0:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_FAILED_UNDER_NEW_SETTINGS)
	}
	return stateFor(fleet.CommitFailed, api.CommitState_REASON_FAILED)
}

// stateOnItsWay is for a commit that is going through the steps before a rollout.
func (svc *Service) stateOnItsWay(c *api.Commit, now Activity) *api.CommitState {
	e, prefetched := svc.Line().Entry(c), svc.Next.GetSeq() >= c.Seq
	switch {
	case svc.ExplainWaitingTip() != "":
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_BRANCH_REWRITTEN, svc.WaitingTip())
	case c.Canary != nil && c.Canary.Ended == nil && (svc.Next.GetSeq() <= c.Seq || now.NextIsUntried()):
		return stateFor(fleet.CommitOnCanaries, api.CommitState_REASON_ON_CANARIES)
	case prefetched && now.NextIsUntried() && (e == nil || e.Status != judge.Passed):
		return becauseOf(fleet.CommitOnCanaries, api.CommitState_REASON_CARRIER_ON_CANARIES, svc.Commit(svc.Next.Seq).Id)
	case prefetched && !now.LacksHosts():
		return stateFor(fleet.CommitStaged, api.CommitState_REASON_PREFETCHING)
	case c.Built != nil:
		return inRollout(fleet.CommitBuilt, api.CommitState_REASON_AWAITS_TRAIN, svc.Running().GetId())
	case now.IsBuilding(c):
		return stateFor(fleet.CommitBuilding, api.CommitState_REASON_BUILDING)
	case !svc.BuildsElsewhere():
		return stateFor(fleet.CommitWaiting, api.CommitState_REASON_AWAITS_BUILDER)
	}
	for _, later := range svc.Queue() {
		if slices.Contains(later.OtherCandidates, c.Id) {
			return becauseOf(fleet.CommitHeld, api.CommitState_REASON_MAY_HAVE_CAUSED_FAILURE, later.Id)
		} else if later.Seq > c.Seq && svc.MayPrefetch(later) {
			return becauseOf(fleet.CommitBuilt, api.CommitState_REASON_BUILT_IN_LATER_COMMIT, later.Id)
		}
	}
	return stateFor(fleet.CommitWaiting, api.CommitState_REASON_AWAITS_CI)
}

// A Place is where a commit is with respect to one of a service's stages.
type Place struct {
	// Stage is live, rolling_out, at_gate, unknown or not_reached.
	Stage string
	// Release is the oldest that has brought the commit so far. At a gate, Waiting is set too.
	Release *api.Release
	Waiting *api.WaitingRelease
}

// PlaceInStage finds the place of a commit that has been through the first stage, or is in its rollout there.
func (svc *Service) PlaceInStage(stage int, c *api.Commit) Place {
	stable, running := svc.StableIn(stage), svc.Running()
	var carrier *api.WaitingRelease
	for _, w := range svc.Stages[stage].Waiting {
		if svc.ContentsOf(w.Release).Has(c) && (carrier == nil || svc.Obsolete(stage, carrier) != "") {
			carrier = w
		}
	}
	switch {
	case svc.ContentsOf(stable).Has(c):
		return Place{Stage: fleet.CommitLive, Release: stable}
	case running != nil && int(running.StageIndex) == stage && svc.ContentsOf(running.Release).Has(c):
		return Place{Stage: fleet.CommitRollingOut, Release: running.Release}
	case svc.ContentsOf(stable).LostTipMayFollow(c):
		return Place{Stage: fleet.CommitUnknown, Release: stable}
	case carrier != nil:
		return Place{Stage: fleet.CommitAtGate, Release: carrier.Release, Waiting: carrier}
	}
	return Place{Stage: fleet.CommitNotReached}
}
