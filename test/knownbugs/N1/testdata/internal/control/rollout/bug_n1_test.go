package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// No controller has stayed up, so only the wall clock says how much time has passed.
func TestBugN1AnEndingIsLateIfTheStoresAreLostJustAfterVouching(t *testing.T) {
	const deadline, outage = 5 * time.Minute, 2 * time.Minute
	r := newRig(t, 3, &api.Policy{BakeMs: 200_000, DeadlineMs: deadline.Milliseconds(), WavesPercent: []float64{100}})
	v1 := r.ship("v1")
	r.runFor(4 * time.Second)
	r.WallOffset = outage // The wall clock is right. The fleet's clock stood still while the controllers were down.
	r.cannotMakeDurable = true
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByStores: true}}})
	r.runUntil("the ending shown", func() bool { return v1.Ending != nil && r.leader.MayShow(r.Svc()) })
	if took := r.Time + outage; took > deadline {
		t.Errorf("the ending was shown after %v, and the deadline is %v", took, deadline)
	}
}

// The leader has confirmed the rollout, and is lost with the stores before it could note in the log that the acceptance is durable.
func TestBugN1NoEndingIsShownIfTheStoresAreLostJustAfterTheAcceptance(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000})
	r.runFor(time.Second)
	v1 := r.ship("v1")
	r.elect()
	r.loseTheStores()
	if r.runFor(time.Hour); !r.leader.Inevitable(v1) && !r.leader.MayShow(r.Svc()) {
		t.Error("no ending is shown after an hour")
	}
}
