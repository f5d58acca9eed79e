package track

import (
	"fmt"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// excludedIn returns the hosts of a stage that an operator has taken out of the count.
func (tr *Track) excludedIn(stage int) *roaring.Bitmap {
	return roaring.And(roaring.FastOr(tr.registry.Excluded(), tr.Drained(), tr.Pinned()), tr.HostsPlacedIn(stage))
}

// nameUncounted adds to a success the hosts that a rule, an order or their leaving kept out of its count. After each kind it gives
// the share of healthy hosts among all that have been named so far.
func (tr *Track) nameUncounted(r *api.Rollout, ending *api.Ending) {
	ending.AllCount = r.HostCount + uint32(len(ending.Canaries))
	name := func(hosts *roaring.Bitmap, who string) []string {
		names := tr.registry.HostNames(hosts)
		if ending.AllCount += uint32(len(names)); len(names) > 0 {
			share := 100 * float64(ending.HealthyCount) / float64(ending.AllCount)
			ending.Reason += fmt.Sprintf("; %.1f%% of all %d, with %s (%s)", share, ending.AllCount, who, fleet.FirstNames(names))
		}
		return names
	}
	excluded := roaring.Or(fleet.Hosts(r.ExcludedHosts), fleet.Hosts(tr.UncountedHosts))
	excluded.AndNot(roaring.Or(CountableIn(r), fleet.Hosts(r.CanaryHosts)))
	ending.Ignored = name(fleet.Hosts(r.IgnoredHosts), "the silent hosts that are out of the count")
	ending.Slow = name(fleet.Hosts(r.HostNotes.GetSlow()), "the slow hosts that are out of the count")
	ending.Left = name(fleet.Hosts(r.HostNotes.GetLeft()), "the hosts that have left the fleet")
	ending.Excluded = name(excluded, "the hosts that an operator took out of the count")
}

// HowToCountAgain names the orders that would give a stage a host to count. It is empty if no order keeps any of its hosts out.
func (tr *Track) HowToCountAgain(stage int) string {
	var orders []string
	if tr.HostsPlacedIn(stage).Intersects(tr.registry.Excluded()) {
		orders = append(orders, "`fleetwave hosts include HOST`")
	}
	if tr.HostsPlacedIn(stage).Intersects(tr.Pinned()) {
		orders = append(orders, "`fleetwave unpin "+tr.Name()+"`")
	}
	return fleet.Suffix("run ", strings.Join(orders, " or "))
}
