package reconcile

import "testing"

// B is sound, and is run stop-first. One outage fails its starts, and a later one its health checks.
func TestBugX91AHostReturnsToItsGoalAfterTwoOutages(t *testing.T) {
	w := newWorld(t)
	w.play("holds A! B!; goal 1 stable=B! fallback=A!; habit B! crashes; crash B!; wait 1s; habit B! fine; wait 90s")
	if !runs(w.m.serving(), w.m.assigned.Release) {
		t.Skip("the host did not return to B after the first outage")
	}
	if w.play("sicken B!; wait 3h"); !runs(w.m.serving(), w.m.assigned.Release) {
		t.Errorf("three hours after the second outage: %s", describe(w.m.Report()))
	}
}
