package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (r *rig) runUntilBaking(of *api.Rollout, wave int) {
	r.T.Helper()
	r.runUntil("a bake", func() bool { return len(of.Waves) == wave && track.OpenWave(of).Reached != nil })
}

// rebootAfterBake has a host come back at once with a saved bake, and with a disk that knows of no failure.
func (r *rig) rebootAfterBake(h *host) { h.since, h.baked, h.failed = r.Time, true, "" }

// bakesAgain reports whether a rollout succeeds only once a host that has just rebooted has served another bake.
func (r *rig) bakesAgain(of *api.Rollout) bool {
	r.T.Helper()
	again := r.Time + fleet.Millis(of.Policy.BakeMs)
	ending := r.ending(of)
	if int(ending.HealthyCount) != len(r.hosts) {
		r.T.Fatal(ending)
	}
	return fleet.Millis(ending.Ended.FleetMs) >= again
}

func TestAnEarlierBakeStandsUnlessTheBuildHasFailedThere(t *testing.T) {
	for _, failed := range []bool{false, true} {
		for _, newLeader := range []bool{false, true} {
			r := newRig(t, 80, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 10_000})
			v1 := r.ship("v1")
			r.runUntilBaking(v1, 1)
			h := r.exposed(v1)[0]
			r.runUntilBaking(v1, 2)
			if r.runFor(7 * time.Second); failed {
				h.fail(v1.Release)
			}
			r.runFor(time.Second)
			if r.rebootAfterBake(h); newLeader {
				r.elect()
			}
			if again := r.bakesAgain(v1); again != failed {
				t.Errorf("failed: %t; new leader: %t; baked again: %t", failed, newLeader, again)
			}
		}
	}
}

func TestAWaveWithMoreRebootsThanChanceExplainsBakesAgain(t *testing.T) {
	for rebooted, want := range map[int]bool{1: false, 2: true, 3: true, 4: true, 6: true} {
		r := newRig(t, 60, &api.Policy{WavesPercent: []float64{10, 50, 100}, BakeMs: 10_000})
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		first := r.exposed(v1)
		r.runUntilBaking(v1, 3)
		r.runFor(8 * time.Second)
		for _, h := range first[:rebooted] {
			r.rebootAfterBake(h)
		}
		if r.elect(); r.bakesAgain(v1) != want {
			t.Errorf("%d of the first wave's %d hosts rebooted, and a second bake is wanted: %t", rebooted, len(first), want)
		}
	}
}

func TestOnlyTheLateHostIsAskedUntilItHasBaked(t *testing.T) {
	r := newRig(t, 40, &api.Policy{BakeMs: 20_000})
	v1 := r.ship("v1")
	r.runFor(15 * time.Second)
	r.hosts[3].since = r.Time
	ended := fleet.Millis(r.ending(v1).Ended.FleetMs)
	if baked := r.hosts[3].since + 20*time.Second; len(r.askedAllAt) != 2 || r.askedAllAt[1] < baked || ended > baked+time.Second {
		t.Errorf("the host had baked at %v, all were asked at %v, and the rollout ended at %v", baked, r.askedAllAt, ended)
	}
}

func TestTheNextCommitIsChosenNearTheEndOfALateBake(t *testing.T) {
	r := newRig(t, 10, &api.Policy{BakeMs: 20_000})
	r.mergeAndBuild("c1")
	r.runFor(2 * time.Second)
	first := r.Svc().Running()
	r.mergeAndBuild("c2")
	r.hosts[3].dead = true
	r.runFor(12 * time.Second)
	r.hosts[3].dead, r.hosts[3].since = false, r.Time
	r.runUntil("a prefetch", func() bool { return r.Svc().Next != nil })
	chosenAt := r.Time
	if ahead := fleet.Millis(r.ending(first).Ended.FleetMs) - chosenAt; ahead > 5*time.Second {
		t.Errorf("it was chosen %v before the end", ahead)
	}
}
