package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugTR151AnAbandonedUploadThatLeavesACommitOutShipsByItsID(t *testing.T) {
	l := withLive(t)
	l.Merge("risky", "later")
	l.Must(holdOrder("risky"))
	upload := &api.RegisterBuildRequest{Build: l.Publish("partial"), Commit: "later", Attempt: l.Svc().CommitByID("later").Rebuilds + 1}
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: upload}})
	l.Must(freeOrder("risky"))
	if l.Do(Start("partial")).Err == nil {
		t.Error("it ships")
	}
}
