package reconcile

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// An outage has driven the pauses between tries to their longest. A program then runs for longer than that, and is killed.
func TestAProgramThatHasRunSinceAnOutageIsSoonRestarted(t *testing.T) {
	for name, events := range map[string]string{
		"the only build": "goal 1 stable=A; habit A crashes; crash A; wait 2m; habit A fine",
		"the fallback":   "goal 1 stable=A; goal 2 stable=B fallback=A; habit A crashes; habit B crashes; crash B; wait 2m; habit A fine",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if did := w.play("holds A B; " + events + "; wait 30s; crash A; wait 2s"); !w.m.served() {
				t.Errorf("nothing serves:\n%s", did)
			}
		})
	}
}

func TestAFailureIsPutDownToAgeOnlyIfAYoungProgramIsWell(t *testing.T) {
	for events, want := range map[string]bool{"wait 1s": false, "crash A": false, "ready A": true} {
		w := newWorld(t)
		did := w.play("holds A; goal 1 stable=A; wait 1h; habit A slow; crash A; " + events)
		isAged := func(f *api.Fact) bool { return f.Kind == api.Fact_KIND_FAILED_AT_AGE }
		if got := slices.ContainsFunc(w.m.Report().Facts, isAged); got != want {
			t.Errorf("after %q, an age is reported: %v\n%s", events, got, did)
		}
	}
}

func TestAnUnhealthyProgramIsNotStoppedForOneStartThatNeverHappened(t *testing.T) {
	w := newWorld(t)
	did := w.play("holds A; goal 1 stable=A; habit A late-once; sicken A; wait 1s")
	if !w.m.served() || strings.Contains(did, "a start beside it has failed") {
		t.Errorf("it was not replaced as it served:\n%s", did)
	}
}
