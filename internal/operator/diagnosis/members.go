package diagnosis

import (
	"fmt"
	"maps"
	"slices"
)

// memberProblems are about nodes that run and can be reached, but cannot play their part.
func (s *Survey) memberProblems() (problems []Problem) {
	if old := s.Leader.TooOld; len(old) > 0 {
		problems = append(problems, Problem{
			Kind: Node, Grave: true, Subject: "versions", Title: "The controllers refuse " + all(old),
			Detail: sentences("The upgrade of the fleet has been finished, and they run an earlier version"), Next: "install this version's package there",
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
