package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// settled returns the moved hosts whose programs have come to follow their labels, and those that have left the service.
func (t *Term) settled(svc *state.Service) *roaring.Bitmap {
	if svc.MovedHosts == nil {
		return nil
	}
	name := svc.Name()
	cannotSay := roaring.AndNot(t.Reports.HostsWithAny(name, api.Fact_KIND_SERVES), t.Reports.HostsWithAny(name, api.Fact_KIND_FOLLOWS_LABELS))
	return filter(svc.Moved(), func(number uint32) bool {
		switch host := t.State.Host(number); {
		case !svc.Members().Contains(number):
			return true
		case cannotSay.Contains(number): // Its agent is of version 0.5.0, or its present release depends on no label.
			return t.isHealthyOnItsData(svc, host)
		default:
			return t.Reports.Hosts(name, api.Fact_KIND_FOLLOWS_LABELS, fleet.LabelsDigest(host)).Contains(number)
		}
	})
}

func (t *Term) isHealthyOnItsData(svc *state.Service, host *api.Node) bool {
	for _, read := range svc.Stable().GetRun().GetReads() {
		if read.By != "" && !t.Reports.HostsWithAny(fleet.DataServiceOn(read, host), api.Fact_KIND_HEALTHY).Contains(host.Number) {
			return false
		}
	}
	return true
}
