package sim

import (
	"log/slog"
	"testing"
)

// The start_s of the first commit gives the service a start_timeout of twelve minutes. The second is sound, and starts at once.
func TestABuildThatNeverGetsReadyMakesNoSoundCommitLate(t *testing.T) {
	t.Parallel()
	r, _, err := Run(parse(t, `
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
  - {name: mail, size_mb: 1, build_s: 0.5, waves_percent: [50, 100], bake_s: 1, deadline_s: 2700, rollback_deadline_s: 600}
steps:
  - commits: {service: mail, content: {kind: fresh}, gaps_s: [1, 3], fixed_after: 1, bad: {1: {kind: never_ready, start_s: 660}}}
`), Resolution{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if took := *r.Steps[0].MergeToHealthy.Max; took > 30*60 {
		t.Errorf("the sound commit took %.0f s", took)
	}
}
