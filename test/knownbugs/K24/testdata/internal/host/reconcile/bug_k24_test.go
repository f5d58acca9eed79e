package reconcile

import (
	"testing"
)

// B has succeeded everywhere, so no other host can try A.
func TestARolledBackBuildThatHoldsALockGoesWithinTenMinutes(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A#1; goal 2 stable=B#2 fallback=A#1; habit A needs-room; goal 3 stable=A#1 withdrawn=B; wait 10m")
	if w.m.serving().GetRelease().GetBuild() == "B" {
		t.Errorf("the bad build still serves: %s", describe(w.m.Report()))
	}
}
