package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// AwaitedBy returns what a waiting commit needs from the earlier services, or nil. That may be about an earlier commit.
func (svc *Service) AwaitedBy(e *judge.Entry) *api.Awaited {
	switch {
	case e == nil || !e.Waits:
		return nil
	case e.HoldOrder.GetInherited():
		return e.Awaited
	}
	return svc.Awaits(e)
}

// behindEarlier is the part of StateOf for a commit that waits for an earlier service. Trouble of its own matters more, and so does
// its build while the other service is getting on.
func (svc *Service) behindEarlier(c *api.Commit, st *api.CommitState) *api.CommitState {
	if len(svc.Spec.After)+len(svc.Followers) == 0 {
		return st
	}
	e := svc.Line().Entry(c)
	awaited := svc.AwaitedBy(e)
	if awaited == nil || !e.HoldOrder.GetInherited() && (e.Failing() || e.Hold != nil) {
		return st
	}
	switch st.Stage {
	case fleet.CommitLive, fleet.CommitRollingOut, fleet.CommitUnknown, fleet.CommitReverted:
		return st
	}
	switch {
	case awaited.Reason != api.Awaited_REASON_NOT_LIVE:
		st = stateFor(fleet.CommitHeld, api.CommitState_REASON_HELD_IN_EARLIER_SERVICE)
	case awaited.Withdrawn && st.Stage == fleet.CommitWithdrawn:
		st = inRollout(st.Stage, api.CommitState_REASON_ROLLED_BACK_IN_EARLIER_SERVICE, st.Rollout)
	case awaited.Withdrawn:
		st = stateFor(fleet.CommitHeld, api.CommitState_REASON_ROLLED_BACK_IN_EARLIER_SERVICE)
	case st.Stage == fleet.CommitBuilt || st.Stage == fleet.CommitWithdrawn:
		st = stateFor(fleet.CommitBuilt, api.CommitState_REASON_AWAITS_EARLIER_SERVICE)
	default:
		return st
	}
	st.OtherCommit, st.EarlierService = awaited.Commit, awaited.EarlierService
	return st
}
