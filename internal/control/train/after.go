package train

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// waitForEarlier says what an entry needs from an earlier service. It is the zero wait if that is nothing, or if the entry has trouble
// of its own.
func waitForEarlier(svc *state.Service, e *judge.Entry) rollout.Wait {
	switch a := svc.AwaitedBy(e); {
	case a == nil || !e.HoldOrder.GetInherited() && (e.Failing() || e.Hold != nil):
		return rollout.Wait{}
	case a.Reason != api.Awaited_REASON_NOT_LIVE:
		return rollout.Waitf("%[1]s, which holds commit %[2]s: see `fleetwave where %[2]s`", a.EarlierService, fleet.Short(a.Commit))
	case a.Withdrawn:
		return rollout.Waitf("%s, which has rolled back commit %s, to ship its fix or its revert", a.EarlierService, fleet.Short(a.Commit))
	default:
		return rollout.Waitf("commit %s to be live in %s", fleet.Short(a.Commit), a.EarlierService)
	}
}
