package result

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// ServedByAll takes the builds of a service's successes, in order. For each it returns when 99.5% of all hosts but the canaries had
// served it or a later one, or else Forever.
func (r *Record) ServedByAll(service string, builds []string) []time.Duration {
	byBuild := make([][]time.Duration, len(builds))
	for c, events := range r.probes {
		if c.service != service || r.nodes[c.host].CanaryOf != "" {
			continue
		}
		first := map[string]time.Duration{}
		for _, e := range slices.Backward(events) {
			first[e.Probe.Build] = e.At
		}
		reached := Forever
		for i, build := range slices.Backward(builds) {
			reached = min(reached, cmp.Or(first[build], Forever))
			byBuild[i] = append(byBuild[i], reached)
		}
	}
	served := slices.Repeat([]time.Duration{Forever}, len(builds))
	for i, times := range byBuild {
		if slices.Sort(times); len(times) > 0 {
			served[i] = times[scenario.Share(len(times), 99.5)-1]
		}
	}
	return served
}
