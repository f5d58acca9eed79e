package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugCO70AValueThatANewBuildReplacesPassesItsGate(t *testing.T) {
	l := stagedByHand(t, false)
	applyChanged(l, func(spec *api.Service) { spec.Stages[1].SoakMs = time.Hour.Milliseconds() })
	changed(l, mode("bad"))
	bad := l.Svc().Stable().Sequence
	applyRun(l, false, mode("better"))
	shipped(l, "v2")
	if l.Time += 2 * time.Hour; l.Do(enter(1, bad)).Err == nil {
		t.Error("the bad value has entered the next stage")
	}
}
