package cli

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// describeOldPrograms returns what to add to a service's state about programs that were told to stop.
func describeOldPrograms(old *api.OldPrograms) (text string) {
	if hosts := old.GetPiledUp(); hosts.GetCount() > 0 {
		text += fmt.Sprintf("; up to %d old programs are draining on %s", old.MostDraining, count(hosts.Count, "host"))
	}
	if hosts := old.GetKilled(); hosts.GetCount() > 0 {
		text += fmt.Sprintf("; in the last day a program was killed after its drain on %s", count(hosts.Count, "host"))
	}
	if hosts := old.GetFailedToStop(); hosts.GetCount() > 0 {
		text += fmt.Sprintf("; in the last day a program failed as it stopped on %s", count(hosts.Count, "host"))
	}
	return text
}
