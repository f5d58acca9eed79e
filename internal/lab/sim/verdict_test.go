package sim

import (
	"strings"
	"testing"
)

// With the longest deadline, a program has the default minute to become ready. A verdict takes several such minutes.
func TestABuildThatNeverGetsReadyHasAVerdictWithTheDefaultTimeout(t *testing.T) {
	const text = `
fleet:
  regions:
    - {name: a, racks: 1, hosts_per_rack: 1}
    - {name: b, racks: 1, hosts_per_rack: 1}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [a, a, b]
  stores: [a, b]
  store_mbit: 200
  disk_mb_s: 1000
services:
  - {name: search, size_mb: 1, start_s: 5, bake_s: 1, deadline_s: 2700, rollback_deadline_s: 600, SHAPE}
steps:
  - ship: {service: search, content: {kind: fresh}, behaviour: {kind: never_ready}, expect: rolled_back}
`
	for name, shape := range map[string]string{
		"both hosts at once": "waves_percent: [100]",
		"one after another":  "waves_percent: [50, 100]",
		"the only host":      "waves_percent: [100], regions: [a]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := play(t, parse(t, strings.Replace(text, "SHAPE", shape, 1)), Resolution{})
			if reason := r.Steps[0].Reason; !strings.HasPrefix(reason, "the build ") {
				t.Errorf("there was no verdict: %s", reason)
			}
		})
	}
}
