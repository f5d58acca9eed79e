package rollout

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Endpoints are the hosts of a service that take clients under the same settings. See api.Endpoint.
type Endpoints struct {
	Run               *api.Run
	Healthy, Doubtful *roaring.Bitmap
}

// Endpoints returns the hosts that a load balancer may use.
func (t *Term) Endpoints(svc *state.Service) (all []Endpoints) {
	name := svc.Name()
	healthy := t.Reports.HostsWithAny(name, api.Fact_KIND_HEALTHY)
	left := roaring.Or(healthy, t.Reports.HostsWithAny(name, api.Fact_KIND_SERVES))
	// A program goes on serving without its agent. It is most likely the one that the goal assigns.
	unheardOn := map[string]*roaring.Bitmap{}
	if unheard := roaring.AndNot(svc.Members(), t.Reports.ReportingOn(name)); svc.Stable() != nil && !unheard.IsEmpty() {
		for _, share := range fleet.Partition(svc.Goal) {
			if share.Release != nil {
				id := share.Release.Id
				unheardOn[id] = roaring.Or(share.Followers(unheard), cmp.Or(unheardOn[id], roaring.New()))
				left.Or(unheardOn[id])
			}
		}
	}
	left.And(svc.Members())
	left.AndNot(roaring.Or(svc.Drained(), t.Reports.Hosts(name, api.Fact_KIND_STOPPING, "")))

	add := func(run *api.Run, hosts *roaring.Bitmap) {
		if !hosts.IsEmpty() && run.GetListen() != "" {
			all = append(all, Endpoints{run, roaring.And(hosts, healthy), roaring.AndNot(hosts, healthy)})
		}
		left = roaring.AndNot(left, hosts)
	}
	usual := svc.Spec.Run
	if stable := svc.Stable(); stable != nil {
		usual = stable.Run
	}
	for _, r := range slices.Concat(fleet.Releases(svc.Goal), svc.Good(), []*api.Release{svc.Latest().GetRelease()}) {
		if r != nil && r.Run.GetListen() != usual.GetListen() {
			serving := roaring.Or(t.Reports.Hosts(name, api.Fact_KIND_SERVES, r.Id), cmp.Or(unheardOn[r.Id], roaring.New()))
			add(r.Run, roaring.And(left, serving))
		}
	}
	add(usual, left)
	return all
}
