package diagnosis

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// memberProblems are about nodes that run and can be reached, but cannot play their part.
func (s *Survey) memberProblems() (problems []Problem) {
	if old := s.Leader.TooOld; len(old) > 0 {
		problems = append(problems, Problem{
			Kind: Node, Grave: true, Subject: "versions", Title: "The controllers refuse " + all(old),
			Detail: sentences("They say: " + fleet.TooOld), Next: "install this version's package there",
		})
	}

	var oldAgents uint32
	for version, hosts := range s.Leader.AgentVersions {
		if fleet.IsTooOld(version) {
			oldAgents += hosts
		}
	}
	if oldAgents > 0 {
		problems = append(problems, Problem{
			Kind: Node, Grave: true, Subject: "agents", Title: "The agent is too old on " + count(oldAgents, "host"),
			Detail: sentences("The relays say: "+fleet.TooOld, "Programs keep running there, but relays of this version let no rollout or rollback reach them"),
			Next:   "run `fleetwave upgrade`, or install this version's package there",
		})
	}

	for _, host := range slices.Sorted(maps.Keys(s.Leader.ClonedHosts)) {
		problems = append(problems, Problem{
			Kind: Node, Grave: true, Subject: host, Title: "Several agents run as the host " + host,
			Detail: sentences(fmt.Sprintf("They were seen in the last ten minutes, on %s", s.Leader.ClonedHosts[host]),
				"They share one identity, as when a machine is copied after it has enrolled, so only one of them is watched at a time"),
			Next: "on each copy, stop the agent, empty its identity folder, and enrol it under a name of its own",
		})
	}
	return problems
}
