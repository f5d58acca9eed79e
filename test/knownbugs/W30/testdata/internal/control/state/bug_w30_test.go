package state_test

import (
	"testing"

	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// A host has fetched nothing since the first of these rollouts, and then its program crashes.
func TestBugW30AReleaseOlderThanTheHistoryIsNotNamed(t *testing.T) {
	l := New(t, 3, nil)
	old := shipMany(l, "v", 2001)[0]
	if err := l.Do(nameOld(0, old)).Err; err != nil {
		t.Errorf("the host may not start the only build that it holds: %v", err)
	}
}
