package sim

import (
	"log/slog"
	"testing"
)

// A build, its canary run and two rollouts take 625 s. Authors need half an hour for a fix.
func TestSlowBuildsMakeNoSoundCommitLate(t *testing.T) {
	t.Parallel()
	r, _, err := Run(parse(t, `
fleet:
  regions:
    - {name: a, racks: 1, hosts_per_rack: 2}
    - {name: b, racks: 1, hosts_per_rack: 2}
  host_mbit: 5000
  rack_uplink_mbit: 40000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [a, a, b]
  stores: [a, b]
  store_mbit: 25000
  builders: 2
services:
  - {name: search, size_mb: 1, build_s: 300, start_s: 25, canary: {groups: 3, hosts_per_group: 2}, on_culprit: revert,
     waves_percent: [10, 100], bake_s: 40, deadline_s: 2700, rollback_deadline_s: 600}
steps:
  - commits:
      service: search
      count: 40
      mean_gap_s: 58
      content: {kind: relink}
      fixed_after: 31
      bad: {2: {kind: crash_on_start}, 6: {kind: build_fails}, 8: {kind: unhealthy_after, s: 20}, 19: {kind: build_fails},
            21: {kind: crash_on_start}, 29: {kind: unhealthy_after, s: 20}}
`), Resolution{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if late := r.Steps[0].Late; len(late) > 0 {
		t.Errorf("the sound commits %v took up to %.0f s", late, *r.Steps[0].MergeToHealthy.Max)
	}
}
