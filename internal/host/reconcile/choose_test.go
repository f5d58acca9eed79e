package reconcile

import (
	"strings"
	"testing"
	"time"
)

func TestAHostThatCanStartNothingPausesBetweenTries(t *testing.T) {
	w := newWorld(t)
	w.play("holds A! B!; habit A! port-in-use; habit B! port-in-use; goal 1 stable=B! fallback=A!; wait 10m")
	did := w.play("wait 1m")
	for _, build := range []string{"A!", "B!"} {
		if tries, want := strings.Count(did, "start build "+build), int(time.Minute/maxHostErrorPause); tries != want {
			t.Errorf("after ten minutes %s is tried %d times in a minute, want %d", build, tries, want)
		}
	}
}
