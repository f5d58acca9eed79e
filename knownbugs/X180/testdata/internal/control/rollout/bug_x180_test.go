package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An earlier outage has left the hosts with as many failures of the stable build as they can report. Now it is back: it ends the new
// program twice, and after the verdict the stable build does not start. With a count that can still rise, the name is taken back.
func TestBugX180AnOutageThatNoCountShowsLeavesASoundCommitNamed(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 20_000})
	r.land("base")
	r.untilShipped("base")
	stable, failures := r.Svc().StableIn(0).Rollout, uint32(fleet.MaxFailuresReported)
	r.lie = func(a *api.Aggregate) { r.keepsFailingEverywhere(a, stable, min(failures, fleet.MaxFailuresReported)) }
	r.land("sound")
	r.runUntil("the wave", func() bool { return r.Svc().Running() != nil && len(r.exposed(r.Svc().Running())) == len(r.hosts) })
	sound := r.Svc().Running()
	for range 2 {
		r.runFor(time.Second)
		for _, h := range r.hosts {
			h.fail(sound.Release)
		}
	}
	r.step()
	for _, h := range r.hosts {
		h.slow = true
	}
	r.ending(sound)
	for _, h := range r.hosts {
		h.serving = nil
	}
	r.runFor(3 * time.Second)
	failures += 3
	if r.runFor(5 * time.Minute); !r.inIncident() || r.Culprits() != nil {
		t.Errorf("nothing runs, but the incidents are %v, and %d commits are named", r.Svc().Incidents, len(r.Culprits()))
	}
}
