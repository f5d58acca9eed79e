package leader

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// restartsFromSeries is the first series of releases whose agents know what a restart is.
const restartsFromSeries = "0.5"

// CheckRestart refuses a restart that would hold up the service until its deadline, because too many of its hosts are silent. It also
// refuses one for agents of an earlier release: at its end they would all restart their programs again, and without taking turns.
func (s statusReader) CheckRestart(svc *state.Service, selector *api.Selector) error {
	hosts, counted, _, err := svc.HostsToRestart(selector)
	if err != nil {
		return nil // The order will say what is wrong.
	}
	if silent := roaring.AndNot(counted, s.Reports.Present()); fleet.Count(silent) > fleet.MayBeMissing(fleet.Count(counted)) {
		return rejection.Conflictf("%d of the %d hosts to restart are silent (%s): choose others, or exclude those with `fleetwave hosts exclude`",
			fleet.Count(silent), fleet.Count(counted), s.ListHosts(silent))
	}
	for version := range s.Reports.CountHosts(api.Fact_KIND_AGENT_VERSION) {
		older := roaring.And(hosts, s.Reports.Hosts("", api.Fact_KIND_AGENT_VERSION, version))
		if !older.IsEmpty() && !fleet.IsOfSeries(version, restartsFromSeries) {
			return rejection.Conflictf("the agents of some hosts are too old for a restart (%s): see `fleetwave upgrade`", s.ListHosts(older))
		}
	}
	return nil
}
