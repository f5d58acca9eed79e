package rollout_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func threeWaves() *api.Policy {
	return &api.Policy{WavesPercent: []float64{5, 25, 100}, BakeMs: 5000, DeadlineMs: 180_000}
}

func wantCause(t *testing.T, e *api.Ending, cause api.Cause) {
	t.Helper()
	if e.Cause != cause || (cause == api.Cause_CAUSE_UNSPECIFIED) != (e.Outcome == api.Outcome_OUTCOME_SUCCEEDED) {
		t.Fatalf("the ending is %v, want the cause %v", e, cause)
	}
}

func wantSuccess(t *testing.T, e *api.Ending) {
	t.Helper()
	wantCause(t, e, api.Cause_CAUSE_UNSPECIFIED)
}

func TestProofsUnderTheFormerSecretCountUntilItIsRetired(t *testing.T) {
	r := newRig(t, 3, threeWaves())
	r.leader.SetSecrets([]byte("new"), secret)
	wantSuccess(t, r.ending(r.ship("v1")))
	r.leader.SetSecrets([]byte("new"), nil)
	wantCause(t, r.ending(r.ship("v2")), api.Cause_CAUSE_DEADLINE)
}

func TestWavesSpreadOverRegionsAndRacksAndBakeInFull(t *testing.T) {
	r := newRig(t, 120, threeWaves())
	v1 := r.ship("v1")
	r.runUntil("the first bake", func() bool { return track.OpenWave(v1).GetReached() != nil })
	racks := map[string]bool{}
	for _, h := range r.exposed(v1) {
		racks[h.Region+h.Rack] = true
	}
	if len(r.exposed(v1)) != 6 || len(racks) != 6 {
		t.Errorf("the first wave has %d hosts in the racks %v, want 6 in 6", len(r.exposed(v1)), racks)
	}
	wantSuccess(t, r.ending(v1))
	if took := v1.Ending.Ended.FleetMs - v1.Accepted.FleetMs; took < 15_000 {
		t.Errorf("three bakes of 5 s took %d ms", took)
	}
}

func TestABadBuildStopsInTheFirstWave(t *testing.T) {
	r := newRig(t, 120, threeWaves())
	wantSuccess(t, r.ending(r.ship("v1")))
	r.crashes = is("v2")
	v2 := r.ship("v2")
	wantCause(t, r.ending(v2), api.Cause_CAUSE_VERDICT)
	if len(r.exposed(v2)) != 6 || !strings.Contains(v2.Ending.Reason, "6 of the 6 hosts") {
		t.Errorf("%d hosts were exposed, and the reason is %q", len(r.exposed(v2)), v2.Ending.Reason)
	}
}

func TestOneFlakyHostInALargeWaveUndoesNothing(t *testing.T) {
	r := newRig(t, 600, threeWaves())
	var flaky *host
	r.crashes = func(h *host, _ string) bool {
		if flaky == nil {
			flaky = h
		}
		return h == flaky
	}
	ending := r.ending(r.ship("v1"))
	wantSuccess(t, ending)
	if len(ending.Missing) != 1 || ending.Missing[0].Name != flaky.Name {
		t.Errorf("missing are %v, want only %s", ending.Missing, flaky.Name)
	}
}

func TestStragglersHoldUpNoWaveAndAreNamed(t *testing.T) {
	r := newRig(t, 600, &api.Policy{WavesPercent: []float64{0.5, 100}, BakeMs: 1000})
	r.hosts[10].dead, r.hosts[20].slow = true, true
	v1 := r.ship("v1")
	r.runUntil("a wave", func() bool { return len(v1.Waves) > 0 })
	r.hosts[fleet.Hosts(r.Svc().WaveHosts).Maximum()-1].dead = true

	ending := r.ending(v1)
	wantSuccess(t, ending)
	var reasons []string
	for _, missing := range ending.Missing {
		reasons = append(reasons, missing.Reason)
	}
	slices.Sort(reasons)
	if !slices.Equal(reasons, []string{"silent", "silent", "still fetching the build"}) || r.Time > 15*time.Second {
		t.Errorf("after %v the missing are %v", r.Time, ending.Missing)
	}
}

func TestAStatusNamesOnlyAFewOfTheMissing(t *testing.T) {
	r := newRig(t, 5000, &api.Policy{WavesPercent: []float64{100}})
	for _, h := range r.hosts[:25] {
		h.dead = true
	}
	ending := r.ending(r.ship("v1"))
	wantSuccess(t, ending)
	if shown := r.leader.Status(r.Svc()).Rollout.Ending.Missing; len(shown) != 20 || len(ending.Missing) != 25 {
		t.Errorf("the status names %d and the ending %d", len(shown), len(ending.Missing))
	}
}

func TestOneHostTooManyRunsOutOfTimeAcrossFailovers(t *testing.T) {
	r := newRig(t, 400, threeWaves())
	r.hosts[1].dead, r.hosts[2].dead, r.hosts[3].dead = true, true, true
	v1 := r.ship("v1")
	for v1.Ending == nil && r.Time < time.Hour {
		r.runFor(20 * time.Second)
		r.elect()
		r.WallOffset -= 3 * time.Hour
	}
	wantCause(t, v1.Ending, api.Cause_CAUSE_DEADLINE)
	if took := v1.Ending.Ended.FleetMs - v1.Accepted.FleetMs; took > 180_000 ||
		!strings.Contains(v1.Ending.Reason, "397 of 398 required hosts") {
		t.Errorf("it took %d ms, and the reason is %q", took, v1.Ending.Reason)
	}
}

func TestALyingRelayCannotForgeASuccess(t *testing.T) {
	r := newRig(t, 10, &api.Policy{DeadlineMs: 30_000})
	r.hosts[9].slow = true
	r.lie = func(aggregate *api.Aggregate) {
		for _, set := range aggregate.Facts {
			if set.Fact.Kind != api.Fact_KIND_FAILED {
				set.Hosts = fleet.EncodeHosts(roaring.BitmapOf(1, 2, 3, 4, 5, 6, 7, 8, 9, 10))
			}
		}
	}
	wantCause(t, r.ending(r.ship("v1")), api.Cause_CAUSE_DEADLINE)
}

func TestAHostThatRestartsInTheLastBakeBakesAgain(t *testing.T) {
	r := newRig(t, 10, &api.Policy{BakeMs: 5000})
	v1 := r.ship("v1")
	r.runFor(5 * time.Second)
	r.hosts[3].since = r.Time
	if ended := fleet.Millis(r.ending(v1).Ended.FleetMs); ended < r.hosts[3].since+5*time.Second {
		t.Errorf("it succeeded at %v, with a host healthy only since %v", ended, r.hosts[3].since)
	}
}

func TestABuildThatKillsItsHostsGoesNoFurther(t *testing.T) {
	r := newRig(t, 120, threeWaves())
	r.kills = is("v1")
	r.relays = []string{"relay", "another relay"}
	v1 := r.ship("v1")
	wantCause(t, r.ending(v1), api.Cause_CAUSE_VERDICT)
	if len(r.exposed(v1)) != 6 {
		t.Errorf("it killed %d hosts", len(r.exposed(v1)))
	}
}

func TestLosingEveryHostForAWhileBlamesNoBuild(t *testing.T) {
	r := newRig(t, 120, threeWaves())
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	for _, dead := range []bool{true, false} {
		for _, h := range r.hosts {
			h.dead = dead
		}
		r.runFor(90 * time.Second)
	}
	wantSuccess(t, r.ending(v1))
}

func TestARollbackWaitsForThePermitsAndGrantsNoMore(t *testing.T) {
	for _, failover := range []bool{false, true} {
		r := newRig(t, 3, &api.Policy{BakeMs: 60_000})
		v1 := r.ship("v1")
		r.runFor(10 * time.Second)
		if !r.granted(v1.Release) {
			t.Fatal("no permit for the candidate")
		}
		lastGrant := r.Time
		if failover {
			r.elect()
		}
		r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
		r.runUntil("the rollback", func() bool {
			if r.Time > lastGrant && r.granted(v1.Release) {
				t.Fatal("a permit was granted after the order")
			}
			return v1.Ending != nil
		})
		if waited := fleet.Millis(v1.Ending.Ended.FleetMs) - lastGrant; waited <= fleet.PermitLife {
			t.Errorf("with failover %v, the rollback was committed %v after the last permit", failover, waited)
		}
	}
}

func TestAPauseHoldsTheWavesButNotTheClock(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Steer{
		Steer: &api.SteerRequest{Rollout: v1.Id, Action: api.SteerRequest_ACTION_PAUSE},
	}})
	wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE)
	if len(v1.Waves) != 1 || !strings.Contains(v1.Ending.Reason, "paused by ann") {
		t.Errorf("%d waves opened, and the reason is %q", len(v1.Waves), v1.Ending.Reason)
	}
}

func TestWithNothingDurableOnlyTheDeadlineIsDecided(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.cannotMakeDurable = true
	r.leader.StoreLost("store-a2")
	r.runFor(20 * time.Second)
	if _, _, err := r.leader.Order(r.Stamp(), statetest.Start("v1")); !errors.Is(err, leader.ErrStuck) || len(v1.Waves) != 1 {
		t.Fatalf("an order got %v, and %d waves are open", err, len(v1.Waves))
	}
	wantCause(t, r.ending(v1), api.Cause_CAUSE_UNCONFIRMED)
	r.step()
	if len(r.goal.Assignments) > 0 || !r.leader.MayShow(r.Svc()) {
		t.Errorf("the rollback is not shown: the goal is %v", r.goal)
	}
}

func TestAnOvertakenRolloutsEndingIsShownByItsDeadlineThoughNothingIsDurable(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 260_000, DeadlineMs: 300_000})
	r.Publish("v2")
	v1 := r.ship("v1")
	r.runFor(240 * time.Second)
	r.cannotMakeDurable = true
	r.order(statetest.Start("v2"))
	r.runFor(40 * time.Second)
	for range 100 {
		if r.runFor(100 * time.Millisecond); !r.leader.Inevitable(v1) {
			t.Fatalf("after %v the ending %v cannot be shown", r.Time, v1.Ending)
		}
	}
}

func TestReadinessFollowsTheStores(t *testing.T) {
	r := newRig(t, 3, nil)
	id := r.Register("v1")
	ready := func(store string, builds ...string) bool {
		r.leader.Inventory(store, &api.Inventory{Builds: builds})
		r.runFor(time.Second)
		return r.Svc().Build(id).Ready != nil
	}
	if ready("store-a", id) || ready("store-a2", id) || !ready("store-b", id) || ready("store-b") {
		t.Errorf("the build is %v", r.Svc().Build(id))
	}
}

func FuzzSummary(f *testing.F) {
	f.Add(fleet.EncodeHosts(roaring.BitmapOf(1, 2, 99)), fleet.EncodeHosts(roaring.BitmapOf(3, 1<<20)),
		int32(api.Fact_KIND_FAILED))
	f.Fuzz(func(t *testing.T, present, hosts []byte, kind int32) {
		r := newRig(t, 3, &api.Policy{BakeMs: 5000})
		v1 := r.ship("v1")
		r.runFor(time.Second)
		aggregate := &api.Aggregate{Service: service}
		for _, subject := range []string{v1.Id, v1.Release.Id, v1.Release.Build} {
			aggregate.Facts = append(aggregate.Facts,
				&api.FactSet{Fact: &api.Fact{Kind: api.Fact_Kind(kind), Subject: subject}, Hosts: hosts})
		}
		_ = r.leader.Summary("hostile", &api.Summary{PresentHosts: present, Aggregates: []*api.Aggregate{aggregate}})
		r.runFor(time.Second)
		if r.leader.Status(r.Svc()).Counts.Healthy > 3 {
			t.Error("there are more healthy hosts than hosts")
		}
	})
}

func TestAFastWallClockMakesNoRollbackInevitable(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.cannotMakeDurable, r.WallOffset = true, 2*time.Hour
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	r.runFor(time.Minute)
	wantCause(t, v1.Ending, api.Cause_CAUSE_UNCONFIRMED)
	if r.leader.MayShow(r.Svc()) {
		t.Fatal("it is shown, though a later leader with a true clock would let the rollout run")
	}
	r.runUntil("the ending shown", func() bool { return r.leader.MayShow(r.Svc()) })
}

func TestALeaderThatWasFrozenShowsNothingNotDurableUntilAMajorityBacksItAgain(t *testing.T) {
	r := newRig(t, 20, threeWaves())
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.cannotMakeDurable = true
	r.ending(v1)

	r.Time += time.Hour
	if effects := r.leader.Step(r.Stamp()); len(effects.Goals) > 0 || r.leader.MayShow(r.Svc()) || r.leader.Inevitable(v1) {
		t.Fatal("it is shown, though another leader may have ended the rollout otherwise meanwhile")
	} else {
		for _, p := range effects.Proposals {
			r.Apply(r.Index()+1, p.Command)
			r.leader.Resolved(p, true)
		}
	}
	for end := r.Time + time.Minute; r.Time < end; {
		if r.step(); !r.leader.MayShow(r.Svc()) {
			t.Fatalf("with a majority, it is not shown %v before the end", end-r.Time)
		}
	}
}

func TestAnEarlyBakeStartsAgainWhenItsHostsAreLost(t *testing.T) {
	for name, lose := range map[string]func(*rig, *host){
		"it dies":        func(_ *rig, h *host) { h.dead = true },
		"it is excluded": func(r *rig, h *host) { h.dead = true; r.Must(exclude(h)) },
		"it is away for the rest of the bake": func(r *rig, h *host) {
			for _, other := range r.hosts {
				other.slow = other != h // None can replace it.
			}
			h.dead = true
			r.runFor(20 * time.Second)
			for _, other := range r.hosts {
				other.slow, other.dead = false, false
			}
		},
	} {
		r := newRig(t, 200, &api.Policy{WavesPercent: []float64{0.5, 100}, BakeMs: 15_000})
		r.ending(r.ship("v1"))
		v2 := r.ship("v2")
		r.runFor(10 * time.Second)
		lose(r, r.exposed(v2)[0])
		since := r.Time
		if r.runUntil("the last wave", func() bool { return len(v2.Waves) == 2 }); r.Time-since < 15*time.Second {
			t.Errorf("%s: the last wave opened after only %v more", name, r.Time-since)
		}
	}
}
