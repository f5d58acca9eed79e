package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A try that follows a loss of hosts begins with another whole rack, since a build may take down only a rack in which every host runs it.

// chooseFirstRack returns the hosts of that rack, and whether it is worth waiting for them to hold the build. It returns none if no rack
// with a name has been spared, or if the only one has every host.
//
// It prefers a rack that can show the fault and do so soon: one of several hosts, that all hold the build, in a region of the loss. Among
// those it risks the smallest.
func (p *progress) chooseFirstRack() (best *roaring.Bitmap, wait bool) {
	best = roaring.New()
	if p.FollowsLossIn == "" {
		return best, false
	}
	lost, bestRank := p.svc.HostsLostIn(int(p.StageIndex)), -1
	for _, region := range p.State.Regions() {
		for _, rack := range region.Racks {
			if rack.Name == "" || !rack.Hosts.Intersects(p.present) || rack.Hosts.Intersects(lost) {
				continue
			}
			hosts, rank := roaring.And(rack.Hosts, p.present), 0
			for _, preferred := range []bool{fleet.Count(hosts) > 1, roaring.AndNot(hosts, p.holding).IsEmpty(), region.Hosts.Intersects(lost)} {
				if rank *= 2; preferred {
					rank++
				}
			}
			isBetter := rank > bestRank || rank == bestRank && fleet.Count(hosts) < fleet.Count(best)
			if isBetter && fleet.Count(hosts) < fleet.Count(p.present) {
				best, bestRank = hosts, rank
			}
		}
	}
	// Once most hosts hold the build, the rest of the rack is told all the same, and the wave waits for them as for any straggler.
	return best, !roaring.AndNot(best, p.holding).IsEmpty() && 10*fleet.Count(p.holding) < 9*fleet.Count(p.present)
}
