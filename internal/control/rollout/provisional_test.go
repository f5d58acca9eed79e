package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// inLastBake returns a rollout that is in its last bake, on top of a success.
func inLastBake(t *testing.T) (*rig, *api.Rollout) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000, WavesPercent: []float64{100}})
	wantSuccess(t, r.ending(r.ship("v1")))
	v2 := r.ship("v2")
	r.runUntil("the last wave", func() bool { return r.allServe(v2.Release) })
	return r, v2
}

func (r *rig) snapshot() []byte {
	r.T.Helper()
	snapshot, err := r.Snapshot()
	if err != nil {
		r.T.Fatal(err)
	}
	return snapshot
}

// afterLoss returns a rollout as a leader finds it that has lost every entry since the snapshot.
func (r *rig) afterLoss(snapshot []byte, of *api.Rollout) *api.Rollout {
	r.T.Helper()
	next, err := state.Restore(snapshot)
	if err != nil {
		r.T.Fatal(err)
	}
	next.Apply(next.Index()+1, &api.Command{
		At:   &api.Stamp{FleetMs: next.Now().FleetMs, WallUnixMs: r.Stamp().WallUnixMs + 5000},
		Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}},
	})
	_, again, _ := next.FindRollout(of.Id)
	return again
}

func TestAnEndingThatWasShownStaysWhateverIsLost(t *testing.T) {
	ends := map[string]func(*rig, *api.Rollout){
		"a rollback": func(r *rig, _ *api.Rollout) { r.order(rollbackOrder()) },
		"an abort": func(r *rig, v2 *api.Rollout) {
			r.order(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: v2.Id, Action: api.SteerRequest_ACTION_ABORT}}})
		},
		"a verdict": func(r *rig, v2 *api.Rollout) {
			r.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: v2.Id, Cause: api.Cause_CAUSE_VERDICT, Reason: "bad"}}})
		},
		"a newer rollout": func(r *rig, _ *api.Rollout) { r.ship("v3") },
		"a deletion": func(r *rig, _ *api.Rollout) {
			r.order(&api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
		},
	}
	for name, end := range ends {
		for durableSteps := range 6 {
			t.Run(fmt.Sprintf("%s, and %d steps later nothing becomes durable", name, durableSteps), func(t *testing.T) {
				r, v2 := inLastBake(t)
				r.runFor(5 * time.Second) // The permits run out.
				logs := [][]byte{r.snapshot()}
				end(r, v2)
				shown := func() bool { return v2.Ending != nil && (r.leader.MayShow(r.Svc()) || r.leader.Inevitable(v2)) }
				for range durableSteps {
					r.step()
					logs[0] = r.snapshot()
				}
				r.cannotMakeDurable = true
				underIntent := r.intentOpen
				for index := r.Index(); !shown(); r.step() {
					if r.Time > state.GiveUpAt(v2)+time.Second {
						t.Fatal("no ending is shown at the deadline")
					}
					if r.Index() > index { // An absent controller may have any of these logs.
						index, logs = r.Index(), append(logs, r.snapshot())
					}
				}
				if underIntent {
					logs = nil // No entry is lost.
				}
				for _, log := range append(logs, r.snapshot()) {
					if again := r.afterLoss(log, v2); !proto.Equal(again.GetEnding(), v2.Ending) {
						t.Fatalf("the ending was %v, and is %v", v2.Ending, again.GetEnding())
					}
				}
			})
		}
	}
}

func TestARollbackKeepsItsCauseIfAStoreIsBackBeforeTheDeadline(t *testing.T) {
	r, v2 := inLastBake(t)
	r.cannotMakeDurable = true
	r.order(rollbackOrder())
	r.runFor(10 * time.Second)
	r.cannotMakeDurable = false
	r.elect()
	r.runUntil("the ending shown", func() bool { return r.leader.MayShow(r.Svc()) })
	wantCause(t, v2.Ending, api.Cause_CAUSE_OPERATOR)
	r.Time += time.Hour
	wantCause(t, r.afterLoss(r.snapshot(), v2).Ending, api.Cause_CAUSE_OPERATOR)
	if r.intentOpen {
		t.Error("the intent is still open")
	}
}

func TestARollbackWhoseEndingGaveWayStillBarsItsBuild(t *testing.T) {
	r, v2 := inLastBake(t)
	r.cannotMakeDurable = true
	r.order(rollbackOrder())
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v2) })
	r.cannotMakeDurable = false
	r.runUntil("the service shown", func() bool { return r.leader.MayShow(r.Svc()) })
	if wantCause(t, v2.Ending, api.Cause_CAUSE_DEADLINE); r.Svc().Barred(statetest.BuildID("v2")) == nil {
		t.Error("the build is not barred")
	}
}
