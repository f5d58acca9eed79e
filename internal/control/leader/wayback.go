package leader

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host keeps a healthy program that was rolled back if the stable release fails to start beside it. The program may be in the way, or
// the release may no longer start there at all. The leader finds out on one host, and the status names the hosts meanwhile.

// keptPrograms names the keepers of releases that a rollback has recalled, or returns nil if there are none.
func (s statusReader) keptPrograms(svc *state.Service) *api.KeptPrograms {
	if len(svc.Recalls) == 0 {
		return nil
	}
	keepers, hosts, newest := s.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_KEEPS_ROLLED_BACK), roaring.New(), ""
	for _, recall := range svc.Recalls {
		if serving := roaring.And(keepers, s.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, recall.Release)); !serving.IsEmpty() {
			hosts.Or(serving)
			newest = recall.Rollout
		}
	}
	if hosts.IsEmpty() {
		return nil
	}
	return &api.KeptPrograms{
		Hosts: &api.SomeHosts{Count: uint32(fleet.Count(hosts)), Names: s.SomeNames(hosts)}, Rollout: newest, Error: s.FirstError(svc.Name(), hosts),
	}
}
