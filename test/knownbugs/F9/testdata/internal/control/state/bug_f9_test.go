package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// No controller has stayed up, so the first command does not say how far the fleet's clock is behind.
func TestBugF9AWrongClockAfterARebootEndsAFreshRollout(t *testing.T) {
	l := New(t, 3, nil)
	opened(l, "v1")
	l.Time, l.WallOffset = l.Time+7*time.Second, time.Hour
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByStores: true}}})
	if ending := l.Svc().Latest().Ending; ending != nil {
		t.Errorf("after 7 s the rollout has ended: %v", ending)
	}
}
