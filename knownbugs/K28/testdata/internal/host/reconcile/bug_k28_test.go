package reconcile

import (
	"testing"
)

// B is sound, and each of its failures is an outage of something that it needs.
func TestAStopFirstHostReturnsToItsGoalAfterThreeOutages(t *testing.T) {
	w := newWorld(t)
	w.play("holds A! B!; goal 1 stable=B! fallback=A!; habit B! crashes; crash B!; wait 1s; habit B! fine; wait 90s; sicken B!; wait 3m; sicken B!; wait 24h")
	if w.m.serving().GetRelease().GetBuild() != "B!" {
		t.Errorf("a day later it is not on its goal: %s", describe(w.m.Report()))
	}
}
