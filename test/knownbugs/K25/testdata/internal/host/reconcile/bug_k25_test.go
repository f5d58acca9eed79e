package reconcile

import (
	"testing"
)

// B has migrated this host's database, and not that of the other host.
func TestAHealthyProgramIsNotStoppedForABuildThatStartsOnlyElsewhere(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; goal 2 stable=A candidate=B wave; habit A crashes; goal 3 stable=A; wait 1m; elsewhere A; wait 1m")
	if !w.m.served() {
		t.Errorf("nothing serves: %s", describe(w.m.Report()))
	}
}
