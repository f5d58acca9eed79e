package explore

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// FirstTurnsSeed is the first of the stop-first seeds in which hosts also take turns to switch.
const FirstTurnsSeed = 2_000_000_000

// turnsRollbackDeadline is within backWithin, so the checker holds these seeds to the same limit as all others.
const turnsRollbackDeadline = 15 * time.Second

// boundSwitching gives a service file a max_unavailable.
func (w *run) boundSwitching(service *api.Service) {
	service.Policy.MaxUnavailable = &api.Amount{Percent: pick(w, []float64{20, 50})}
	service.Policy.RollbackDeadlineMs = turnsRollbackDeadline.Milliseconds()
}
