package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

func TestANewLeaderWatchesACommitForAsLongAsTheAbandonedBuildLasted(t *testing.T) {
	r := newAbandonedRig(t, []float64{10, 100}, "leak", "unrelated")
	wave := state.OpenWave(r.Svc().Latest())
	wave.Opened = &api.Stamp{FleetMs: r.Stamp().FleetMs, WallUnixMs: wave.Opened.WallUnixMs}
	r.elect()
	r.land("unrelated")
	r.runUntil("a try", func() bool { return r.Svc().Running() != nil })
	if ending := r.ending(r.Svc().Running()); ending.Outcome != api.Outcome_OUTCOME_ROLLED_BACK {
		t.Errorf("a commit that carries the fault ended so: %v", ending)
	}
}
