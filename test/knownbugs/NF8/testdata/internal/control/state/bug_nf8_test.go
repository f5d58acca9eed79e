package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugNF8ARollbackTakesHostsOffAFolderThatTheyHaveServedWith(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	applyRun(l, false, func(run *api.Run) { run.Data, run.Replace = "new", api.Run_REPLACE_STOP_FIRST })
	running := opened(l, "v2")
	l.Must(reach(running, 0))
	if l.Do(rollback()); l.Svc().Running() == nil {
		t.Error("the rollback has ended the rollout, without a word about what hosts wrote to the new folder")
	}
}
