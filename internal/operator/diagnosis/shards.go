package diagnosis

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// neededReplicas returns the problem of hosts that can neither switch nor drain, because their shards would be left short.
func neededReplicas(s *api.ServiceStatus) []Problem {
	needed := s.NeededReplicas
	if needed == nil {
		return nil
	}
	holdsRollout := running(s) && s.AwaitingDrain == nil && int(needed.Count) > fleet.MayBeMissing(int(s.Rollout.HostCount))
	return []Problem{{
		Kind: Stuck, Grave: holdsRollout || s.LacksHosts != "",
		Title:  fmt.Sprintf("%s cannot stop its program on %s", s.Service, Names(needed)),
		Detail: sentences("Too few other replicas are healthy for rollout.max_unavailable. A rollout counts such a host as missing, and a drain waits"),
		Next: "bring back the others, which `fleetwave hosts --troubled` lists" + when(s.Drained != nil, ", or run `fleetwave hosts undrain HOST`") +
			"; to ship without it, run " + excludeCommand,
	}}
}

// mostlySetAside returns the problem of a train that waits for pins and drains.
func mostlySetAside(s *api.ServiceStatus) []Problem {
	if !s.MostlySetAside {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Grave: s.QueuedCommits > 0, Title: "Over half of the hosts of " + s.Service + " are drained or pinned",
		Detail: sentences("A success on the rest would show too little, so commits wait", when(s.Drained != nil, "Drained: "+Names(s.Drained))),
		Next:   "end a pin, or run `fleetwave hosts undrain HOST`",
	}}
}
