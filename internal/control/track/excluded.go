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
	return roaring.And(tr.registry.Excluded(), tr.HostsIn(stage))
}

// nameExcluded adds to a success the hosts that an order, before the rollout or during it, kept out of its count.
func (tr *Track) nameExcluded(r *api.Rollout, ending *api.Ending) {
	hosts := roaring.Or(fleet.Hosts(r.ExcludedHosts), fleet.Hosts(tr.UncountedHosts))
	hosts.AndNot(roaring.FastOr(fleet.Hosts(r.CountedHosts), fleet.Hosts(r.CanaryHosts), fleet.Hosts(r.IgnoredHosts)))
	if ending.Excluded = tr.registry.HostNames(hosts); len(ending.Excluded) > 0 {
		ending.Reason += shareWith(r, ending, "the hosts that an operator took out of the count", ending.Excluded)
	}
}

// shareWith gives the share of healthy hosts among all that an ending has named so far.
func shareWith(r *api.Rollout, ending *api.Ending, who string, hosts []string) string {
	const maxNamed = 5
	names := strings.Join(hosts[:min(len(hosts), maxNamed)], ", ")
	if len(hosts) > maxNamed {
		names += fmt.Sprintf(" and %d more", len(hosts)-maxNamed)
	}
	all := int(r.HostCount) + len(ending.Canaries) + len(ending.Ignored) + len(ending.Excluded)
	return fmt.Sprintf("; %.1f%% of all %d, with %s (%s)", 100*float64(ending.HealthyCount)/float64(all), all, who, names)
}
