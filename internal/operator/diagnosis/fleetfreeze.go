package diagnosis

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// frozenFleet reports a freeze of the fleet once, however many services it holds up.
func frozenFleet(services []*api.ServiceStatus) []Problem {
	i := slices.IndexFunc(services, func(s *api.ServiceStatus) bool { return len(s.FleetFreezes) > 0 })
	if i < 0 {
		return nil
	}
	p := Problem{
		Kind: Stuck, Subject: "fleet", Title: "The whole fleet is frozen",
		Detail: sentences("It was frozen " + fleet.DescribeFleetFreezes(services[i].FleetFreezes)), Next: "`fleetwave thaw --fleet`",
	}
	if !slices.ContainsFunc(services[i].FleetFreezes, func(f *api.FleetFreeze) bool { return f.UntilUnixMs == 0 }) {
		p.Next = "wait, or run " + p.Next
	}
	for _, s := range services {
		if s.FrozenBecause == fleet.FrozenWithFleet && !running(s) {
			p.HoldsUp = append(p.HoldsUp, s.Service)
		}
	}
	return []Problem{p}
}
