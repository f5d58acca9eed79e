package leader

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// CheckRestart refuses a restart that would hold up the service until its deadline, because too many of its hosts are silent.
func (s statusReader) CheckRestart(svc *state.Service, selector *api.Selector) error {
	_, counted, _, err := svc.HostsToRestart(selector)
	if err != nil {
		return nil // The order will say what is wrong.
	}
	if silent := roaring.AndNot(counted, s.Reports.Present()); fleet.Count(silent) > fleet.MayBeMissing(fleet.Count(counted)) {
		return rejection.Conflictf("%d of the %d hosts to restart are silent (%s): choose others, or exclude those with `fleetwave hosts exclude`",
			fleet.Count(silent), fleet.Count(counted), s.ListHosts(silent))
	}
	return nil
}
