package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// inItsTurn is the part of StateOf for a waiting commit of a service with run.once.
func (svc *Service) inItsTurn(c *api.Commit, st *api.CommitState) *api.CommitState {
	if !svc.RunsOnce() || svc.Loss != nil || st.Stage == fleet.CommitRollingOut {
		return st
	}
	e, next, run := svc.Line().Entry(c), svc.NextToRun(), svc.SingleRun
	switch {
	case e == nil || !e.Waits:
		return st
	case svc.AwaitsResolve() && (run.Lost || run.Commit == c.Id && run.Result == api.SingleRun_RESULT_UNKNOWN):
		return stateFor(fleet.CommitUnknown, api.CommitState_REASON_RUN_UNRESOLVED)
	case svc.AwaitsResolve() && run.Commit == c.Id:
		return inRollout(fleet.CommitFailed, api.CommitState_REASON_RUN_UNRESOLVED, run.Id)
	case next == nil || e.Seq < next.Seq || e.Waiver != nil && !e.Waiver.Done:
		return stateFor(fleet.CommitHeld, api.CommitState_REASON_RUN_SKIPPED)
	case e == next || e.Failing() || e.HoldOrder != nil:
		return st
	case svc.AwaitsResolve() || svc.WhyCannotRun() != "":
		return becauseOf(fleet.CommitHeld, api.CommitState_REASON_AWAITS_EARLIER_RUN, next.Id)
	case st.Stage == fleet.CommitBuilt:
		return becauseOf(st.Stage, api.CommitState_REASON_AWAITS_EARLIER_RUN, next.Id)
	}
	return st
}
