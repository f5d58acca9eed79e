package rollout_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func restartRegion(key, region string) *api.Command {
	order := &api.RestartRequest{}
	if region != "" {
		order.Hosts = &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{region}}}}
	}
	return &api.Command{By: "ann", Key: key, Kind: &api.Command_Restart{Restart: order}}
}

func (r *rig) restart(key, region string) *api.Rollout {
	r.order(restartRegion(key, region))
	r.runUntil("the restart beginning", func() bool { return r.Svc().Running().GetRestart() == fleet.RestartID(service, key) })
	return r.Svc().Running()
}

func (r *rig) startedSince(at time.Duration) (hosts int) {
	for _, h := range r.hosts {
		if h.since > at {
			hosts++
		}
	}
	return hosts
}

func TestARestartTakesTurnsOnItsOwnHostsAndLeavesNoTrace(t *testing.T) {
	const inRegion = 14
	r, most := newTurnsRig(t, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 1000, MaxUnavailable: &api.Amount{Hosts: 3}})
	first := r.Svc().Stable()
	second := r.ship("second")
	r.ending(second)
	r.runFor(10 * time.Second)
	before, began := proto.CloneOf(r.Svc().Stages[0]), r.Time

	restart := r.restart("one", "a")
	r.runUntil("the last wave", func() bool { return len(restart.Waves) == 2 })
	r.elect()
	if ending := r.ending(restart); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || ending.HealthyCount != inRegion {
		t.Fatal(ending)
	}
	r.runFor(time.Minute)
	if total, _ := most(); total != 3 || r.startedSince(began) != inRegion || r.serving(second.Release) != 40 {
		t.Errorf("%d hosts have restarted, %d at once", r.startedSince(began), total)
	}
	if !proto.Equal(before, r.Svc().Stages[0]) || r.Svc().Restart != nil {
		t.Errorf("the stage has become %v, and the restart is %v", r.Svc().Stages[0], r.Svc().Restart)
	}
	r.order(withdraw())
	r.runUntil("every host going back", func() bool { return r.serving(first) == 40 })
}

func TestARestartWaitsForTheRunningRollout(t *testing.T) {
	r, _ := newTurnsRig(t, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 5000})
	second := r.ship("second")
	restart := r.restart("one", "")
	if second.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || restart.Release.RestartOf != second.Release.Id {
		t.Fatalf("the restart is of %v, after %v", restart.Release, second.Ending)
	}
}

func TestARestartThatFailsBarsNothing(t *testing.T) {
	r, _ := newTurnsRig(t, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 5000})
	stable := r.Svc().Stable()
	r.crashes = func(*host, string) bool { return true }
	restart := r.restart("one", "")
	if ending := r.ending(restart); ending.Outcome != api.Outcome_OUTCOME_ROLLED_BACK || len(restart.Waves) != 1 {
		t.Fatalf("%v, after %d waves", ending, len(restart.Waves))
	}
	if svc := r.Svc(); svc.Stable() != stable || len(svc.Bars) > 0 || len(svc.Recalls) > 0 || svc.FrozenBecause != "" || svc.Restart != nil {
		t.Errorf("the service has become %v", svc.ServiceRecord)
	}
}

func TestARollbackDuringARestartUndoesTheRelease(t *testing.T) {
	r, _ := newTurnsRig(t, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 60_000})
	first := r.Svc().Stable()
	r.ending(r.ship("second"))
	restart := r.restart("one", "")
	r.runUntil("the first wave's bake", func() bool { return len(restart.Waves) == 1 && restart.Waves[0].Reached != nil })
	r.order(withdraw())
	r.runUntil("every host going back", func() bool { return r.serving(first) == 40 })
	if restart.Ending.GetCause() != api.Cause_CAUSE_OVERTAKEN || r.Svc().Restart != nil {
		t.Errorf("the restart has ended with %v", restart.Ending)
	}
}

func TestAnAbortedRestartStartsNoFurtherProgram(t *testing.T) {
	r, _ := newTurnsRig(t, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 60_000})
	r.runFor(10 * time.Second)
	began, restart := r.Time, r.restart("one", "")
	r.runUntil("the first wave's bake", func() bool { return len(restart.Waves) == 1 && restart.Waves[0].Reached != nil })
	r.order(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Action: api.SteerRequest_ACTION_ABORT}}})
	r.ending(restart)
	aborted := r.Time
	r.runFor(5 * time.Minute)
	if r.startedSince(began) != 10 || r.startedSince(aborted) != 0 || r.Svc().FrozenBecause != "" {
		t.Errorf("%d hosts have restarted, %d of them after the abort", r.startedSince(began), r.startedSince(aborted))
	}
}

func TestAHostThatWasAwayCatchesUpOnARestart(t *testing.T) {
	r := newRig(t, 9, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 1000})
	r.ending(r.ship("first"))
	away, excluded := r.hosts[3], r.hosts[4]
	away.dead = true
	for _, h := range []*host{away, excluded} {
		exclusion := &api.ChangeNodeRequest{Name: h.Name, Action: api.ChangeNodeRequest_ACTION_EXCLUDE, Reason: "it is in repair"}
		r.order(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: exclusion}})
	}
	r.runFor(time.Minute)
	began := r.Time
	r.ending(r.restart("one", ""))
	r.runFor(time.Minute)
	if r.startedSince(began) != 8 || r.Svc().Running() != nil {
		t.Fatalf("%d hosts have restarted, and %v is running", r.startedSince(began), r.Svc().Running())
	}

	r.elect()
	away.dead, began = false, r.Time
	r.runFor(2 * time.Minute)
	if away.since <= began || r.startedSince(began) != 1 || r.Svc().MissedRestart != nil {
		t.Errorf("%d hosts have restarted since one came back, and %v is left", r.startedSince(began), r.Svc().MissedRestart)
	}
}
