package rollout_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

func TestAnOrderedRollbackThatWasShownAndLostKeepsItsCause(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 40_000, DeadlineMs: 200_000, WavesPercent: []float64{100}})
	wantSuccess(t, r.ending(r.ship("v1")))
	v2 := r.ship("v2")
	r.runUntil("the last wave", func() bool { return r.allServe(v2.Release) })
	durable, err := r.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	r.cannotMakeDurable = true
	r.leader.StoreLost("store-a2")
	r.runFor(10 * time.Second)
	r.order(rollbackOrder())
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v2) })

	next, err := state.Restore(durable)
	if err != nil {
		t.Fatal(err)
	}
	next.Apply(next.Index()+1, &api.Command{
		At:   &api.Stamp{FleetMs: next.Now().FleetMs, WallUnixMs: r.Stamp().WallUnixMs + 5000},
		Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}},
	})
	if _, again, _ := next.FindRollout(v2.Id); !proto.Equal(again.GetEnding(), v2.Ending) {
		t.Errorf("the ending was %v, and is %v", v2.Ending, again.GetEnding())
	}
}
