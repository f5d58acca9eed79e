package reconcile

import "testing"

// B has migrated its database, so A no longer starts, with or without B beside it.
func TestAHostKeepsItsHealthyProgramIfTheEarlierBuildNoLongerStarts(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; wait 1m; goal 2 stable=A candidate=B wave; wait 1m; habit A crashes")
	if !w.m.served() {
		t.Skip("B does not serve")
	}
	if w.play("goal 3 stable=A; wait 10m"); !w.m.served() {
		t.Errorf("nothing serves ten minutes after the rollback: %s", describe(w.m.Report()))
	}
}
