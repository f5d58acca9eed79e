package reconcile

import (
	"strings"
	"testing"
)

// B loses the traffic, and its restart fails. Whenever it runs after that, it hangs its supervisor, which is then replaced.
func TestBugX171ASecondLookIsOneStart(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; goal 2 stable=A candidate=B wave; wait 1s; habit B crashes; crash B; wait 1s; habit B fine; wait 3s")
	if !w.m.onlyWatches(w.m.assigned.Release) || w.m.liveProgram(w.m.assigned.Release) == nil {
		t.Skip("the second look has not begun")
	}
	did := w.play(strings.Repeat("replace-supervisor; wait 1s; ", MaxTries) + "wait 1m")
	if again := strings.Count(did, "start build B"); again > 0 {
		t.Errorf("B was started %d more times after its second look:\n%s", again, did)
	}
}
