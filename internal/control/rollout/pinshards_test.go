package rollout_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHoldDuringARollbackTakesNoTurnsAway(t *testing.T) {
	r := newShardRig(t, 3, &api.Policy{})
	next := r.ship("next")
	r.mustSucceed(next)
	r.rollBackOverPins(&api.RollbackRequest{})
	r.orderRefused(pinOrder(&api.PinRequest{}, "shard=0"), "rolled back")
	r.runUntil("the end of the rollback", func() bool { return r.serving(next.Previous) == len(r.hosts) })
	r.expectFewest(2)
}

func TestARollbackOfPinnedHostsKeepsAReplicaAndItsDeadline(t *testing.T) {
	r := newShardRig(t, 3, &api.Policy{KeepHealthy: map[string]uint32{"shard": 2}, RollbackDeadlineMs: 240_000})
	next := r.ship("next")
	r.mustSucceed(next)
	pin := r.pinned(&api.PinRequest{}, "shard=0")
	r.hosts[0].dead = true
	r.rollBackOverPins(&api.RollbackRequest{})
	due := r.Time.Milliseconds() + r.Svc().Spec.Policy.RollbackDeadlineMs
	r.runUntil("the end of the rollback", func() bool { return r.hostsOn("stable") == len(r.hosts)-1 })
	if r.expectFewest(1); r.Time.Milliseconds() > due {
		t.Errorf("the hosts were late to leave the pin, which ended as %v", pin.Ending)
	}
}

func TestAHostThatHasYetToSwitchIsNotHeld(t *testing.T) {
	r := newShardRig(t, 3, &api.Policy{KeepHealthy: map[string]uint32{"shard": 2}})
	r.hosts[0].dead = true
	for _, h := range r.hosts {
		if n := r.Host(h.Number); n.Labels["shard"] == "0" {
			r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{
				ChangeNode: &api.ChangeNodeRequest{Name: n.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Reason: "a test"},
			}})
		}
	}
	next := r.ship("next")
	if r.mustSucceed(next); r.serving(next.Previous) < 2 {
		t.Fatal("no host has been left behind")
	}
	hold, proposed := pinOrder(&api.PinRequest{}, "shard=0"), false
	r.rejects = func(cmd *api.Command) error {
		if cmd != hold {
			return nil
		}
		r.orderRefused(hold, "a hold would restart")
		proposed = true
		return errors.New("refused")
	}
	r.order(hold)
	r.runUntil("the answer", func() bool { return proposed })
	r.hosts[0].dead = false
	r.runUntil("their turns", func() bool { return r.serving(next.Release) == len(r.hosts) })
	r.runFor(time.Minute)
	r.pinned(&api.PinRequest{}, "shard=0")
}
