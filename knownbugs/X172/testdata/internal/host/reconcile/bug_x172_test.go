package reconcile

import (
	"strings"
	"testing"
	"time"
)

// Another process holds the port, so neither build of a stop-first service can start.
func TestBugX172AHostThatCanStartNothingPausesBetweenTries(t *testing.T) {
	w := newWorld(t)
	w.play("holds A! B!; habit A! port-in-use; habit B! port-in-use; goal 1 stable=B! fallback=A!; wait 10m")
	// Each of the two builds may be tried once in the longest pause.
	limit := 2 * int(time.Minute/maxHostErrorPause+1)
	if tries := strings.Count(w.play("wait 1m"), "start build"); tries > limit {
		t.Errorf("after ten minutes there are %d tries in a minute, want at most %d", tries, limit)
	}
}
