package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAnEarlierBakeStandsUnlessTheLeaderKnowsOfAFailure(t *testing.T) {
	for _, failed := range []bool{false, true} {
		r := newRig(t, 40, &api.Policy{BakeMs: 20_000})
		v1, h := r.ship("v1"), r.hosts[3]
		r.runFor(time.Second)
		if failed {
			h.fail(v1.Release)
		}
		r.runFor(18 * time.Second)
		h.since, h.baked, h.failed = r.Time, true, "" // Its disk has forgotten any failure.
		ending := r.ending(v1)
		if bakedAgain := fleet.Millis(ending.Ended.FleetMs) >= h.since+20*time.Second; bakedAgain != failed || ending.HealthyCount != 40 {
			t.Errorf("failed: %t; rebooted at %v; %v", failed, h.since, ending)
		}
	}
}

// leave does what the runbook says for a machine that will not return.
func (r *rig) leave(h *host) {
	allow := &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_ALLOW_LEAVE}
	r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: allow}})
	r.Must(&api.Command{Kind: &api.Command_Leave{Leave: h.Node}})
	h.dead = true
}

func (r *rig) runUntilBaking(of *api.Rollout, wave int) {
	r.T.Helper()
	r.runUntil("a bake", func() bool { return len(of.Waves) == wave && state.OpenWave(of).Reached != nil })
}

func TestHostsThatLeaveTheFleetLeaveTheRollout(t *testing.T) {
	for _, c := range []struct{ hosts, wave, everyNth int }{{10, 1, 10}, {10, 2, 10}, {90, 1, 3}, {90, 2, 3}} {
		r := newRig(t, c.hosts, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000})
		v1 := r.ship("v1")
		r.runUntilBaking(v1, c.wave)
		others := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.started[v1.Id] })
		for group := range slices.Chunk(append(r.exposed(v1), others...), c.everyNth) {
			r.leave(group[0])
		}
		ending, left := r.ending(v1), c.hosts/c.everyNth
		if len(ending.Left) != left || int(ending.HealthyCount) != c.hosts-left || int(ending.AllCount) != c.hosts {
			t.Errorf("%+v: %v", c, ending)
		}
		if !slices.ContainsFunc(r.Audit(), func(a *api.AuditRecord) bool { return strings.Contains(a.What, "stopped counting") }) {
			t.Errorf("%+v: it is not on record", c)
		}
	}
}

func TestABuildThatDrivesItsHostsAwayGoesNoFurther(t *testing.T) {
	for _, hosts := range []int{10, 100} {
		r := newRig(t, hosts, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 30_000, DeadlineMs: 150_000})
		v1 := r.ship("v1")
		for v1.Ending == nil { // They go one by one.
			r.runFor(2 * time.Second)
			if i := slices.IndexFunc(r.hosts, func(h *host) bool { return h.started[v1.Id] && !h.dead }); i >= 0 {
				r.leave(r.hosts[i])
			}
		}
		if len(v1.Waves) != 1 || len(r.exposed(v1)) > hosts/10+1 {
			t.Errorf("it reached %d of %d hosts, in %d waves", len(r.exposed(v1)), hosts, len(v1.Waves))
		}
	}
}

func TestANewLeaderKeepsCountingALeaverThatItNeverHeard(t *testing.T) {
	r := newRig(t, 10, &api.Policy{BakeMs: 5000, DeadlineMs: 60_000})
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	r.hosts[3].fail(v1.Release)
	r.step()
	r.leave(r.hosts[3])
	r.elect()
	wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE)
}

func TestAWaveWhoseHostsWentDownLateInItsBakeIsNotFinished(t *testing.T) {
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 8000, DeadlineMs: 60_000})
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	r.runFor(3 * time.Second)
	for _, h := range r.exposed(v1) {
		h.mute = true // Its last report has yet to expire.
	}
	r.runFor(fleet.ReportLife)
	for _, h := range r.exposed(v1) {
		h.dead = true
	}
	if r.ending(v1); len(r.exposed(v1)) != 2 {
		t.Errorf("the build reached %d hosts", len(r.exposed(v1)))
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

func TestANewLeaderKnowsOfAFailureThatAnOldDiskHasForgotten(t *testing.T) {
	r := newRig(t, 80, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 10_000})
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	h := r.exposed(v1)[0]
	r.runUntilBaking(v1, 2)
	r.runFor(8 * time.Second)
	h.fail(v1.Release)
	r.runFor(time.Second)
	h.since, h.baked, h.failed = r.Time, true, ""
	r.elect()
	if ended := fleet.Millis(r.ending(v1).Ended.FleetMs); ended < h.since+10*time.Second {
		t.Errorf("it ended at %v, and the host has been healthy only since %v", ended, h.since)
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
