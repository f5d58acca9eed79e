package diagnosis

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// neededReplicas returns the problem of hosts that can neither switch nor drain, because their shards would be left short.
func neededReplicas(s *api.ServiceStatus) []Problem {
	needed := s.NeededReplicas
	if needed == nil {
		return nil
	}
	bringBack := "bring back the others, which `fleetwave hosts --troubled` lists" + when(s.Drained != nil, ", or run `fleetwave hosts undrain HOST`")
	if s.Health.GetReturning() != nil {
		left := fleet.Millis(s.WaitingUntilFleetMs - s.At.GetFleetMs()).Round(time.Second)
		return []Problem{{
			Kind: Stuck, Grave: true, Title: fmt.Sprintf("The rollback of %s is waiting on %s", s.Service, Names(needed)),
			Detail: sentences("Too few other replicas are healthy for rollout.min_healthy",
				when(left > 0, fmt.Sprintf("Those hosts go back in any case, the last of them within %v", left))),
			Next: bringBack + "; to hurry it, apply the service's file with a lower min_healthy",
		}}
	}
	holdsRollout := running(s) && s.AwaitingDrain == nil && int(needed.Count) > fleet.MayBeMissing(int(s.Rollout.HostCount))
	return []Problem{{
		Kind: Stuck, Grave: holdsRollout || s.LacksHosts != "",
		Title:  fmt.Sprintf("%s cannot stop its program on %s", s.Service, Names(needed)),
		Detail: sentences("Too few other replicas are healthy for rollout.min_healthy. A rollout counts such a host as missing, and a drain waits"),
		Next:   bringBack + "; to ship without it, run " + excludeCommand,
	}}
}

// blockedDrain returns the problem of a drain that gets no turn, because other hosts use up the bound.
func blockedDrain(s *api.ServiceStatus) []Problem {
	if s.DrainWaitsFor == nil {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Title: fmt.Sprintf("The drain of %s on %s is waiting", s.Service, Names(s.AwaitingDrain)),
		Detail: sentences("Hosts that are down use up rollout.max_unavailable: " + Names(s.DrainWaitsFor)),
		Next:   "mend those, or take them out with " + excludeCommand,
	}}
}
