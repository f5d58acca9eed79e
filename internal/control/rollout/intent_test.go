package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// loseDurabilityUnderAnIntent lets the next intent be the last entry that becomes durable.
func (r *rig) loseDurabilityUnderAnIntent() {
	r.T.Helper()
	r.runUntil("an intent", func() bool { return r.intentOpen })
	r.cannotMakeDurable = true
}

func TestNoSuccessIsProposedUntilItsIntentIsDurable(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 5000, DeadlineMs: 30_000})
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.cannotMakeDurable = true // The store still seems to be connected.
	wantCause(t, r.ending(v1), api.Cause_CAUSE_UNCONFIRMED)
	if r.runFor(4 * time.Second); !r.leader.MayShow(r.Svc()) || r.Time > 30*time.Second {
		t.Errorf("the rollback was not shown by the deadline")
	}
}

func TestASuccessThatIsNotDurableIsShownInTimeAndKeepsItsIntentOpen(t *testing.T) {
	r := newRig(t, 3, &api.Policy{DeadlineMs: 30_000})
	v1 := r.ship("v1")
	r.loseDurabilityUnderAnIntent()
	wantSuccess(t, r.ending(v1))
	if r.runFor(29*time.Second - r.Time); !r.leader.MayShow(r.Svc()) || !r.intentOpen {
		t.Errorf("shown: %v; the intent is open: %v", r.leader.MayShow(r.Svc()), r.intentOpen)
	}
	r.cannotMakeDurable = false
	r.runUntil("the intent's end", func() bool { return !r.intentOpen })
}

func TestADurableSuccessIsShownOnceItsIntentIsClosed(t *testing.T) {
	r := newRig(t, 3, nil)
	v1 := r.ship("v1")
	r.runUntil("the success shown", func() bool { return v1.Ending != nil && r.leader.MayShow(r.Svc()) })
	if r.intentOpen {
		t.Error("a restart now would have to wait for every controller")
	}
}
