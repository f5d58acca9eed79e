package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func inNoStore(l *Log, word string) {
	l.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID(word)}}})
}

func TestAfterARestoreNoOrderLeadsToABuildThatNobodyHas(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	last := restoredAfter(l, func() { shipMany(l, "later", 5) })
	inNoStore(l, "v1")
	rejected(l, keepOf(last, &api.KeepRequest{Recorded: true}), "no store has")
	kept(l, last)
	undoStable(l)
	rejected(l, rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout}), "no earlier good build")
	rejected(l, rollbackBy(&api.RollbackRequest{To: BuildID("v1")}), "")
}

func TestHistoryOffersNoBuildThatTheStoresHaveLost(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	shipped(l, "v2")
	if inNoStore(l, "v1"); len(l.Svc().EarlierReleases()) != 0 {
		t.Errorf("it offers %v", l.Svc().EarlierReleases())
	}
	undoStable(l) // Hosts have that build themselves.
}

func TestKeepReturnsToNoFormerDataFolder(t *testing.T) {
	l := withData(t)
	move := func(run *api.Run) { run.Data = "elsewhere" }
	last := restoredAfter(l, func() { changed(l, move) })
	rejected(l, keepOf(last, &api.KeepRequest{Recorded: true}), "run.data")
	rejected(l, keepOf(last, &api.KeepRequest{Build: BuildID("v1")}), "run.data")
	applyRun(l, true, move)
	if l.Must(keepOf(last, &api.KeepRequest{Build: BuildID("v1")})); l.Svc().Stable().Run.Data != "elsewhere" {
		t.Errorf("hosts get %v", l.Svc().Stable().Run)
	}
}

func TestKeepLeavesAForgottenHostInItsStage(t *testing.T) {
	l := stagedByHand(t, true)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[0].Hosts = onlyRegion(l.Node("h1").Region) }); err != nil {
		t.Fatal(err)
	}
	var newer *api.Node
	last := restoredAfter(l, func() {
		l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "newer", Region: l.Node("h1").Region})
		newer = l.Node("newer")
		l.Must(succeed(opened(l, "v2"), int(newer.Number)))
	})
	if kept(l, last); fleet.Assign(l.Svc().Goal, newer).GetRelease().GetBuild() != BuildID("v2") || l.Svc().NeedsRegrouping() {
		t.Errorf("it is to run %v", fleet.Assign(l.Svc().Goal, newer).GetRelease())
	}
}

func TestARollbackThatMayBeMeantForALostSettingBarsNoBuild(t *testing.T) {
	for _, change := range []func(*Log){func(l *Log) { changed(l, mode("new")) }, func(l *Log) { rotated(l, "main-2") }} {
		l := withPasswords(t)
		first := l.Svc().Stable().Rollout
		kept(l, restoredAfter(l, func() {
			shipped(l, "v2")
			change(l)
		}))
		rejected(l, rollback(), "--to "+first)
		l.Must(rollbackBy(&api.RollbackRequest{To: first}))
	}
}

func TestKeepDoesNotBarAgainABuildWhoseBarWasLifted(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		shipped(l, "v2")
		undoStable(l)
		l.Must(liftBar("v2"))
		thawIfFrozen(l)
		baking(l, "v2")
	}))
	if l.Svc().Barred(BuildID("v2")) != nil || len(l.Svc().Goal.Withdrawn) != 1 {
		t.Errorf("the bars are %v, and the withdrawn builds %v", l.Svc().Bars, l.Svc().Goal.Withdrawn)
	}
}

func TestAfterARestoreHostsGoBackToTheirFallbackWithoutAnyStore(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		l.Must(abortOrder(opened(l, "v2")))
		shipped(l, "v3")
	}))
	inNoStore(l, "v1")
	undoStable(l)
}
