package reconcile

import (
	"strings"
	"testing"
)

func TestAnUnhealthyProgramIsNotStoppedForOneStartThatNeverHappened(t *testing.T) {
	w := newWorld(t)
	did := w.play("holds A; goal 1 stable=A; habit A late-once; sicken A; wait 1s")
	if !w.m.served() || strings.Contains(did, "a start beside it has failed") {
		t.Errorf("it was not replaced as it served:\n%s", did)
	}
}
