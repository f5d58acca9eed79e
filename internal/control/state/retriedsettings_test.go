package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// applyAgain applies the service's own file with --retry.
func applyAgain(l *Log) {
	l.Must(&api.Command{RollOut: true, Retry: true, Kind: &api.Command_ApplyService{ApplyService: proto.CloneOf(l.Svc().Spec)}})
}

func TestTheSameFileSendsRejectedSettingsOutOnlyIfAsked(t *testing.T) {
	for _, rollOut := range []bool{true, false} {
		l := withPasswords(t)
		applyRun(l, rollOut, mode("bad"))
		l.Must(abortOrder(opened(l, "v2")))
		rotated(l, "main-2")
		for _, rollOut := range []bool{rollOut, true} {
			applyRun(l, rollOut, mode("bad"))
		}
		if shipped(l, "v3"); isDue(l) || l.Svc().Stable().Run.Env["MODE"] != "" {
			t.Fatalf("hosts run %v, and the changes are %v", l.Svc().Stable(), l.Svc().Changes)
		}
		applyAgain(l)
		if settled(l); l.Svc().Stable().Run.Env["MODE"] != "bad" {
			t.Errorf("after a retry hosts run %v", l.Svc().Stable())
		}
	}
}

func TestRejectedSettingsCanBeHeldForTheNextBuild(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("new"))
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	applyRun(l, false, mode("new"))
	if shipped(l, "v2"); l.Svc().Stable().Run.Env["MODE"] != "new" {
		t.Errorf("hosts run %v", l.Svc().Stable())
	}
}

func TestAFileThatIsNoLongerHeldReplacesTheOneBeforeIt(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("replaced"))
	applyRun(l, false, mode("newest"))
	applyRun(l, true, mode("newest"))
	opened(l, "v2")
	l.Must(rollback())
	if shipped(l, "v3"); l.Svc().Stable().Run.Env["MODE"] != "" {
		t.Errorf("hosts run %v", l.Svc().Stable())
	}
}
