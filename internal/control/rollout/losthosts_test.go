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

// The hosts of a rig are dealt over the regions a, b and c, in racks of ten.
func inRegionA(h *host) bool { return h.Region == "a" }
func inOneRack(h *host) bool { return h.Region == "a" && h.Rack == "r0" }

func twoWaves() *api.Policy {
	return &api.Policy{WavesPercent: []float64{20, 100}, BakeMs: 6000, DeadlineMs: 100_000}
}

func withBothRules(p *api.Policy) *api.Policy {
	p.IgnoreSilent, p.IgnoreSlowAfterMs = &api.IgnoreSilent{AfterMs: 10_000, Max: &api.Amount{Percent: 40}}, 10_000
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

func countOrder(action api.ChangeNodeRequest_Action, untilBack bool, terms ...string) *api.Command {
	hosts, _ := fleet.ParseSelector(terms...)
	change := &api.ChangeNodeRequest{Action: action, Hosts: hosts, UntilBack: untilBack, Reason: "an outage"}
	return &api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: change}}
}

const toExclude, toInclude = api.ChangeNodeRequest_ACTION_EXCLUDE, api.ChangeNodeRequest_ACTION_INCLUDE

func TestAnOutageInAWaveNeedsNoOrderUnderIgnoreSilent(t *testing.T) {
	for size, place := range map[int]func(*host) bool{20: inRegionA, 10: inOneRack} {
		for _, wave := range []int{1, 2} {
			r := settledRig(t, withBothRules(twoWaves()))
			v1 := r.ship("v1")
			r.runUntilBaking(v1, wave)
			r.setDead(true, place)
			if wave == 1 {
				r.elect() // The leader may be lost with its region.
			}
			if ending := r.ending(v1); len(ending.Ignored) != size || ending.AllCount != 60 {
				t.Errorf("%d hosts were lost in wave %d: %v", size, wave, ending)
			}
		}
	}
}

func TestARegionThatIsLostWithItsRelayIsAnOutage(t *testing.T) {
	for _, relayIsLost := range []bool{true, false} {
		r := newRig(t, 12, withBothRules(&api.Policy{BakeMs: 6000, DeadlineMs: 60_000}))
		r.Enrol(api.Role_ROLE_RELAY, &api.Node{Name: "relay-a", Region: "a"})
		r.relays = []string{"relay", "relay-a"}
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		if r.setDead(true, inRegionA); relayIsLost {
			r.relays = r.relays[:1]
			r.leader.RelayLost("relay-a")
		}
		if ending := r.ending(v1); (ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) != relayIsLost {
			t.Errorf("the relay is lost: %t; %v", relayIsLost, ending)
		}
	}
}

func TestAHostThatDiedBeforeItsWaveIsNoVictim(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return !h.started[v1.Id] })].dead = true
	if ending := r.ending(v1); len(ending.Ignored) != 1 {
		t.Error(ending)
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
		"in one rack, but slowly": {inOneRack, 7 * time.Second, 2},
	} {
		r := settledRig(t, withBothRules(twoWaves()))
		r.kills = func(h *host, build string) bool { return is("v1")(h, build) && c.where(h) && r.Time >= h.since+c.after }
		v1 := r.ship("v1")
		r.runFor(30 * time.Second)
		r.elect()
		if ending := r.ending(v1); ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED || len(v1.Waves) != c.waves {
			t.Errorf("%s: after %d waves, %v", name, len(v1.Waves), ending)
		}
	}
}

func TestTheStatusNamesALostPlaceAndOneOrderEndsTheWait(t *testing.T) {
	for want, place := range map[string]func(*host) bool{"region=a": inRegionA, "region=a rack=r0": inOneRack} {
		r := settledRig(t, twoWaves())
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		r.setDead(true, place)
		r.runFor(40 * time.Second)
		places := r.leader.Status(r.Svc()).DarkPlaces
		if len(places) != 1 || places[0].Selector != want || v1.HostCount != 60 || v1.Ending != nil {
			t.Fatalf("want a wait for %s, and got %v for %v", want, places, v1)
		}
		r.Must(countOrder(toExclude, true, strings.Fields(want)...))
		if ending := r.ending(v1); len(ending.Excluded) != int(places[0].Hosts) || !strings.Contains(ending.Reason, "% of all 60") {
			t.Fatal(ending)
		}

		r.elect()
		r.hosts[0].slow = true
		r.setDead(false, place)
		r.runFor(3 * time.Second)
		if !r.Excluded().Equals(roaring.BitmapOf(r.hosts[0].Number)) {
			t.Errorf("only the host that lacks the build should still be excluded, and not %v", r.Excluded())
		}
	}
}

func TestIncludeAppliesToTheRunningRollout(t *testing.T) {
	r := settledRig(t, twoWaves())
	r.setDead(true, inOneRack)
	r.Must(countOrder(toExclude, false, "region=a"))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	r.Must(countOrder(toInclude, false, "region=a", "rack!=r1"))
	if r.runFor(20 * time.Second); v1.HostCount != 50 || v1.Ending != nil {
		t.Error(v1)
	}
}

func TestAHostUnderRepairDoesNotReturnWithItsRack(t *testing.T) {
	r := settledRig(t, twoWaves())
	r.Must(countOrder(toExclude, false, "h1"))
	r.Must(countOrder(toExclude, true, "region=a"))
	if r.runFor(3 * time.Second); !r.Excluded().Equals(roaring.BitmapOf(1)) {
		t.Errorf("%v are excluded", r.Excluded())
	}
}

func TestAMistakenSelectorChangesNothing(t *testing.T) {
	r := newRig(t, 6, nil)
	for want, order := range map[string]*api.Command{
		"no host has region=z":     countOrder(toExclude, false, "region=z"),
		"matches every host":       countOrder(toExclude, false, "region!=z"),
		"no node is called h99":    countOrder(toExclude, false, "h1", "h99"),
		"only hosts are counted":   countOrder(toExclude, false, "h1", "store-a"),
		"up to 1000 names":         countOrder(toExclude, false, slices.Repeat([]string{"h1"}, 1001)...),
		"at least one label":       countOrder(toExclude, false),
		"only exclude takes":       countOrder(toInclude, true, "h1"),
		"only exclude and include": countOrder(api.ChangeNodeRequest_ACTION_RETIRE, false, "region=a"),
	} {
		if err := r.Apply(r.Index()+1, order).Err; err == nil || !strings.Contains(err.Error(), want) || !r.Excluded().IsEmpty() {
			t.Errorf("want %q, and got %v, with %v excluded", want, err, r.Excluded())
		}
	}
}

func TestHostsThatTrickleBackDoNotHoldUpTheLastWave(t *testing.T) {
	for name, policy := range map[string]*api.Policy{"by an order": twoWaves(), "by the rule": withBothRules(twoWaves())} {
		r := settledRig(t, policy)
		r.setDead(true, inRegionA)
		if r.runFor(11 * time.Second); policy.IgnoreSilent == nil {
			r.Must(countOrder(toExclude, true, "region=a"))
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
		v2 := r.ship("v2")
		if r.ending(v2); v2.HostCount != 45 {
			t.Errorf("%s: the next rollout counted %d hosts", name, v2.HostCount)
		}
	}
}

func TestAHostThatIsBackInTheLastWaveCountsIfTheBuildFailsThere(t *testing.T) {
	for name, set := range map[string]func(*host, bool){"silent": func(h *host, is bool) { h.dead = is }, "slow": func(h *host, is bool) { h.slow = is }} {
		r := settledRig(t, withBothRules(twoWaves()))
		late := r.hosts[0]
		set(late, true)
		r.crashes = func(h *host, build string) bool { return h == late && is("v1")(h, build) }
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 2)
		if set(late, false); r.ending(v1).Outcome == api.Outcome_OUTCOME_SUCCEEDED {
			t.Errorf("%s: %v", name, v1.Ending)
		}
	}
}

func TestStragglersAreNamedAndOnlyARuleTakesThemOutOfTheCount(t *testing.T) {
	for _, policy := range []*api.Policy{twoWaves(), withBothRules(twoWaves())} {
		r, hasRule := settledRig(t, policy), policy.IgnoreSlowAfterMs > 0
		r.hosts[7].slow = true
		r.lie = func(a *api.Aggregate) {
			fact := &api.Fact{Kind: api.Fact_KIND_HELD_UP_BY, Subject: api.Bottleneck_BOTTLENECK_DISK.String()}
			a.Facts = append(a.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(roaring.BitmapOf(8))})
		}
		v1 := r.ship("v1")
		if r.runFor(9 * time.Second); v1.HostCount != 60 {
			t.Fatal("the host was ignored too soon")
		}
		r.runFor(3 * time.Second)
		named := r.leader.Status(r.Svc()).Stragglers
		if len(named) != 1 || named[0].Hosts.Names[0] != "h8" || named[0].Bottleneck != api.Bottleneck_BOTTLENECK_DISK || named[0].Ignored != hasRule {
			t.Errorf("the status names %v", named)
		}
		if ending := r.ending(v1); !hasRule {
			wantCause(t, ending, api.Cause_CAUSE_DEADLINE)
		} else if !slices.Equal(ending.Slow, []string{"h8"}) || !strings.Contains(ending.Reason, "98.3% of all 60") {
			t.Error(ending)
		}
	}
}

func TestSlowAndSilentHostsShareOneLimit(t *testing.T) {
	policy := withBothRules(twoWaves())
	policy.IgnoreSilent.Max = &api.Amount{Hosts: 2}
	r := settledRig(t, policy)
	r.hosts[0].dead, r.hosts[1].slow, r.hosts[2].slow = true, true, true
	v1 := r.ship("v1")
	if wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE); v1.HostCount != 58 {
		t.Errorf("it counted %d hosts", v1.HostCount)
	}
}

func TestAProgramThatIsSlowToGetReadyIsNoStraggler(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1, h := r.ship("v1"), r.hosts[0]
	h.stoppedAt = time.Hour // It starts the build, and never serves it.
	wantCause(t, r.ending(v1), api.Cause_CAUSE_DEADLINE)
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
		r.mergeAndBuild("c1")
		r.runFor(30 * time.Second)
		if shipped := r.Svc().CommitByID("c1").ShippedIn != ""; shipped != (policy.IgnoreSlowAfterMs > 0) {
			t.Errorf("under {%v} the commit has shipped: %t; the train waits for %s", policy, shipped, r.waitingFor())
		}
	}
}
