package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestADrainTakesItsTurnAndEndsByItself(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	hosts := selector("shard=0")
	r.change(&api.ChangeNodeRequest{Hosts: hosts, Action: api.ChangeNodeRequest_ACTION_DRAIN, ForMs: time.Minute.Milliseconds()})
	r.runUntil("the first stop", func() bool { return r.fewest < 3 })
	r.expectFewest(2)
	r.elect()
	r.runFor(30 * time.Second)
	if s := r.leader.Status(r.Svc()); s.Drained.GetCount() != 2 || s.AwaitingDrain.GetCount() != 1 || s.NeededReplicas.GetCount() != 1 || s.Health.Hosts != 4 {
		t.Errorf("drained %v, waiting %v, needed %v, counted %d", s.Drained, s.AwaitingDrain, s.NeededReplicas, s.Health.Hosts)
	}
	if r.runFor(40 * time.Second); len(up(r.hosts)) != 6 || !r.OrderedToDrain().IsEmpty() {
		t.Errorf("%d hosts are up after the drain", len(up(r.hosts)))
	}
	r.expectFewest(1)
}

func TestHostsThatHaveHadNoReleaseDoNotHoldUpADrain(t *testing.T) {
	r := &shardRig{rig: newRig(t, 6, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 60_000, MaxUnavailable: &api.Amount{Hosts: 1}})}
	r.ship("first")
	r.runFor(10 * time.Second)
	h := up(r.hosts)[0]
	r.about(h.Name, api.ChangeNodeRequest_ACTION_DRAIN)
	if r.runFor(10 * time.Second); h.serving != nil {
		t.Error("it still serves")
	}
}

func TestASuccessNamesTheDrainedHosts(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{WavesPercent: []float64{30, 100}, BakeMs: 20_000})
	r.about("h4", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runFor(5 * time.Second)
	next := r.ship("next")
	r.about("h2", api.ChangeNodeRequest_ACTION_DRAIN)
	if e := r.mustSucceed(next); !slices.Equal(e.Excluded, []string{"h2", "h4"}) || e.HealthyCount != 4 || e.AllCount != 6 {
		t.Error(e)
	}
	r.about("h2,h4", api.ChangeNodeRequest_ACTION_UNDRAIN)
	r.runUntil("their return", func() bool { return r.serving(next.Release) == 6 })
	r.expectFewest(1)
}

func TestWithoutBoundsOneHostDrainsAtATimeWhateverElseIsDown(t *testing.T) {
	r := &shardRig{rig: newRig(t, 8, &api.Policy{})}
	r.ending(r.ship("stable"))
	r.hosts[7].serving, r.hosts[7].slow = nil, true
	for _, h := range r.hosts[:3] {
		h.slow = true
	}
	r.about("h1,h2,h3", api.ChangeNodeRequest_ACTION_DRAIN)
	for turns := 1; turns <= 3; turns++ {
		r.elect()
		if r.runFor(time.Minute); fleet.Count(r.Svc().Drained()) != turns {
			t.Fatalf("%v have had their turns, and only %d should have", r.Svc().Drained(), turns)
		}
		for _, number := range r.Svc().Drained().ToArray() {
			r.hosts[number-1].slow = false
		}
	}
}

func TestADrainSaysWhichHostsUseUpItsBound(t *testing.T) {
	r := &shardRig{rig: newRig(t, 6, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})}
	r.ending(r.ship("stable"))
	r.runFor(time.Minute)
	r.hosts[5].serving, r.hosts[5].slow = nil, true
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	if r.runFor(time.Minute); r.hosts[0].serving == nil || !slices.Equal(r.leader.Status(r.Svc()).DrainWaitsFor.GetNames(), []string{"h6"}) {
		t.Fatal(r.leader.Status(r.Svc()))
	}
	r.about("h6", api.ChangeNodeRequest_ACTION_EXCLUDE)
	r.runUntil("the drain", func() bool { return r.hosts[0].serving == nil })
}

func TestMostOfAServiceIsDrainedOnlyOnPurpose(t *testing.T) {
	r := &shardRig{rig: newRig(t, 4, &api.Policy{})}
	r.ending(r.ship("stable"))
	r.about("h1,h2", api.ChangeNodeRequest_ACTION_DRAIN)
	request := &api.ChangeNodeRequest{Hosts: selector("h3,h4"), Action: api.ChangeNodeRequest_ACTION_DRAIN, Reason: "repairs"}
	err := r.Apply(r.Index()+1, &api.Command{By: "ann", At: r.Stamp(), Kind: &api.Command_ChangeNode{ChangeNode: request}}).Err
	if err == nil || !strings.Contains(err.Error(), "--allow-stop") {
		t.Fatalf("the answer is %v", err)
	}
	request.AllowStop = true
	r.change(request)
	r.runUntil("the drain", func() bool { return len(up(r.hosts)) == 0 })
	r.Merge("c1")
	r.Built("c1")
	if r.runFor(time.Minute); len(r.Svc().Rollouts) != 1 || !strings.Contains(r.waitingFor(), "undrain") {
		t.Fatalf("it waits for %q", r.waitingFor())
	}
	r.about("h1", api.ChangeNodeRequest_ACTION_UNDRAIN)
	r.runUntil("the commit shipping", func() bool { return r.Svc().ShippedSeq == 1 })
}

func TestASecondOrderShortensNoDrain(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.change(&api.ChangeNodeRequest{Hosts: selector("h1,h4"), Action: api.ChangeNodeRequest_ACTION_DRAIN, ForMs: 20_000})
	if r.runFor(time.Minute); r.hosts[0].serving != nil || r.hosts[3].serving == nil {
		t.Errorf("%v are drained", r.Svc().Drained())
	}
}

func TestASilentHostIsNotCalledDrainedUntilItHasStopped(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{})
	r.hosts[0].dead = true
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runFor(time.Minute)
	if s := r.leader.Status(r.Svc()); s.Drained != nil || s.AwaitingDrain.GetCount() != 1 || s.Health.Hosts != 5 {
		t.Errorf("drained %v, draining %v, counted %d", s.Drained, s.AwaitingDrain, s.Health.Hosts)
	}
	r.hosts[0].dead = false
	r.runUntil("its stop", func() bool { return r.leader.Status(r.Svc()).Drained != nil })
	if r.hosts[0].serving != nil {
		t.Error("it still serves")
	}
}

func TestALowerMinHealthyHurriesARollback(t *testing.T) {
	r := newShardRig(t, 2, &api.Policy{MinHealthy: map[string]uint32{"shard": 2}})
	next := r.ship("next")
	r.mustSucceed(next)
	r.about("h1", api.ChangeNodeRequest_ACTION_DRAIN)
	r.runFor(10 * time.Second)
	r.order(withdraw())
	if r.runFor(time.Minute); !slices.Equal(r.needed(), []string{"h2", "h3"}) {
		t.Fatalf("the status names %v", r.needed())
	}
	spec := fleet.SpecWithoutLogins(r.Svc().Spec)
	spec.Policy.MinHealthy = nil
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	if r.runFor(30 * time.Second); r.serving(next.Previous) != 5 {
		t.Errorf("%d hosts are back", r.serving(next.Previous))
	}
	r.expectFewest(1)
}
