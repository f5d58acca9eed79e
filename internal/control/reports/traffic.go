package reports

import (
	"errors"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// takeTraffic replaces a relay's sums of the traffic.
func (r *Relays) takeTraffic(report *relayReport, all *api.TrafficSums) error {
	if len(all.Sums) > traffic.MaxSums {
		return errors.New("it has too many sums of traffic")
	}
	regions := r.known.Regions()
	report.traffic = map[string][]*api.TrafficSum{}
	for _, sum := range all.Sums {
		// A region's name goes into the evidence, so it must be one of the fleet's.
		if slices.ContainsFunc(regions, func(region *members.Region) bool { return region.Name == sum.Region }) {
			report.traffic[sum.Rollout] = append(report.traffic[sum.Rollout], sum)
		}
	}
	return nil
}

// Traffic returns each relay's sums for a rollout or canary run.
func (r *Relays) Traffic(rollout string) (byRelay [][]*api.TrafficSum) {
	for _, report := range r.relays {
		if sums := report.traffic[rollout]; sums != nil {
			byRelay = append(byRelay, sums)
		}
	}
	return byRelay
}
