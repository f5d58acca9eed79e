package leader

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// explainTurn is explain for the reasons that only a commit of a service with run.once has.
func explainTurn(svc *state.Service, c *api.Commit, st *api.CommitState) string {
	switch st.Reason {
	case api.CommitState_REASON_RUN_UNRESOLVED:
		what := fleet.DescribeSingleRun(svc.SingleRun)
		if ending := svc.Rollout(svc.SingleRun.Id).GetEnding(); ending != nil {
			what = ending.Reason
		}
		return what + "\nNothing runs until a person has run " + fleet.HowToResolve(svc.Name(), svc.SingleRun)
	case api.CommitState_REASON_RUN_SKIPPED:
		if c.Waiver == nil {
			return "it has the very bytes of a commit that was skipped, and becomes live with the next commit that runs"
		}
		return fmt.Sprintf("%s skipped it (%s), so it becomes live with the next commit that runs", c.Waiver.By, c.Waiver.Reason)
	}
	return fmt.Sprintf("each commit runs in its turn, and %[1]s comes first: see `fleetwave where %[1]s`", fleet.Short(st.OtherCommit))
}

// howItRan ends the sentence about a commit that has shipped. It is empty unless the service has run.once.
func howItRan(svc *state.Service, c *api.Commit) string {
	switch r := svc.Rollout(c.ShippedIn); {
	case !svc.RunsOnce() || r == nil:
		return ""
	case c.Waiver.GetDone():
		return fmt.Sprintf(", after %s said that its work was done (%s)", c.Waiver.By, c.Waiver.Reason)
	case c.Waiver != nil:
		return fmt.Sprintf(", after %s skipped its own run (%s)", c.Waiver.By, c.Waiver.Reason)
	case r.Release.Commit != c.Id:
		return ", with no run of its own: it has the very bytes of a commit that was skipped"
	default:
		return ": " + r.Ending.GetReason()
	}
}
