package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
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
					if r.Time > track.GiveUpAt(v2)+time.Second {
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
	if wantCause(t, v2.Ending, api.Cause_CAUSE_UNCONFIRMED); r.Svc().Barred(statetest.BuildID("v2")) == nil {
		t.Error("the build is not barred")
	}
}

func TestAnEndingThatGivesWayShowsNoLaterWithdrawalThatCouldBeLost(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 20_000, DeadlineMs: 60_000, WavesPercent: []float64{100}})
	wantSuccess(t, r.ending(r.ship("v1")))
	v2 := r.ship("v2")
	wantSuccess(t, r.ending(v2))
	v3 := r.ship("v3")
	r.runUntil("the last wave", func() bool { return r.allServe(v3.Release) })
	r.order(rollbackOrder())
	r.ending(v3)
	r.cannotMakeDurable = true // That rollback is durable, and the next is not.
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: v2.Id}}})
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v3) })
	if r.Svc().Barred(v2.Release.Build) == nil || r.leader.MayShow(r.Svc()) {
		t.Errorf("the bar is %v; it is shown: %v", r.Svc().Barred(v2.Release.Build), r.leader.MayShow(r.Svc()))
	}
}

func TestAnEndingAtTheDeadlineThatGivesWayShowsNoLaterWithdrawalThatCouldBeLost(t *testing.T) {
	r, v2 := inLastBake(t)
	wantSuccess(t, r.ending(v2))
	r.hosts[2].slow = true
	v3 := r.ship("v3")
	r.runUntil("the deadline", func() bool { return v3.Ending != nil })
	wantCause(t, v3.Ending, api.Cause_CAUSE_DEADLINE)
	r.cannotMakeDurable = true
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: v2.Id}}})
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v3) })
	if r.Svc().Barred(v2.Release.Build) == nil || r.leader.MayShow(r.Svc()) {
		t.Errorf("the bar is %v; it is shown: %v", r.Svc().Barred(v2.Release.Build), r.leader.MayShow(r.Svc()))
	}
}

func TestAnEndingThatGaveWayStaysShownBehindTwoNewerRollouts(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 300_000, DeadlineMs: 600_000, WavesPercent: []float64{100}})
	v2 := r.ship("v2")
	r.runFor(2 * time.Minute)
	r.ship("v3")
	r.ship("v4")
	r.cannotMakeDurable = true
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(v2) })
	for end := r.Time + time.Minute; r.Time < end; {
		if r.step(); !r.leader.Inevitable(v2) {
			t.Fatalf("it is not shown %v after the deadline", r.Time-track.GiveUpAt(v2))
		}
	}
}

func TestALeaderThatWasFrozenShowsNoProvisionalEndingAndSendsNoGoal(t *testing.T) {
	r, v2 := inLastBake(t)
	r.runFor(5 * time.Second) // The permits run out.
	r.cannotMakeDurable = true
	r.Must(&api.Command{Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: v2.Id, Cause: api.Cause_CAUSE_VERDICT, Reason: "bad"}}})
	r.Time += time.Hour
	if effects := r.leader.Step(r.Stamp()); len(effects.Goals) > 0 || r.leader.MayShow(r.Svc()) || r.leader.Inevitable(v2) {
		t.Error("it is shown, though another leader may have ended the rollout otherwise meanwhile")
	}
}

func TestANewLeaderSettlesTheEndingOfADeletedService(t *testing.T) {
	r, v2 := inLastBake(t)
	r.order(rollbackOrder())
	r.ending(v2)
	r.Must(&api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	r.elect()
	if r.runFor(5 * time.Second); !r.leader.MayShow(r.Svc()) || r.intentOpen {
		t.Errorf("the service is shown: %v; an intent is open: %v", r.leader.MayShow(r.Svc()), r.intentOpen)
	}
	wantCause(t, v2.Ending, api.Cause_CAUSE_OPERATOR)
}

func TestTheTrainGoesOnAfterAVerdictHasGivenWay(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.crashes = is("bad")
	r.land("bad")
	r.runUntil("a verdict", func() bool { return r.Svc().Latest().Ending.GetCause() == api.Cause_CAUSE_VERDICT })
	bad := r.Svc().Latest()
	r.cannotMakeDurable = true
	r.runUntil("the ending shown", func() bool { return r.leader.Inevitable(bad) })
	r.cannotMakeDurable = false
	if r.runFor(10 * time.Minute); r.Svc().Latest().Id != bad.Id {
		t.Fatalf("the train has started %v", r.Svc().Latest())
	}
	r.land("fix")
	r.untilShipped("fix")
}
