package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugOR68AVerdictMovesAFixedPortBack(t *testing.T) {
	l := New(t, 3, nil)
	applyRun(l, false, func(run *api.Run) { run.Port, run.Replace = 9000, api.Run_REPLACE_STOP_FIRST })
	shipped(l, "v1")
	inStages(l, 2)
	applyRun(l, false, func(run *api.Run) { run.Port = 9001 })
	shipped(l, "v2")
	if l.Must(fail(entered(l, 1, l.Svc().Stable().Sequence), api.Cause_CAUSE_VERDICT)); l.Svc().Stable().Run.Port != 9001 {
		t.Error("the first stage is back on its former port")
	}
}
