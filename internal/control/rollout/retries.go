package rollout

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Timeouts returns the fleet time at which each build last ran out of time, at its deadline or by stalling. A success
// shows that the fleet works again, so what came before the last one is left out.
func Timeouts(svc *state.Service) map[string]int64 {
	at := map[string]int64{}
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
			break
		}
		if cause := r.Ending.GetCause(); fleet.TimedOut(cause) || cause == api.Cause_CAUSE_STALLED && !r.Ending.LostHosts {
			at[r.Release.Build] = max(at[r.Release.Build], r.Ending.Ended.FleetMs)
		}
	}
	return at
}

// LongStallPause is the gap before a build is tried again, after two stalls in a row.
const LongStallPause = 5 * time.Minute
