package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The hosts of a rig are dealt over the regions a, b and c, in racks of ten.
func inRegionA(h *host) bool { return h.Region == "a" }
func inOneRack(h *host) bool { return h.Region == "a" && h.Rack == "r0" }

func twoWaves() *api.Policy {
	return &api.Policy{WavesPercent: []float64{20, 100}, BakeMs: 6000, DeadlineMs: 100_000}
}

func withBothRules(p *api.Policy) *api.Policy {
	p.IgnoreSilent = &api.IgnoreSilent{AfterMs: 10_000, Max: &api.Amount{Percent: 40}}
	p.IgnoreSlow = &api.IgnoreSlow{AfterMs: 10_000, Max: &api.Amount{Hosts: 2}}
	return p
}

// settledRig has a stable release, and a leader that has heard every host.
func settledRig(t *testing.T, policy *api.Policy) *rig {
	r := newRig(t, 60, policy)
	r.ending(r.ship("stable"))
	return r
}

func (r *rig) setDead(dead bool, which func(*host) bool) {
	for _, h := range r.hosts {
		if which(h) {
			h.dead = dead
		}
	}
}

func (r *rig) wantNoSuccess(of *api.Rollout) {
	r.T.Helper()
	if ending := r.ending(of); ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		r.T.Errorf("it succeeded: %s", ending.Reason)
	}
}

func TestAnOutageInAnyWaveCostsOneRolloutAndNeedsNoOrderUnderIgnoreSilent(t *testing.T) {
	for size, place := range map[int]func(*host) bool{20: inRegionA, 10: inOneRack} {
		for _, wave := range []int{1, 2} {
			for _, withTheLeader := range []bool{false, true} {
				r := settledRig(t, withBothRules(twoWaves()))
				r.land("c1")
				r.untilWave(1)
				first := r.Svc().Running()
				r.runUntilBaking(first, wave)
				if r.setDead(true, place); withTheLeader {
					r.elect()
				}
				if r.runFor(12 * time.Second); !first.Ending.GetLostHosts() || r.Svc().Barred(first.Release.Build) != nil {
					t.Fatalf("%d hosts were lost in wave %d, with the leader: %t; {%v}", size, wave, withTheLeader, first.Ending)
				}
				r.untilShipped("c1")
				if ending := r.Svc().Latest().Ending; len(r.Svc().Rollouts) != 3 || len(ending.Ignored) != size || !strings.Contains(ending.Reason, "% of all 60") {
					t.Errorf("%d hosts were lost in wave %d, with the leader: %t; %v", size, wave, withTheLeader, ending)
				}
			}
		}
	}
}

func TestTheTrainOutlastsARackThatIsLostAtAnyMoment(t *testing.T) {
	const normal, after = 30 * time.Second, 10 * time.Second
	for lostAt := time.Duration(0); lostAt < normal; lostAt += 700 * time.Millisecond {
		policy := withBothRules(twoWaves())
		policy.DeadlineMs = 2_700_000
		r := settledRig(t, policy)
		r.switchTakes = 5 * time.Second
		r.land("c1")
		r.runFor(lostAt)
		r.setDead(true, inOneRack)
		if r.runFor(after + normal + 10*time.Second); r.Svc().CommitByID("c1").Shipped == nil {
			t.Errorf("the rack was lost after %v, and the train waits for %s", lostAt, r.waitingFor())
		}
	}
}

func TestAHostThatDiedBeforeItsWaveIsNoVictim(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	r.unexposed(v1)[0].dead = true
	if ending := r.ending(v1); len(ending.Ignored) != 1 {
		t.Error(ending)
	}
}

func TestOnlyHostsThatMayHaveAskedForAPermitAreVictims(t *testing.T) {
	for _, c := range []struct{ asked, oldRelays, succeeds bool }{{false, false, true}, {true, false, false}, {false, true, false}} {
		r := settledRig(t, withBothRules(&api.Policy{BakeMs: 6000, DeadlineMs: 60_000}))
		r.oldRelays = c.oldRelays
		r.hosts[0].slow = true // It is gone, and its last report has yet to expire.
		v1 := r.ship("v1")
		if r.untilWave(1); c.asked {
			r.grantedIn("", v1.Release, r.hosts[0].Number)
		}
		r.runFor(5 * time.Second)
		r.hosts[0].dead = true
		if ending := r.ending(v1); (ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) != c.succeeds {
			t.Errorf("%+v: %v", c, ending)
		}
	}
}

func TestNoRuleCoversForABuildThatTakesHostsDown(t *testing.T) {
	everywhere := func(*host) bool { return true }
	for name, c := range map[string]struct {
		where func(*host) bool
		after time.Duration
		waves int
	}{
		"everywhere":              {everywhere, 0, 1},
		"in one region":           {inRegionA, time.Second, 1},
		"in one rack":             {inOneRack, time.Second, 1},
		"in one rack, but slowly": {inOneRack, 5 * time.Second, 1},
		"in one rack, after bake": {inOneRack, 7 * time.Second, 2},
	} {
		for _, electAfter := range []time.Duration{17 * time.Second, time.Minute} {
			r := settledRig(t, withBothRules(twoWaves()))
			r.kills = func(h *host, build string) bool { return is("c1")(h, build) && c.where(h) && r.Time >= h.since+c.after }
			r.land("c1")
			r.runFor(electAfter)
			r.elect()
			r.runFor(5 * time.Minute)
			if first := r.Svc().Rollouts[1]; r.Svc().CommitByID("c1").Shipped != nil && c.waves == 1 ||
				first.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED || len(first.Waves) != c.waves {
				t.Errorf("%s: after %d waves, %v; and in the end %v", name, len(first.Waves), first.Ending, r.Svc().Latest().Ending)
			}
		}
	}
}

func TestARackThatDiesAsItSwitchesStaysInTheCount(t *testing.T) {
	r := settledRig(t, withBothRules(&api.Policy{BakeMs: 6000}))
	r.switchTakes = 2 * time.Second
	r.land("killer")
	r.untilWave(1)
	killer := r.Svc().Running()
	r.runFor(time.Second)
	r.setDead(true, inOneRack)
	if r.untilShipped("killer"); !killer.Ending.LostHosts || killer.HostCount != 60 || len(r.Svc().Rollouts) != 3 {
		t.Errorf("%v, and %d rollouts in all", killer.Ending, len(r.Svc().Rollouts))
	}
}

func TestTwoRolloutsInARowThatLoseHostsStopTheTrain(t *testing.T) {
	policy := withBothRules(twoWaves())
	policy.DeadlineMs = 2_700_000
	r := settledRig(t, policy)
	killed := map[string]int{}
	r.kills = func(h *host, build string) bool {
		if !is(commits(1, 6)...)(nil, build) {
			return false
		}
		killed[h.serving.Rollout]++
		return killed[h.serving.Rollout] <= 2
	}
	for _, id := range commits(1, 6) {
		r.land(id)
		r.runFor(30 * time.Second)
	}
	if len(killed) != 2 || r.Svc().FrozenBecause == "" || r.Svc().CommitByID("c1").Shipped != nil {
		t.Errorf("there have been %d tries, and the last ended with {%v}", len(killed), r.Svc().Latest().Ending)
	}
}

func TestAHostOnWhichTheBuildFailedDoesNotLeaveWithItsRack(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	r.hosts[0].fail(v1.Release)
	r.runFor(2 * time.Second)
	r.setDead(true, inOneRack)
	r.elect()
	if r.wantNoSuccess(v1); v1.HostCount != 60 {
		t.Errorf("it counted %d hosts", v1.HostCount)
	}
}

func TestASilentRelayDoesNotCoverForAVictim(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	r.setDead(true, inRegionA)
	r.runFor(4 * time.Second)
	r.setDead(false, func(h *host) bool { return h != r.hosts[0] })
	r.wantNoSuccess(v1)
}

func TestHostsThatTrickleBackDoNotHoldUpTheLastWave(t *testing.T) {
	for name, policy := range map[string]*api.Policy{"by an order": twoWaves(), "by the rule": withBothRules(twoWaves())} {
		r := settledRig(t, policy)
		r.setDead(true, inRegionA)
		if r.runFor(11 * time.Second); policy.IgnoreSilent == nil {
			r.Must(exclusionOf("region", "a"))
		}
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 2)
		for i := 0; i < 15; i += 3 {
			r.runFor(2 * time.Second)
			r.hosts[i].dead = false
		}
		if v1.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			t.Fatalf("%s: the rollout waits for %s", name, r.waitingFor())
		}
		r.runFor(2 * time.Second)
		v2 := r.ship("v2")
		if r.ending(v2); v2.HostCount != 45 {
			t.Errorf("%s: the next rollout counted %d hosts", name, v2.HostCount)
		}
	}
}

func TestAHostThatIsBackInTheLastWaveCountsIfTheBuildHarmsIt(t *testing.T) {
	for name, set := range map[string]func(*host, bool){"silent": func(h *host, is bool) { h.dead = is }, "slow": func(h *host, is bool) { h.slow = is }} {
		for _, kills := range []bool{false, true} {
			policy := withBothRules(twoWaves())
			policy.BakeMs = 12_000
			r := settledRig(t, policy)
			late := r.hosts[0]
			set(late, true)
			harms := func(h *host, build string) bool { return h == late && is("v1")(h, build) }
			if kills {
				r.kills = harms
			} else {
				r.crashes = harms
			}
			v1 := r.ship("v1")
			r.runUntilBaking(v1, 2)
			r.runFor(time.Second)
			if set(late, false); r.ending(v1).Outcome == api.Outcome_OUTCOME_SUCCEEDED {
				t.Errorf("%s, killed: %t; %v", name, kills, v1.Ending)
			}
		}
	}
}

func TestARegionBeyondTheRulesLimitIsWaitedFor(t *testing.T) {
	policy := withBothRules(twoWaves())
	policy.IgnoreSilent.Max = &api.Amount{Hosts: 15}
	r := settledRig(t, policy)
	r.land("c1")
	r.untilWave(2)
	running := r.Svc().Running()
	r.runUntilBaking(running, 2)
	r.setDead(true, inRegionA)
	r.land("c2")
	if r.runFor(time.Minute); running.Ending != nil || running.HostCount != 60 {
		t.Fatal(running)
	}
	r.setDead(false, inRegionA)
	if ending := r.ending(running); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || slices.Contains(ending.Ignored, "h2") {
		t.Error(ending)
	}
}
