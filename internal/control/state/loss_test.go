package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// restoredAfter takes a backup, lets some things happen, and restores it. It returns the last goal that hosts were given.
func restoredAfter(l *Log, happen func()) *api.Goal {
	l.T.Helper()
	backup, _ := l.Snapshot()
	happen()
	last := proto.CloneOf(l.Svc().Goal)
	restored, err := state.Restore(backup)
	if err != nil {
		l.T.Fatal(err)
	}
	restored.Data().FromBackup = true
	*l = Log{State: restored, T: l.T, Time: l.Time}
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	return last
}

func keepOf(last *api.Goal, request *api.KeepRequest) *api.Command {
	return &api.Command{By: "ann", LastGoal: last, Kind: &api.Command_Keep{Keep: request}}
}

func TestAfterARestoreHostsKeepWhatTheyRunAndBarsComeBack(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	shipped(l, "bad")
	applyEnv(l, "MODE", "old")
	last := restoredAfter(l, func() {
		l.Must(rollback())
		applyEnv(l, "MODE", "new")
		shipped(l, "fixed")
	})
	for _, order := range []*api.Command{Start("v1"), rollback(), thawOf(true)} {
		rejected(l, order, "fleetwave keep")
	}
	rejected(l, keepOf(nil, &api.KeepRequest{}), "--recorded")
	rejected(l, keepOf(last, &api.KeepRequest{Recorded: true}), "barred")
	rejected(l, keepOf(last, &api.KeepRequest{Build: BuildID("bad")}), "barred")
	l.Must(keepOf(last, &api.KeepRequest{Thaw: true}))

	svc := l.Svc()
	if !proto.Equal(svc.Goal.Stable, last.Stable) || svc.Goal.Epoch <= last.Epoch || svc.Build(BuildID("fixed")) == nil {
		t.Errorf("the goal is %v, and was %v", svc.Goal, last)
	}
	if svc.Barred(BuildID("bad")) == nil || svc.FrozenBecause == "" || svc.Loss != nil || svc.PendingSettings() != nil {
		t.Errorf("the service is %v", svc.ServiceRecord)
	}
	if shipped(l, "next"); svc.Stable().Run.Env["MODE"] != "new" || svc.Stable().Sequence <= last.Stable.Sequence {
		t.Errorf("the next release is %v", svc.Stable())
	}
	l.Must(rollback())
	l.Must(rollbackBy(&api.RollbackRequest{Rollout: last.Stable.Rollout}))
	if svc.Stable().Build != BuildID("v1") {
		t.Errorf("two rollbacks lead to %v", svc.Stable())
	}
}

func TestKeepingTheRecordEndsItsRolloutOfABuildThatWasRolledBackSince(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	running := opened(l, "bad")
	l.Must(keepOf(restoredAfter(l, func() { l.Must(rollback()) }), &api.KeepRequest{Recorded: true}))
	if svc := l.Svc(); svc.Rollout(running).Ending == nil || len(svc.Goal.Assignments) > 0 || svc.Barred(BuildID("bad")) == nil {
		t.Errorf("the service is %v", svc.ServiceRecord)
	}
}

func TestAPasswordThatWaitedInTheBackupDoesNotReplaceANewerOne(t *testing.T) {
	l := withPasswords(t)
	v2 := shipped(l, "v2")
	l.Must(setSecret("main", "main-2"))
	last := restoredAfter(l, func() {
		rotated(l, "main-3")
		l.Must(rollbackBy(&api.RollbackRequest{Rollout: v2}))
	})
	l.Must(keepOf(last, &api.KeepRequest{}))
	shipped(l, "v3")
	wantRunning(l, "v3/main-3")
}

func TestNorDoesOneFromABackupThatWasTakenBeforeAnEarlierKeep(t *testing.T) {
	l := withPasswords(t)
	first := restoredAfter(l, func() {})
	l.Must(setSecret("main", "main-2"))
	last := restoredAfter(l, func() {
		l.Must(keepOf(first, &api.KeepRequest{}))
		l.Must(thawOf(true))
		rotated(l, "main-3")
	})
	l.Must(keepOf(last, &api.KeepRequest{}))
	shipped(l, "v2")
	wantRunning(l, "v2/main-3")
}

func TestASecretDoesNotGoBackPastAVersionThatARestoreHasLost(t *testing.T) {
	l := withPasswords(t)
	l.Must(keepOf(restoredAfter(l, func() { rotated(l, "main-2") }), &api.KeepRequest{}))
	l.Must(thawOf(true))
	rotated(l, "typo")
	rejected(l, rollbackBy(&api.RollbackRequest{Secret: "main"}), "no earlier version")
}

func TestAfterARestoreEachStageKeepsItsOwnRelease(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	running := opened(l, "v2")
	last := restoredAfter(l, func() {
		l.Must(succeed(running, 3))
		l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
		shipped(l, "v3")
	})
	l.Must(keepOf(last, &api.KeepRequest{}))
	svc := l.Svc()
	if svc.StableIn(0).Build != BuildID("v3") || svc.StableIn(1).Build != BuildID("v2") || svc.Running() != nil {
		t.Fatalf("the stages are %v", svc.Stages)
	}
	l.Must(thawOf(true))
	l.Publish("v3")
	l.Must(succeed(entered(l, 1, svc.Stable().Sequence), 3))
}

func TestAGoalOfOtherStagesIsNotKeptUntilTheFileIsApplied(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	last := restoredAfter(l, func() {
		inStages(l, 2)
		shipped(l, "v2")
	})
	rejected(l, keepOf(last, &api.KeepRequest{}), "apply its present file")
	inStages(l, 2)
	l.Must(keepOf(last, &api.KeepRequest{}))
}

func TestKeepDoesNotEndAnOperatorsFreeze(t *testing.T) {
	l := New(t, 1, nil)
	shipCommit(l, "base")
	l.Must(freezeOf("a holiday"))
	l.Must(keepOf(restoredAfter(l, func() {}), &api.KeepRequest{Thaw: true}))
	if l.Svc().FrozenBecause == "" {
		t.Error("it has thawed")
	}
}

func TestAfterARestoreAnOperatorCanChooseABuild(t *testing.T) {
	l := New(t, 3, &api.Policy{MaxUnavailable: &api.Amount{Hosts: 1}})
	shipped(l, "v1")
	last := restoredAfter(l, func() { shipped(l, "v2") })
	l.Must(keepOf(last, &api.KeepRequest{Build: l.Publish("v3")}))
	if goal := l.Svc().Goal; goal.Stable.Build != BuildID("v3") || len(goal.Assignments) != 1 || goal.Assignments[0].Leaving[0] != last.Stable.Id {
		t.Errorf("hosts do not take turns to go to it: %v", goal)
	}
}

func TestAServiceThatWasDeletedAfterTheBackupStaysSo(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	last := restoredAfter(l, func() { l.Must(&api.Command{Kind: &api.Command_DeleteService{}}) })
	if l.Must(keepOf(last, &api.KeepRequest{})); !l.Svc().Goal.Deleted {
		t.Errorf("the goal is %v", l.Svc().Goal)
	}
}

func TestAServiceThatWasCreatedAgainAfterTheBackupIsNotStopped(t *testing.T) {
	l := New(t, 3, nil)
	spec := l.Svc().Spec
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	last := restoredAfter(l, func() {
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		shipped(l, "v1")
	})
	if l.Svc().Goal.Epoch > last.Epoch {
		t.Errorf("hosts would obey %v", l.Svc().Goal)
	}
	l.Must(&api.Command{Forgotten: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	if l.Must(keepOf(last, &api.KeepRequest{})); l.Svc().Stable().GetBuild() != BuildID("v1") {
		t.Errorf("the goal is %v", l.Svc().Goal)
	}
}

func TestARollbackThatARestoreHasLostIsOnRecordAgain(t *testing.T) {
	l := New(t, 1, nil)
	shipCommit(l, "sound")
	applyEnv(l, "MODE", "bad")
	shipCommit(l, "bad")
	bad := l.Svc().Stable()
	l.Must(keepOf(restoredAfter(l, func() { l.Must(rollback()) }), &api.KeepRequest{Thaw: true}))
	svc := l.Svc()
	if svc.Rollout(bad.Rollout).Withdrawal == nil || svc.CommitByID(bad.Commit).Shipped != nil || svc.FrozenBecause == "" || len(svc.EarlierReleases()) > 0 {
		t.Errorf("the service is %v", svc.ServiceRecord)
	}
	if shipped(l, "fix"); svc.Stable().Run.Env["MODE"] == "bad" {
		t.Error("the settings that were rolled back have shipped again")
	}
}

func TestOnlyLabelsThatAreNewerThanItsRecordAreTakenFromAHostsCertificate(t *testing.T) {
	l := New(t, 1, nil)
	labelled := func(tier string) *api.Node {
		order := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
		order.GetChangeNode().SetLabels = map[string]string{"tier": tier}
		l.Must(order)
		return l.Node("h1")
	}
	beforeBackup, atBackup := labelled("secret"), labelled("web")
	var afterBackup *api.Node
	restoredAfter(l, func() { afterBackup = labelled("db") })
	if l.LostLabels(beforeBackup) != nil || l.LostLabels(atBackup) != nil || l.LostLabels(afterBackup).GetSetLabels()["tier"] != "db" {
		t.Errorf("the three certificates lead to %v, %v and %v", l.LostLabels(beforeBackup), l.LostLabels(atBackup), l.LostLabels(afterBackup))
	}
	if labelled("spare"); l.LostLabels(afterBackup) != nil {
		t.Error("an old certificate undoes an order from after the restore")
	}
}
