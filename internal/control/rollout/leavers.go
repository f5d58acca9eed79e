package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"
)

// A host that has left the fleet leaves the running rollout too, unless it may have run the build: an autoscaler shuts down the machines
// that it finds unhealthy. Such a host stays in the count, as a victim.

// lastReportsTake is how long after a host has left its last reports may still be on their way.
const lastReportsTake = time.Second

// timeDepartures notes since when each of the rollout's hosts has been out of the fleet.
func (p *progress) timeDepartures() {
	left := roaring.New()
	for host := range roaring.Values(roaring.AndNot(p.countable, p.svc.Members())) {
		if p.State.Host(host).GetLeft() {
			left.Add(host)
		}
	}
	p.departures.update(p.Now(), left)
}

// leavers returns the hosts that have left the fleet, and are still among the rollout's.
func (p *progress) leavers() *roaring.Bitmap { return p.departures.hosts }

// cleanLeavers returns those that the build cannot have driven away.
func (p *progress) cleanLeavers() *roaring.Bitmap {
	return roaring.AndNot(p.departures.joinedBy(p.countable, p.Now()-lastReportsTake), p.exposure.exposed)
}
