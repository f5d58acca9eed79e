package state_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestKeepLetsTheTurnsOfARollbackGoOn(t *testing.T) {
	l := New(t, 3, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	letSwitch := func(hosts []byte) { l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hosts}}) }
	expectWaiting := func(want ...string) {
		t.Helper()
		waiting := slices.DeleteFunc([]string{"h1", "h2", "h3"}, func(name string) bool { return fleet.Assign(l.Svc().Goal, l.Node(name)).GetLeaving() == nil })
		if !slices.Equal(waiting, want) {
			t.Fatalf("%q may wait, want %q", waiting, want)
		}
	}
	shipped(l, "v1")
	shipped(l, "bad")
	kept(l, restoredAfter(l, func() { undoStable(l); letSwitch(hostsUpTo(1)) }))
	expectWaiting("h1", "h2", "h3") // h1 counts against the bound for as long as it is switching.
	if admitted := fleet.Hosts(l.Svc().Turns.Admitted); !admitted.IsEmpty() {
		t.Errorf("hosts %v would hold up the rollback if they were dead", admitted)
	}
	letSwitch(hostsUpTo(2))
	expectWaiting("h3")
}

func TestKeepEndsTheRolloutThatARestoreHasInterrupted(t *testing.T) {
	for _, inBackup := range []string{"nothing", "its start", "its wave"} {
		for name, request := range map[string]*api.KeepRequest{"plain": {Thaw: true}, "recorded": {Thaw: true, Recorded: true}} {
			t.Run(name+", the backup has "+inBackup, func(t *testing.T) {
				l := New(t, 3, nil)
				shipped(l, "v1")
				l.Publish("v2")
				var id string
				steps := []func(){func() { id = l.Must(Start("v2")).Rollout }, func() { l.Must(open(id, 0)) }}
				saved := slices.Index([]string{"nothing", "its start", "its wave"}, inBackup)
				play := func(steps []func()) {
					for _, step := range steps {
						step()
					}
				}
				play(steps[:saved])
				l.Must(keepOf(restoredAfter(l, func() { play(steps[saved:]) }), request))

				svc := l.Svc()
				if svc.Running() != nil || len(svc.Goal.Assignments) > 0 || svc.Stable().Build != BuildID("v1") || len(svc.Bars) > 0 {
					t.Errorf("the goal is %v, and the bars are %v", svc.Goal, svc.Bars)
				}
				if r := svc.Rollout(id); (r != nil || !request.Recorded) && r.GetEnding().GetOutcome() != api.Outcome_OUTCOME_ROLLED_BACK {
					t.Errorf("the rollout is %v", r)
				}
				if !strings.Contains(svc.FrozenBecause, id) || len(svc.Recalls) == 0 {
					t.Errorf("it is frozen because %q, and recalls %v", svc.FrozenBecause, svc.Recalls)
				}
				thawIfFrozen(l)
				shipped(l, "v2")
			})
		}
	}
}

func TestARolloutGoesOnAfterAnOverruleThatLostNoGoal(t *testing.T) {
	l := New(t, 1, nil)
	shipped(l, "v1")
	running := opened(l, "v2")
	last := l.Svc().Goal
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByOperator: true}}})
	l.Must(keepOf(last, &api.KeepRequest{Thaw: true}))
	if l.Must(succeed(running, 1)); l.Svc().FrozenBecause != "" {
		t.Errorf("it is frozen because %s", l.Svc().FrozenBecause)
	}
}

func TestALaterStagesInterruptedRolloutCanGoOutAgainAndBeRolledBack(t *testing.T) {
	l := New(t, 3, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	shipped(l, "v1")
	inStages(l, 2)
	kept(l, restoredAfter(l, func() {
		shipped(l, "v2")
		entered(l, 1, l.Svc().Stable().Sequence)
	}))
	if waiting := fleet.Hosts(l.Svc().Turns.GetWaiting()); !waiting.Equals(l.Svc().HostsIn(1)) {
		t.Errorf("hosts %v take turns to go back", waiting)
	}
	l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hostsUpTo(0)}})
	l.Publish("v2")
	again := entered(l, 1, l.Svc().Stable().Sequence)
	l.Must(succeed(again, 3))
	if l.Must(rollbackBy(&api.RollbackRequest{Rollout: again})); l.Svc().Barred(BuildID("v2")) == nil {
		t.Error("the build is not barred")
	}
}

func TestHostsTakeTurnsToLeaveAnInterruptedRolloutUnderABoundThatTheBackupLacks(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		spec := proto.CloneOf(l.Svc().Spec)
		spec.Policy.MaxUnavailable = &api.Amount{Hosts: 1}
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		opened(l, "v2")
		l.Must(&api.Command{Kind: &api.Command_LetSwitch{LetSwitch: hostsUpTo(3)}})
	}))
	if turns := l.Svc().Turns; fleet.Hosts(turns.GetWaiting()).GetCardinality() != 3 || !track.TakingTurnsBack(turns) {
		t.Errorf("the turns are %v", turns)
	}
}

func TestInterruptedSettingsGoOutAgainAfterTheThawUnlessTheirSecretIsLost(t *testing.T) {
	for want, change := range map[string]func(*Log){
		"b/main-1": func(l *Log) { applyRun(l, true, mode("b")) },
		"/main-1":  func(l *Log) { l.Must(setSecret("main", "lost")) },
	} {
		l := withPasswords(t)
		kept(l, restoredAfter(l, func() { change(l); settingsOpened(l) }))
		for l.Svc().DueChanges() != nil {
			l.Must(succeed(settingsOpened(l), 3))
		}
		shipped(l, "next")
		if run := l.Svc().Stable().Run; run.Env["MODE"]+"/"+run.Secrets["PASSWORD"].Id != want {
			t.Errorf("hosts end on %v, and not on %s", run, want)
		}
	}
}

func TestNoRollbackLeadsToTheBuildOfAServiceThatWasDeletedAfterTheBackup(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	spec := l.Svc().Spec
	kept(l, restoredAfter(l, func() {
		l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		shipped(l, "v2")
	}))
	rejected(l, rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout}), "no earlier good build")
}

func TestARecordThatAnOlderKeepHasLeftLeadsToNoBuildThatNobodyHas(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	unnamed := l.Svc().Stable()
	kept(l, restoredAfter(l, func() { shipMany(l, "later", 5) }))
	inNoStore(l, "v1")
	undoStable(l)
	svc := l.Svc()
	svc.Stages[0].Good = append(svc.Stages[0].Good, unnamed)
	svc.Rollout(svc.Stable().Rollout).Reason = "the releases before it are not known"
	rejected(l, rollbackBy(&api.RollbackRequest{Rollout: svc.Stable().Rollout}), "no store has")
}

func TestABarOutlastsTwoRestoresOfOneBackup(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		kept(l, restoredAfter(l, func() { l.Must(fail(opened(l, "crashes"), api.Cause_CAUSE_VERDICT)) }))
	}))
	l.Publish("crashes")
	rejected(l, Start("crashes"), "barred")
}
