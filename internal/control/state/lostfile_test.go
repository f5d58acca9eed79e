package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestKeepAdoptsAFileWhoseSecretsAreNewerThanTheBackup(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		l.Must(setSecret("main", "lost"))
		l.Must(setSecret("other", "lost too"))
		applyRun(l, false, func(run *api.Run) {
			run.DrainMs, run.Secrets = 90_000, map[string]*api.SecretRef{"PASSWORD": {Name: "main"}, "OTHER": {Name: "other"}}
		})
		shipped(l, "v2")
	}))
	if svc := l.Svc(); svc.Goal.StatedDrainMs != 90_000 || svc.PendingSettings() != nil {
		t.Fatalf("the goal states a drain of %d ms, and the settings that wait are %v", svc.Goal.StatedDrainMs, svc.PendingSettings())
	}
	l.Publish("v2")
	rotated(l, "set again")
	shipped(l, "v3")
	wantRunning(l, "v3/set again")
}

func TestAFileThatIsAppliedBeforeKeepIsNewerThanAllThatHostsHave(t *testing.T) {
	for _, build := range []string{"", BuildID("v1")} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		last := restoredAfter(l, func() {
			for _, value := range []string{"a", "b", "c"} {
				changed(l, mode(value))
			}
		})
		applyRun(l, false, mode("last"))
		l.Must(keepOf(last, &api.KeepRequest{Build: build}))
		thawIfFrozen(l)
		shipped(l, "v2")
		if r := l.Svc().Stable(); r.Run.Env["MODE"] != "last" || r.SettingsRevision <= last.Stable.SettingsRevision {
			t.Errorf("after revision %d hosts get %v", last.Stable.SettingsRevision, r)
		}
	}
}

func TestASecretThatIsSetBeforeKeepIsNewerThanAllThatHostsHave(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		use := func() {
			l.Must(setSecret("main", "first"))
			changed(l, func(run *api.Run) { run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "main"}} })
		}
		if inBackup {
			use()
		}
		last := restoredAfter(l, func() {
			if !inBackup {
				use()
			}
			rotated(l, "second")
			rotated(l, "leaked")
		})
		l.Must(setSecret("main", "new"))
		kept(l, last)
		settled(l)
		shipped(l, "v2")
		wantRunning(l, "v2/new")
		if now := l.Svc().Stable().Run; !fleet.HasOlderSecret(last.Stable.Run, now) || l.Svc().PendingSettings() != nil {
			t.Errorf("after %v hosts get %v, and %v waits", last.Stable.Run, now, l.Svc().PendingSettings())
		}
	}
}

func TestAfterKeepACommitMayShipWithoutTheHeadUnlessAFloorWasLost(t *testing.T) {
	id := func(word string) string { return BuildID(word)[:40] }
	for _, aborted := range []bool{false, true} {
		l := New(t, 1, nil)
		shipCommit(l, "base")
		last := restoredAfter(l, func() {
			shipCommit(l, "live")
			if aborted {
				l.Merge(id("next"))
				l.Built(id("next"))
				next := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(id("next")).Seq, Because: "it is the newest"}}}).Rollout
				l.Must(open(next, 0))
				l.Must(abortOrder(next))
				l.Merge(id("head"))
				thawIfFrozen(l)
			}
		})
		l.Merge(id("live"), id("next"), id("head"))
		kept(l, last)
		if held := l.Svc().BelowFloor(l.Svc().CommitByID(id("next"))); held != aborted {
			t.Errorf("aborted before the restore: %t; held: %t", aborted, held)
		}
	}
}

func TestKeepDoesNotTakeADismissalForWhatHostsRun(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	dismissal := fleet.Dismissal(restoredAfter(l, func() { shipped(l, "v2") }))
	rejected(l, keepOf(dismissal, &api.KeepRequest{}), "no relay or host has said")
	if l.Must(keepOf(dismissal, &api.KeepRequest{Recorded: true})); l.Svc().Stable().GetBuild() != BuildID("v1") {
		t.Errorf("the stable release is %v", l.Svc().Stable())
	}
}

func TestRejectedSettingsStayOutThroughARestoreUntilTheyAreRetried(t *testing.T) {
	for _, c := range []struct{ inBackup, beforeKeep, retry bool }{
		{true, true, false}, {false, true, false}, {true, false, false}, {false, false, false}, {true, true, true}, {false, true, true}, {false, false, true},
	} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		reject := func() {
			changed(l, mode("bad"))
			rollBackLatest(l)
		}
		applyAgain := func() {
			spec := proto.CloneOf(l.Svc().Spec)
			mode("bad")(spec.Run)
			l.Must(&api.Command{By: "ann", RollOut: true, Retry: c.retry, Kind: &api.Command_ApplyService{ApplyService: spec}})
		}
		if c.inBackup {
			reject()
			reject = func() {}
		}
		last := restoredAfter(l, reject)
		if c.beforeKeep {
			applyAgain()
		}
		if kept(l, last); !c.beforeKeep {
			applyAgain()
		}
		thawIfFrozen(l)
		shipped(l, "v2")
		if isBack := l.Svc().Stable().Run.Env["MODE"] == "bad"; isBack != c.retry {
			t.Errorf("%+v: hosts get %v", c, l.Svc().Stable().Run)
		}
	}
}
