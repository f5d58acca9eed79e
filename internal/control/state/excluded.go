package state

import (
	"fmt"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

// excludedIn returns the hosts of a stage that an operator has taken out of the count.
func (s *State) excludedIn(svc *Service, stage int) *roaring.Bitmap {
	return roaring.And(s.excluded, s.HostsIn(svc, stage))
}

// nameExcluded adds to a success the hosts that an order, before the rollout or during it, kept out of its count.
func (s *State) nameExcluded(svc *Service, r *api.Rollout, ending *api.Ending) {
	hosts := roaring.Or(Hosts(r.ExcludedHosts), Hosts(svc.UncountedHosts))
	hosts.AndNot(roaring.FastOr(Hosts(r.CountedHosts), Hosts(r.CanaryHosts), Hosts(r.IgnoredHosts)))
	if ending.Excluded = s.HostNames(hosts); len(ending.Excluded) > 0 {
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
