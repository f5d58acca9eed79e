package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugCO70ASecondBadValueInARowPassesItsGate(t *testing.T) {
	l := stagedByHand(t, false)
	applyChanged(l, func(spec *api.Service) { spec.Stages[1].SoakMs = time.Hour.Milliseconds() })
	changed(l, mode("typo"))
	changed(l, mode("bad"))
	bad := l.Svc().Stable().Sequence
	changed(l, mode("better"))
	if l.Time += 2 * time.Hour; l.Do(enter(1, bad)).Err == nil {
		t.Error("the bad value has entered the next stage")
	}
}
