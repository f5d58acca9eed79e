package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func rollbackBy(request *api.RollbackRequest) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: request}}
}

func TestABusyServiceKeepsABuildOfEachAge(t *testing.T) {
	const every = 5 * time.Minute
	l := New(t, 1, nil)
	for i := 0; l.Time < 50*time.Hour; i++ {
		l.Time += every
		shipped(l, fmt.Sprint("v", i))
		for _, age := range []time.Duration{15 * time.Minute, time.Hour, 6 * time.Hour, 24 * time.Hour} {
			fits := func(r *api.Release) bool {
				since := l.Time - time.Duration(l.Svc().Rollout(r.Rollout).Ending.Ended.FleetMs)*time.Millisecond
				return l.Svc().Build(r.Build) != nil && since >= age && since <= 2*age+every
			}
			if l.Time > age+every && !slices.ContainsFunc(l.Svc().EarlierReleases(), fits) {
				t.Fatalf("at %v no build of %v ago is kept", l.Time, age)
			}
		}
		if kept := len(l.Svc().Builds); kept > 18 {
			t.Fatalf("at %v, %d builds are kept", l.Time, kept)
		}
	}
}

func TestARollbackCanGoBeyondTheGoodReleasesIfItSaysWhere(t *testing.T) {
	for _, stages := range []int{0, 2} {
		l := New(t, 3, nil)
		applyEnv(l, "MODE", "sound")
		sound := shipped(l, "sound")
		if stages > 0 {
			inStages(l, stages)
		}
		applyEnv(l, "MODE", "later")
		later := l.Svc().Spec
		for i := range 12 {
			if shipped(l, fmt.Sprint("v", i)); stages > 0 {
				l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
			}
		}
		for range 4 {
			l.Must(rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout}))
		}
		rejected(l, rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout}), "--to BUILD")
		if fallback := l.Svc().Goal.Fallback; fallback != nil {
			t.Errorf("hosts could go to %v by themselves", fallback)
		}
		running := opened(l, "another")
		rejected(l, rollbackBy(&api.RollbackRequest{To: BuildID("v2")}), "can go back to")
		l.Must(rollbackBy(&api.RollbackRequest{To: sound}))

		svc := l.Svc()
		for i := range svc.Stages {
			if r := svc.StableIn(i); r.Build != BuildID("sound") || r.Run.Env["MODE"] != "sound" {
				t.Errorf("stage %d runs %v", i, r)
			}
		}
		for _, r := range svc.Rollouts {
			if undone := r.Withdrawal != nil || r.Id == running && r.Ending.GetCause() == api.Cause_CAUSE_OPERATOR; undone == (r.Id == sound) {
				t.Errorf("the history has %v", r)
			}
		}
		if svc.Barred(BuildID("v7")) == nil || svc.Barred(BuildID("another")) == nil || svc.FrozenBecause == "" {
			t.Errorf("the bars are %v, and it is frozen because %q", svc.Bars, svc.FrozenBecause)
		}
		rejected(l, rollbackBy(&api.RollbackRequest{To: sound}), "already")

		shipped(l, "fix")
		if mode := l.Svc().Stable().Run.Env["MODE"]; mode != "sound" {
			t.Errorf("the next build has brought back the setting %s", mode)
		}
		l.Must(&api.Command{Retry: true, Kind: &api.Command_ApplyService{ApplyService: later}})
		if shipped(l, "next"); l.Svc().Stable().Run.Env["MODE"] != "later" {
			t.Error("the later settings cannot be applied again")
		}
	}
}

func TestARollbackToAReleaseIsNotHeldUpByALaterStagesRolloutOfIt(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	v2 := shipped(l, "v2")
	sequence := l.Svc().Stable().Sequence
	shipped(l, "v3")
	entered(l, 1, sequence)
	l.Must(rollbackBy(&api.RollbackRequest{To: v2}))
	if svc := l.Svc(); svc.Stable().Build != BuildID("v2") || svc.Barred(BuildID("v2")) != nil || svc.Barred(BuildID("v3")) == nil {
		t.Errorf("the stages are %v, and the bars %v", svc.Stages, svc.Bars)
	}
}
