package fleet

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestElapsedTimeHasOutagesButNoWrongClocks(t *testing.T) {
	from := &api.Stamp{FleetMs: 1000, WallUnixMs: 50_000, ClockRun: 1}
	for name, c := range map[string]struct {
		to   *api.Stamp
		want int64
	}{
		"a leader whose clock is ahead":    {&api.Stamp{FleetMs: 3000, WallUnixMs: 9_000_000, ClockRun: 1}, 2000},
		"an outage of all controllers":     {&api.Stamp{FleetMs: 3000, WallUnixMs: 110_000, ClockRun: 2}, 60_000},
		"the same, with a clock behind":    {&api.Stamp{FleetMs: 3000, WallUnixMs: 10, ClockRun: 2}, 2000},
		"an ending that has no fleet time": {&api.Stamp{FleetMs: 1000, WallUnixMs: 55_000, ClockRun: 1}, 5000},
	} {
		if got := ElapsedMs(from, c.to); got != c.want {
			t.Errorf("%s: %d ms, want %d", name, got, c.want)
		}
	}
}
