package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func named(names ...string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: names}}}
}

func pinOf(confirmed bool, names ...string) *api.Command {
	pin := &api.PinRequest{Service: service, Hosts: named(names...), Reason: "why", Confirmed: confirmed}
	return &api.Command{By: "ann", Service: service, Kind: &api.Command_Pin{Pin: pin}}
}

func (r *rig) wantRefusal(order *api.Command, text string) {
	r.T.Helper()
	order.At = r.Stamp()
	if err := r.Apply(r.Index()+1, order).Err; err == nil || !strings.Contains(err.Error(), text) {
		r.T.Errorf("want a refusal of %v with %q, and got %v", order, text, err)
	}
}

func TestABuildThatTakesDownWholeRacksIsTriedOnOneMoreAndThenWaitsForAPerson(t *testing.T) {
	for name, policy := range map[string]*api.Policy{"two waves": twoWaves(), "one wave": {BakeMs: 6000}} {
		r := settledRig(t, withBothRules(policy))
		r.land("killer")
		r.untilWave(1)
		first := r.Svc().Running()
		r.runUntilBaking(first, len(first.Policy.WavesPercent))
		r.setDead(true, inOneRack)
		r.wantNoSuccess(first)

		r.elect()
		r.runUntil("the next try", func() bool { return r.Svc().Running() != nil })
		second := r.Svc().Running()
		r.runUntilBaking(second, 1)
		otherRack := func(h *host) bool { return h.Region == "a" && h.Rack == "r1" }
		if exposed := r.exposed(second); len(exposed) > 12 || len(slices.DeleteFunc(exposed, func(h *host) bool { return !otherRack(h) })) != 10 {
			t.Fatalf("%s: the second try began with %d hosts, and not with the other rack", name, len(r.exposed(second)))
		}
		r.setDead(true, otherRack)
		r.wantNoSuccess(second)

		r.setDead(false, inRegionA) // A watchdog reboots them.
		r.land("later")
		if r.runFor(2 * time.Minute); r.Svc().Latest() != second || r.Svc().Barred(first.Release.Build) != nil || r.Svc().FrozenBecause == "" {
			t.Errorf("%s: after %d rollouts, the train waits for %s", name, len(r.Svc().Rollouts), r.waitingFor())
		}
	}
}

func TestARolloutByHandEndsSoonWhenItLosesARack(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	r.setDead(true, inOneRack)
	if r.runFor(12 * time.Second); !v1.Ending.GetLostHosts() {
		t.Fatal(v1.Ending)
	}
	again := r.ship("v1")
	if ending := r.ending(again); len(ending.Ignored) != 10 || again.FirstRackSize != 10 || r.Svc().Stages[0].HostLoss != nil {
		t.Error(again)
	}
}

func TestALargeFleetSparesAFewVictimsButNoRack(t *testing.T) {
	for lost, succeeds := range map[int]bool{2: true, 3: false} {
		r := newRig(t, 400, withBothRules(twoWaves()))
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 2)
		r.setDead(true, func(h *host) bool { return int(h.Number) <= lost })
		if ending := r.ending(v1); (ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) != succeeds || v1.HostCount != 400 {
			t.Errorf("%d of %d counted hosts were lost: %v", lost, v1.HostCount, ending)
		}
	}
}

func TestANewLeaderDoesNotTakeAVictimAndItsDeadNeighboursForAnOutage(t *testing.T) {
	r := settledRig(t, withBothRules(twoWaves()))
	r.setDead(true, func(h *host) bool { return inOneRack(h) && h.Name != "h1" })
	r.Must(exclusionOf("name", "h4", "h7", "h10", "h13", "h16", "h19", "h22", "h25", "h28"))
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	r.hosts[0].dead = true
	r.elect()
	r.wantNoSuccess(v1)
}

func TestANewLeaderKnowsWhichHostsWereSilentBeforeTheirSwitch(t *testing.T) {
	for _, returnsAndDies := range []bool{false, true} {
		r := settledRig(t, withBothRules(&api.Policy{BakeMs: 6000, DeadlineMs: 100_000}))
		r.hosts[0].dead = true
		r.runFor(time.Second)
		v1 := r.ship("v1")
		if r.untilWave(1); returnsAndDies {
			r.hosts[0].dead = false
			r.runUntil("its start", func() bool { return r.hosts[0].started[v1.Id] })
			r.step()
			r.hosts[0].dead = true
		}
		r.elect()
		if ending := r.ending(v1); (ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) == returnsAndDies {
			t.Errorf("it came back in between: %t; %v", returnsAndDies, ending)
		}
	}
}

func TestAPowerCutBarsNothingThoughTheRuleHidesItsWitnesses(t *testing.T) {
	policy := withBothRules(&api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 6000, DeadlineMs: 300_000})
	r := settledRig(t, policy)
	r.relays = []string{"relay", "another"}
	for _, h := range r.hosts { // The first wave is all in one region.
		h.slow = !inRegionA(h) && h.Number > 33
	}
	r.lie = func(a *api.Aggregate) {
		for _, set := range a.Facts {
			if hosts := fleet.Hosts(set.Hosts); set.Fact.Kind == api.Fact_KIND_HOLDS && len(r.Svc().Running().GetWaves()) == 0 {
				hosts.And(r.Regions()[0].Hosts)
				hosts.AddMany([]uint32{2, 3})
				set.Hosts = fleet.EncodeHosts(hosts)
			}
		}
	}
	r.switchTakes = 5 * time.Second
	v1 := r.ship("v1")
	r.untilWave(1)
	r.runFor(time.Second)
	r.setDead(true, inRegionA)
	steer := func(action api.SteerRequest_Action) {
		r.Must(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: v1.Id, Action: action}}})
	}
	steer(api.SteerRequest_ACTION_PAUSE) // So it does not make way before a verdict could come.
	if r.runFor(2 * time.Minute); v1.Ending != nil {
		t.Fatal(v1.Ending)
	}
	steer(api.SteerRequest_ACTION_RESUME)
	if ending := r.ending(v1); !ending.LostHosts || r.Svc().Barred(v1.Release.Build) != nil {
		t.Error(ending)
	}
}

func TestAllOrdersShareOneFloor(t *testing.T) {
	r := newRig(t, 8, nil)
	r.ending(r.ship("v1"))
	r.Must(exclusionOf("name", "h1", "h2"))
	r.Must(pinOf(false, "h3"))
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Name: "h4"}))

	r.wantRefusal(pinOf(false, "h5"), fleet.TakesMostHosts)
	r.wantRefusal(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Name: "h5"}), fleet.TakesMostHosts)
	r.wantRefusal(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Name: "h5"}), "--allow-stop")
	r.Must(pinOf(true, "h5"))
	r.runFor(10 * time.Second)
	if ending := r.ending(r.ship("v2")); ending.HealthyCount != 3 || ending.AllCount != 8 {
		t.Error(ending)
	}
}

func TestTheRulesGetOnlyTheRoomThatOrdersLeave(t *testing.T) {
	r := newRig(t, 8, &api.Policy{DeadlineMs: 60_000, IgnoreSilent: ignoring(4).IgnoreSilent})
	r.ending(r.ship("v1"))
	r.Must(exclusionOf("name", "h1", "h2", "h3"))
	r.hosts[3].dead, r.hosts[4].dead = true, true
	r.runFor(time.Minute)
	v2 := r.ship("v2")
	if r.wantNoSuccess(v2); v2.HostCount != 4 {
		t.Errorf("it counted %d hosts", v2.HostCount)
	}
}

func TestAStageThatShrinksBelowTheFloorWaitsForAConfirmation(t *testing.T) {
	r := newRig(t, 8, &api.Policy{BakeMs: 5000})
	r.Must(exclusionOf("name", "h1", "h2", "h3", "h4"))
	v1 := r.ship("v1")
	r.untilWave(1)
	r.changeNode("h5", api.ChangeNodeRequest_ACTION_RETIRE)
	if r.runFor(time.Minute); v1.Ending != nil || !strings.Contains(r.waitingFor(), "--yes") {
		t.Fatalf("it ended with {%v}, and waits for %s", v1.Ending, r.waitingFor())
	}
	r.Publish("v2")
	start := statetest.Start("v2")
	start.Service = service
	r.wantRefusal(start, "4 of its 7 hosts")
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Name: "h1", Confirmed: true}))
	if ending := r.ending(v1); ending.HealthyCount != 3 {
		t.Error(ending)
	}
}

func TestALoadBalancerKeepsSilentHostsThatAreOutOfTheCount(t *testing.T) {
	r := newRig(t, 6, &api.Policy{IgnoreSilent: ignoring(1).IgnoreSilent})
	r.applyChange(func(s *api.Service) { s.Run.Listen, s.Run.Front = ":8080", api.Run_FRONT_HTTP })
	r.ending(r.ship("v1"))
	r.Must(exclusionOf("name", "h1"))
	r.Must(pinOf(false, "h2"))
	r.setDead(true, func(*host) bool { return true })
	r.runFor(time.Minute)
	if all := r.leader.Endpoints(r.Svc()); len(all) != 1 || fleet.Count(all[0].Doubtful) != 6 {
		t.Errorf("the endpoints are %v", all)
	}
}

func exclusionBy(by string, action api.ChangeNodeRequest_Action, untilIncluded bool) *api.Command {
	change := &api.ChangeNodeRequest{Action: action, Name: "h1", Reason: by + "'s repair", UntilIncluded: untilIncluded}
	return &api.Command{By: by, Kind: &api.Command_ChangeNode{ChangeNode: change}}
}

func (r *rig) reboot(h *host) {
	h.dead = true
	r.runFor(10 * time.Second)
	h.dead = false
	r.runFor(5 * time.Second)
}

func TestASecondExclusionNeverShortensTheFirst(t *testing.T) {
	for _, second := range []string{"ann", "bob"} {
		r := newRig(t, 4, nil)
		r.ending(r.ship("v1"))
		r.Must(exclusionBy("ann", api.ChangeNodeRequest_ACTION_EXCLUDE, true))
		r.Must(exclusionBy(second, api.ChangeNodeRequest_ACTION_EXCLUDE, false))
		if r.reboot(r.hosts[0]); r.Host(1).ExcludedBecause != "ann's repair" || r.Host(1).ExclusionEnds != api.Node_EXCLUSION_ENDS_UNSPECIFIED {
			t.Errorf("after an order by %s, the host is %v", second, r.Host(1))
		}
		if r.Must(exclusionBy("ann", api.ChangeNodeRequest_ACTION_INCLUDE, false)); r.excludedNames() != nil {
			t.Errorf("after an order by %s, the host stays %v", second, r.Host(1))
		}
	}
}

func TestAHostThatTwoHaveExcludedStaysOutUntilBothAreDone(t *testing.T) {
	r := newRig(t, 4, nil)
	r.Must(exclusionBy("ann", api.ChangeNodeRequest_ACTION_EXCLUDE, true))
	r.Must(exclusionBy("bob", api.ChangeNodeRequest_ACTION_EXCLUDE, true))
	if r.Must(exclusionBy("bob", api.ChangeNodeRequest_ACTION_INCLUDE, false)); r.Host(1).ExcludedBecause != "ann's repair" {
		t.Fatal(r.Host(1))
	}
	again := exclusionBy("bob", api.ChangeNodeRequest_ACTION_INCLUDE, false)
	r.wantRefusal(again, "--all")
	again.GetChangeNode().All = true
	if r.Must(again); r.excludedNames() != nil {
		t.Error(r.Host(1))
	}
}

func TestAShortSilenceAfterAnExclusionIsNoAbsence(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		r := settledRig(t, twoWaves())
		if r.runFor(time.Minute); newLeader {
			r.hosts[0].dead = true // It has yet to reach this leader.
			r.elect()
			r.step()
		}
		r.Must(exclusionOf("name", "h1"))
		r.runFor(time.Second)
		r.hosts[0].dead = true // Its relay restarts.
		r.runFor(2 * time.Second)
		r.hosts[0].dead = false
		if r.runFor(time.Minute); r.excludedNames() == nil {
			t.Errorf("the exclusion has ended, with a new leader: %t", newLeader)
		}
	}
}

func TestADrainingHostShowsAServiceThatItHasLeftUntilItsProgramHasExited(t *testing.T) {
	r := newRig(t, 4, nil)
	r.ending(r.ship("v1"))
	r.applyChange(func(s *api.Service) { s.Hosts = named("h2", "h3", "h4") })
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Name: "h1"}))
	r.runFor(time.Second)
	if shown := r.leader.HostStatus(r.Host(1), r.Services()).Services; len(shown) != 1 || !shown[0].Stopping {
		t.Errorf("while it reports on the service, it shows %v", shown)
	}
	r.lie = func(a *api.Aggregate) {
		for _, set := range a.Facts {
			hosts := fleet.Hosts(set.Hosts)
			hosts.Remove(1)
			set.Hosts = fleet.EncodeHosts(hosts)
		}
	}
	if r.runFor(time.Second); len(r.leader.HostStatus(r.Host(1), r.Services()).Services) > 0 {
		t.Error("it still shows the service")
	}
}

func TestOtherHostsTakeOverFromAShareOfCanariesThatIsDrained(t *testing.T) {
	r := newRig(t, 9, &api.Policy{Canary: &api.Canaries{Share: &api.Amount{Hosts: 2}}})
	chosen := r.Svc().Canaries()
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Hosts: named(r.HostNames(chosen)...)}))
	if r.runFor(20 * time.Second); fleet.Count(r.Svc().Canaries()) != 2 || !r.Svc().Drained().Equals(chosen) {
		t.Errorf("%v are drained, and the canaries are %v", r.Svc().Drained(), r.Svc().Canaries())
	}
}

func TestASilentHostMayStillServeWhatHasBeenRolledBack(t *testing.T) {
	r := newRig(t, 4, &api.Policy{IgnoreSilent: ignoring(1).IgnoreSilent})
	r.ending(r.ship("v1"))
	r.hosts[0].dead = true
	r.runFor(time.Minute)
	v2 := r.ship("v2")
	r.ending(v2)
	r.hosts[1].dead = true
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Service: service, Reason: "bad"}}})
	if r.runFor(30 * time.Second); !slices.Equal(r.HostNames(r.leader.MayServeUnheard(r.Svc())), []string{"h2"}) {
		t.Errorf("only h2 may have the build, and not %v", r.leader.MayServeUnheard(r.Svc()))
	}
}

func TestASilentHostIsListedWithThePortOfItsOwnRelease(t *testing.T) {
	r := newRig(t, 6, nil)
	r.applyChange(func(s *api.Service) { s.Run.Listen, s.Run.Front = ":8080", api.Run_FRONT_HTTP })
	r.ending(r.ship("v1"))
	r.Must(pinOf(false, "h1"))
	r.applyChange(func(s *api.Service) { s.Run.Listen = ":9090" })
	r.ending(r.ship("v2"))
	r.setDead(true, func(*host) bool { return true })
	r.runFor(10 * time.Second)
	listed := map[string]int{}
	for _, group := range r.leader.Endpoints(r.Svc()) {
		listed[group.Run.Listen] += fleet.Count(group.Doubtful)
	}
	if listed[":8080"] != 1 || listed[":9090"] != 5 {
		t.Errorf("the ports have %v hosts", listed)
	}
}

func TestAPinDoesNotShareTheConfirmationOfADrain(t *testing.T) {
	r := newRig(t, 8, nil)
	r.ending(r.ship("v1"))
	r.Must(countOrder(&api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Hosts: named("h1", "h2", "h3", "h4", "h5"), AllowStop: true}))
	r.wantRefusal(pinOf(false, "h1"), fleet.TakesMostHosts)
}

func TestAConfirmationEndsWithItsOrder(t *testing.T) {
	for _, endsByItself := range []bool{false, true} {
		r := newRig(t, 8, &api.Policy{DeadlineMs: 60_000, IgnoreSilent: ignoring(4).IgnoreSilent})
		r.ending(r.ship("v1"))
		r.setDead(endsByItself, func(*host) bool { return true })
		r.runFor(20 * time.Second)
		order := exclusionOf("name", "h1", "h2", "h3", "h4", "h5", "h6")
		order.GetChangeNode().Confirmed = true
		r.Must(order)
		if r.runFor(10 * time.Second); !endsByItself {
			order = exclusionOf("name", "h1", "h2", "h3", "h4", "h5", "h6")
			order.GetChangeNode().Action = api.ChangeNodeRequest_ACTION_INCLUDE
			r.Must(order)
		}
		r.setDead(false, func(*host) bool { return true })
		r.runFor(time.Minute)
		r.Must(exclusionOf("name", "h1", "h2", "h3", "h4"))
		r.hosts[6].dead, r.hosts[7].dead = true, true
		r.runFor(time.Minute)
		r.wantNoSuccess(r.ship("v2"))
	}
}
