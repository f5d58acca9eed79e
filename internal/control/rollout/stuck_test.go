package rollout_test

import (
	"crypto/rand"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

func rollbackOrder() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}}
}

func (r *rig) allServe(release *api.Release) bool {
	for _, h := range r.hosts {
		if h.serving.GetId() != release.Id {
			return false
		}
	}
	return true
}

func TestAWithdrawalThatCannotBecomeDurableReachesTheHosts(t *testing.T) {
	for name, policy := range map[string]*api.Policy{"at once": nil, "in turns": {MaxUnavailable: &api.Amount{Percent: 25}}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 8, policy)
			v1 := r.ship("v1")
			wantSuccess(t, r.ending(v1))
			wantSuccess(t, r.ending(r.ship("v2")))
			r.runFor(time.Second)
			r.cannotMakeDurable = true
			r.order(rollbackOrder())
			if r.runFor(time.Minute); !r.allServe(v1.Release) || r.leader.MayShow(r.Svc()) {
				t.Errorf("the hosts are back: %v; people are told: %v", r.allServe(v1.Release), r.leader.MayShow(r.Svc()))
			}
		})
	}
}

func TestALeaderThatIsStuckTakesARollback(t *testing.T) {
	r := newRig(t, 8, &api.Policy{BakeMs: 40_000, DeadlineMs: 200_000, WavesPercent: []float64{100}})
	v1 := r.ship("v1")
	wantSuccess(t, r.ending(v1))
	v2 := r.ship("v2")
	r.runUntil("the last wave", func() bool { return r.allServe(v2.Release) })
	r.cannotMakeDurable = true
	r.leader.StoreLost("store-a2")
	r.runFor(10 * time.Second)
	r.order(rollbackOrder())
	if r.runFor(10 * time.Second); !r.allServe(v1.Release) || r.leader.Inevitable(v2) {
		t.Errorf("the hosts are back: %v; the ending is shown: %v", r.allServe(v1.Release), r.leader.Inevitable(v2))
	}
	if r.runFor(track.GiveUpAt(v2) + time.Second - r.Time); !r.leader.Inevitable(v2) || r.leader.MayShow(r.Svc()) {
		t.Errorf("at the deadline the ending is shown: %v; so is the bar, which may be lost: %v", r.leader.Inevitable(v2), r.leader.MayShow(r.Svc()))
	}
}

func TestASuccessThatIsWithdrawnBeforeEitherIsDurableEndsInTime(t *testing.T) {
	r := newRig(t, 3, &api.Policy{DeadlineMs: 60_000})
	wantSuccess(t, r.ending(r.ship("v1")))
	r.runFor(time.Second)
	v2 := r.ship("v2")
	r.loseDurabilityUnderAnIntent()
	wantSuccess(t, r.ending(v2))
	r.order(rollbackOrder())
	r.runFor(track.GiveUpAt(v2) + time.Second - r.Time)
	if v2 = r.Svc().Latest(); v2.Withdrawal == nil || !r.leader.Inevitable(v2) || r.leader.MayShow(r.Svc()) {
		t.Errorf("the ending is shown: %v; the withdrawal is shown: %v", r.leader.Inevitable(v2), r.leader.MayShow(r.Svc()))
	}
}

func TestTimeThatWasLostWithEntriesDoesNotDelayAnEnding(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 200_000, DeadlineMs: 300_000, WavesPercent: []float64{100}})
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.WallOffset = time.Minute
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	r.runFor(time.Second)
	r.cannotMakeDurable = true
	r.runUntil("the ending shown", func() bool { return v1.Ending != nil && r.leader.MayShow(r.Svc()) })
	if took := r.Time + r.WallOffset; took > 300*time.Second {
		t.Errorf("the ending was shown after %v", took)
	}
}

func TestTimeThatHasSurelyPassedCountsAlthoughItsChargeIsNotDurable(t *testing.T) {
	const least, most = 100 * time.Second, 120 * time.Second
	r := newRig(t, 3, &api.Policy{BakeMs: 200_000, DeadlineMs: 300_000, WavesPercent: []float64{100}})
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	due := track.GiveUpAt(v1) - least
	r.cannotMakeDurable = true
	r.leader = leader.New(r.State, r.Stamp(), leader.Config{
		Begin: &api.BeginTerm{LostEntries: true, BehindMs: new(most.Milliseconds())}, SurelyBehind: least, Secret: secret, Entropy: rand.Reader,
	})
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v1) })
	if r.Time < due || r.Time > due+time.Second {
		t.Errorf("the ending was shown at %v, and was due at %v", r.Time, due)
	}
}

func TestARollbackThatWasShownAndLostIsRepeatedExactly(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000})
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	durable := r.snapshot()
	r.cannotMakeDurable = true
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v1) })
	if again := r.afterLoss(durable, v1); !proto.Equal(again.GetEnding(), v1.Ending) {
		t.Errorf("the ending was %v, and is %v", v1.Ending, again.GetEnding())
	}
}
