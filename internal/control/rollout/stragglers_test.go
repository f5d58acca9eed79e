package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestStragglersAreNamedAndOnlyARuleTakesThemOutOfTheCount(t *testing.T) {
	for _, policy := range []*api.Policy{twoWaves(), withBothRules(twoWaves())} {
		r, hasRule := settledRig(t, policy), policy.IgnoreSlow != nil
		r.hosts[7].slow = true
		r.lie = func(a *api.Aggregate) {
			fact := &api.Fact{Kind: api.Fact_KIND_HELD_UP_BY, Subject: api.Bottleneck_BOTTLENECK_DISK.String()}
			a.Facts = append(a.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(roaring.BitmapOf(8))})
		}
		v1 := r.ship("v1")
		if r.runFor(9 * time.Second); v1.HostCount != 60 || r.status().Stragglers != nil {
			t.Fatal("the host was ignored or named too soon")
		}
		r.runFor(3 * time.Second)
		named := r.status().Stragglers
		if len(named) != 1 || named[0].Hosts.Names[0] != "h8" || named[0].Bottleneck != api.Bottleneck_BOTTLENECK_DISK || named[0].Ignored != hasRule {
			t.Errorf("the status names %v", named)
		}
		if r.elect(); !hasRule {
			wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE)
		} else if ending := r.ending(v1); !slices.Equal(ending.Slow, []string{"h8"}) || !strings.Contains(ending.Reason, "98.3% of all 60") {
			t.Error(ending)
		}
	}
}

func TestSlowHostsAreIgnoredUpToTheLimit(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	r.hosts[0].slow, r.hosts[1].slow, r.hosts[2].slow = true, true, true
	v1 := r.ship("v1")
	if wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE); v1.HostCount != 58 {
		t.Errorf("it counted %d hosts", v1.HostCount)
	}
}

func TestSlowAndSilentHostsTogetherAreNeverMoreThanHalf(t *testing.T) {
	policy := withBothRules(&api.Policy{DeadlineMs: 60_000})
	policy.IgnoreSilent.Max = &api.Amount{Percent: 50}
	r := newRig(t, 6, policy)
	r.hosts[0].dead, r.hosts[1].dead, r.hosts[2].slow, r.hosts[3].slow = true, true, true, true
	v1 := r.ship("v1")
	if wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE); v1.HostCount != 3 {
		t.Errorf("it counted %d hosts", v1.HostCount)
	}
}

func TestAProgramThatIsSlowToGetReadyIsNoStraggler(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1, h := r.ship("v1"), r.hosts[0]
	h.stoppedAt = time.Hour // It starts the build, and never serves it.
	wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE)
}

func TestANewLeaderTakesASlowHostForAPossibleVictim(t *testing.T) {
	policy := withBothRules(twoWaves())
	policy.BakeMs = 12_000
	r := settledRig(t, policy)
	late := r.hosts[0]
	late.slow, r.kills = true, func(h *host, build string) bool { return h == late && is("v1")(h, build) }
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	r.runFor(time.Second)
	late.slow = false
	r.runUntil("the host's loss", func() bool { return late.dead })
	r.elect()
	r.wantNoSuccess(v1)
}

func TestAHostThatCanStartNothingStopsNoTrainUnderIgnoreSlow(t *testing.T) {
	for _, policy := range []*api.Policy{twoWaves(), withBothRules(twoWaves())} {
		r := settledRig(t, policy)
		r.hosts[7].slow = true
		r.lie = func(a *api.Aggregate) {
			broken := fleet.EncodeHosts(roaring.BitmapOf(8))
			refusals := &api.Fact{Kind: api.Fact_KIND_FAILURES, Subject: r.Svc().Running().GetId(), Count: 9}
			a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_BLOCKED}, Hosts: broken}, &api.FactSet{Fact: refusals, Hosts: broken})
		}
		r.land("c1")
		r.runFor(30 * time.Second)
		if shipped := r.Svc().CommitByID("c1").ShippedIn != ""; shipped != (policy.IgnoreSlow != nil) {
			t.Errorf("under {%v} the commit has shipped: %t; the train waits for %s", policy, shipped, r.waitingFor())
		}
	}
}
