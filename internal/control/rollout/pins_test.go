package rollout_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func pinRegion(region string) *api.Command {
	hosts := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{region}}}}
	return &api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: hosts}}}
}

func TestPinnedHostsShareTheBoundOnSwitching(t *testing.T) {
	const pinned = 14
	r, most := newTurnsRig(t, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 1000, MaxUnavailable: &api.Amount{Hosts: 4}})
	first, second := r.Svc().Stable(), r.ship("second")
	r.runUntil("the last wave", func() bool { return len(second.Waves) == 2 })
	r.order(pinRegion("a")) // The wave has reached some, and the others are waiting for their turns.
	if ending := r.ending(second); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Fatal(ending)
	}
	r.runFor(10 * time.Second)
	r.elect()
	third := r.ship("third")
	if ending := r.ending(third); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || len(ending.Excluded) != pinned {
		t.Fatal(ending)
	}
	if stayed := r.serving(first) + r.serving(second.Release); stayed != pinned || r.serving(first) == 0 || r.serving(second.Release) == 0 {
		t.Fatalf("%d hosts are on the first release, and %d on the second", r.serving(first), r.serving(second.Release))
	}
	if status := r.leader.Status(r.Svc()); status.Health.Healthy != 40 || status.Pins[0].Healthy+status.Pins[1].Healthy != pinned {
		t.Errorf("the status has %v and %v", status.Health, status.Pins)
	}

	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: first.Rollout}}})
	r.runUntil("every host going back", func() bool { return r.serving(first) == 40 })
	fourth := r.ship("fourth")
	r.ending(fourth)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Unpin{Unpin: &api.UnpinRequest{}}})
	r.runUntil("the pinned hosts catching up", func() bool { return r.serving(fourth.Release) == 40 })
	if total, _ := most(); total != 4 {
		t.Errorf("%d hosts were switching at once", total)
	}
	if status := r.leader.Status(r.Svc()); status.Overdue != nil || status.Pins != nil {
		t.Errorf("the status has %v and %v", status.Overdue, status.Pins)
	}
}

func TestWhereNamesThePinnedHostsOfAnEarlierServiceThatACommitHasOvertaken(t *testing.T) {
	l := statetest.New(t, 4, &api.Policy{WavesPercent: []float64{100}})
	web := proto.CloneOf(l.Svc().Spec)
	web.Name, web.After, l.OtherService = "web", []string{service}, "web"
	l.Must(&api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: web}})
	ship := func(id string) {
		for _, l.OtherService = range []string{service, "web"} {
			l.Merge(id)
			l.Built(id)
			r := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(id).Seq}}}).Rollout
			l.Must(&api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: r, AddHosts: fleet.EncodeHosts(l.Svc().Counted())}}})
			l.Must(&api.Command{Kind: &api.Command_Succeed{Succeed: &api.Succeed{Rollout: r, ProvenHosts: fleet.EncodeHosts(l.Svc().Members())}}})
		}
	}
	ship("before")
	l.OtherService = service
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: selector("h2")}}})
	ship("after")

	r := &rig{Log: l}
	r.elect()
	for id, named := range map[string]bool{"before": false, "after": true} {
		said := r.leader.Where(r.Stamp(), r.Svc(), r.Svc().CommitByID(id)).Explanation
		if strings.Contains(said, "web comes after "+service) != named || strings.Contains(said, "h2") != named {
			t.Errorf("of the commit %s the pin, it says %q", id, said)
		}
	}
}
