package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

// newAbandonedRig returns a fleet that has given up on the commit "leak", and serves "sound". The builds of the leaky commits fail
// each time that they have run for ten seconds, which is ten bakes.
func newAbandonedRig(t *testing.T, waves []float64, leaky ...string) *rig {
	r := newRig(t, 20, &api.Policy{WavesPercent: waves, BakeMs: 1000})
	r.afterStep = func() {
		for _, h := range r.hosts {
			leaks := slices.ContainsFunc(leaky, func(id string) bool { return statetest.BuildID(id) == h.serving.GetBuild() })
			if leaks && r.Time >= h.since+10*time.Second && !h.gaveUp(h.serving) {
				h.fail(h.serving)
			}
			if stable := r.Svc().Stable(); stable != nil && h.gaveUp(stable) && r.Time >= h.failedAt+2*time.Minute {
				h.failures = 2 // It tries again.
			}
		}
	}
	r.shipEach("sound", "leak")
	r.runUntil("all to fall back", func() bool { return r.leader.Status(r.Svc()).Health.FallenBack.Count == 20 })
	return r
}

func TestTheTrainIsHeldWhileMostHostsHaveGivenUpOnTheStableBuild(t *testing.T) {
	for _, waves := range [][]float64{{10, 100}, {100}} {
		r := newAbandonedRig(t, waves, "leak", "unrelated")
		r.land("unrelated")
		r.runUntil("a try", func() bool { return r.Svc().Running() != nil })
		try := r.Svc().Running()
		if ending := r.ending(try); ending.Outcome != api.Outcome_OUTCOME_ROLLED_BACK || len(r.exposed(try)) > 4 && len(waves) > 1 {
			t.Fatalf("a commit that carries the fault reached %d hosts, and ended so: %v", len(r.exposed(try)), ending)
		}
		r.runFor(20 * time.Minute)
		if r.Svc().Latest() != try || len(r.Culprits())+len(r.Svc().Bars) > 0 {
			t.Errorf("the latest rollout is %v, the culprits are %v, and the bars are %v", r.Svc().Latest(), r.Culprits(), r.Svc().Bars)
		}
		if status := r.leader.Status(r.Svc()); !status.NeedsFix || !strings.Contains(status.WaitingFor, "given up on the stable build") {
			t.Errorf("it is waiting for %s", status.WaitingFor)
		}

		merged := r.Time
		if r.shipEach("fix"); r.Time > merged+2*time.Minute {
			t.Errorf("the fix took %v", r.Time-merged)
		}
		merged = r.Time
		if r.shipEach("next"); r.Time > merged+20*time.Second {
			t.Errorf("the commit after the fix took %v", r.Time-merged)
		}
	}
}

func TestAnOperatorsShipIsNotWatchedForTheStableBuildsFault(t *testing.T) {
	r := newAbandonedRig(t, []float64{10, 100}, "leak")
	began := r.Time
	if ending := r.ending(r.ship("hotfix")); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || r.Time > began+20*time.Second {
		t.Errorf("after %v it ended so: %v", r.Time-began, ending)
	}
}

func TestACommitThatFailsSoonerThanTheAbandonedBuildIsStillBarred(t *testing.T) {
	r := newAbandonedRig(t, []float64{10, 100}, "leak")
	r.crashes = func(_ *host, build string) bool { return build == statetest.BuildID("crash") }
	r.land("crash")
	r.runUntil("a try", func() bool { return r.Svc().Running() != nil })
	if ending := r.ending(r.Svc().Running()); ending.Cause != api.Cause_CAUSE_VERDICT {
		t.Error(ending)
	}
}

// The fleet's clock does not count the idle time before a restarted controller leads again.
func TestANewLeaderWatchesACommitForAsLongAsTheAbandonedBuildLasted(t *testing.T) {
	r := newAbandonedRig(t, []float64{10, 100}, "leak", "unrelated")
	wave := track.OpenWave(r.Svc().Latest())
	wave.Opened = &api.Stamp{FleetMs: r.Stamp().FleetMs, WallUnixMs: wave.Opened.WallUnixMs}
	r.elect()
	r.land("unrelated")
	r.runUntil("a try", func() bool { return r.Svc().Running() != nil })
	if ending := r.ending(r.Svc().Running()); ending.Outcome != api.Outcome_OUTCOME_ROLLED_BACK {
		t.Errorf("a commit that carries the fault ended so: %v", ending)
	}
}
