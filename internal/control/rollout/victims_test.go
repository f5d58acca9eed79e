package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

func (r *rig) wantNoSuccess(of *api.Rollout) {
	r.T.Helper()
	if ending := r.ending(of); ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		r.T.Errorf("it succeeded: %s", ending.Reason)
	}
}

func TestANewLeaderTakesASlowHostForAPossibleVictim(t *testing.T) {
	policy := withBothRules(twoWaves())
	policy.BakeMs = 12_000
	r := settledRig(t, policy)
	late := r.hosts[0]
	late.slow, r.kills = true, func(h *host, build string) bool { return h == late && is("v1")(h, build) }
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 2)
	late.slow = false
	r.runUntil("the host's loss", func() bool { return late.dead })
	r.elect()
	r.wantNoSuccess(v1)
}

func TestAHostThatMissedItsWavesBakeIsNoWitness(t *testing.T) {
	policy := withBothRules(twoWaves())
	policy.WavesPercent[0] = 10
	r := newRig(t, 120, policy)
	r.ending(r.ship("stable"))
	r.kills = func(h *host, build string) bool {
		return is("v1")(h, build) && inOneRack(h) && r.Time >= h.since+3*time.Second
	}
	v1 := r.ship("v1")
	rack := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return !inOneRack(h) })
	for _, h := range rack {
		h.stoppedAt = time.Hour
	}
	r.runUntilBaking(v1, 1)
	baked, _ := state.BakedAt(v1)
	for _, h := range rack {
		h.stoppedAt = baked - time.Second/2
	}
	r.wantNoSuccess(v1)
}

func TestAHostThatLeavesBeforeTheBuildGetsReadyStillCounts(t *testing.T) {
	r := settledRig(t, twoWaves())
	v1 := r.ship("v1")
	r.runUntilBaking(v1, 1)
	hanging := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.started[v1.Id] })[:20]
	for _, h := range hanging {
		h.stoppedAt = time.Hour
	}
	r.runFor(15 * time.Second)
	for _, h := range hanging {
		r.leave(h)
	}
	r.wantNoSuccess(v1)
}

func TestARelayThatDiedLongBeforeAnElectionIsNoWitness(t *testing.T) {
	for _, lostWithTheLeader := range []bool{false, true} {
		r := newRig(t, 12, withBothRules(&api.Policy{BakeMs: 6000, DeadlineMs: 60_000}))
		r.Enrol(api.Role_ROLE_RELAY, &api.Node{Name: "relay-a", Region: "a"})
		r.runFor(20 * time.Second)
		v1 := r.ship("v1")
		r.runUntilBaking(v1, 1)
		if r.setDead(true, inRegionA); lostWithTheLeader {
			r.linkedAgo = map[string]time.Duration{"relay-a": time.Second}
		} else {
			r.linkedAgo = map[string]time.Duration{"relay-a": 20 * time.Second}
		}
		r.elect()
		if ending := r.ending(v1); (ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) != lostWithTheLeader {
			t.Errorf("the relay was lost with the leader: %t; %v", lostWithTheLeader, ending)
		}
	}
}
