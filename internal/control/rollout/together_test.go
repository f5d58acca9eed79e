package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A canary that has served a round's control starts the stable release before any other. One whose suspect never got ready serves it still.
func TestARoundOpensOnlyWhenBothSidesCanStart(t *testing.T) {
	const startTakes = 25 * time.Second
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("bad")
	control, backAt, waited := map[*host]*api.Release{}, map[*host]time.Duration{}, false
	r.afterStep = func() {
		for _, h := range r.hosts {
			runs := r.Svc().CurrentCanaryRuns()
			isServed := func(run *api.CanaryRun) bool { return run.Control && run.Id == h.serving.GetRollout() }
			if slices.ContainsFunc(runs, isServed) && (r.Time >= backAt[h] || control[h].Id == h.serving.Id) {
				control[h], backAt[h] = h.serving, r.Time+startTakes
			} else if r.Time < backAt[h] {
				h.serving, waited = control[h], waited || len(runs) == 2
				if len(runs) == 2 && runs[0].Opened != nil {
					t.Fatalf("round %d has opened %v before %s can start its side", runs[0].Round, backAt[h]-r.Time, h.Name)
				}
			}
		}
	}
	r.land("bad")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
	if !waited {
		t.Error("no round followed another at once")
	}
}

func TestARoundDoesNotWaitForEverForACanaryToReturn(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.crashes = is("bad")
	r.afterStep = func() {
		if h := r.hosts[0]; h.serving.GetId() == r.Svc().Stable().Id {
			h.serving = nil
		}
	}
	r.land("bad")
	r.runUntil("a culprit", func() bool { return r.Culprits() != nil })
}
