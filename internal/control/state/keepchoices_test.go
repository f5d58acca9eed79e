package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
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
	rejected(l, rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout}), "no store has")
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
