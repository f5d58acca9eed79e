package reconcile

import "testing"

// The disk changes a bit by itself, so the files' times stay as they were.
func TestBugW8ALargeBuildStartsAlthoughItWasDamagedAfterItsReading(t *testing.T) {
	w := newWorld(t)
	w.play("holds A; goal 1 stable=A; goal 2 stable=A stage-large=B; holds B; wait 1m")
	if w.play("damage B; wait 3m; goal 3 stable=A candidate=B wave stage-large=B"); w.m.serving().Release.Build == "B" {
		t.Errorf("the damaged build serves: %s", describe(w.m.Report()))
	}
}
