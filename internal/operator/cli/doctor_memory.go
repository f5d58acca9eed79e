package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// buildMemory says how the hosts that were asked hold their builds. Every way is safe, so none is a warning.
func (c *checkup) buildMemory(nodes []*api.Node, answers []*api.Containment) {
	saying := map[string][]string{}
	for i, n := range nodes {
		if way := hostsSentence(answers[i].GetBuildMemory()); way != "" {
			saying[way] = append(saying[way], n.Name)
		}
	}
	for _, way := range slices.Sorted(maps.Keys(saying)) {
		hosts := fmt.Sprintf("on %d of %s asked", len(saying[way]), count(len(nodes), "host"))
		if len(saying) > 1 {
			hosts += ", such as " + saying[way][0]
		}
		c.find(fine, "memory", "%s, %s", hosts, way)
	}
}
