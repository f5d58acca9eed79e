package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that has left the fleet leaves the running rollout too, unless the build could be why it left: an autoscaler shuts down
// the machines that it finds unhealthy. Such a host stays in the count, as a victim.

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

// cleanLeavers returns those that the build cannot be thought to have driven away.
func (p *progress) cleanLeavers() *roaring.Bitmap {
	left := p.departures.joinedBy(p.countable, p.Now()-lastReportsTake)
	if left.IsEmpty() {
		return left
	}
	if p.leaveFasterThanOthers() {
		return roaring.AndNot(left, p.toldAmong(left))
	}
	// A program that never gets ready has not failed until its start times out, and an autoscaler may be quicker than that.
	left.AndNot(roaring.AndNot(p.exposure.exposed, p.exposure.wasHealthy))
	left.AndNot(p.everFailed())
	return left
}

// leaveFasterThanOthers reports whether more of the hosts with the build have left than chance and the other hosts' departures explain.
// Without this, a wave would replace its leavers one by one until the fleet was gone. Once every host has the build there are no
// others, and it takes more than half.
func (p *progress) leaveFasterThanOthers() bool {
	left := roaring.Or(p.leavers(), fleet.Hosts(p.HostNotes.GetLeft()))
	all := roaring.Or(p.counted, left)
	told := p.toldAmong(all)
	explained := fleet.Count(told) / 2
	if others := roaring.AndNot(all, told); !others.IsEmpty() {
		explained = fleet.Count(told)/10 + 2*fleet.Count(told)*int(others.AndCardinality(left))/fleet.Count(others)
	}
	return int(told.AndCardinality(left)) > max(1, explained)
}
