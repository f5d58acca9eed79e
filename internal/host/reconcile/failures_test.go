package reconcile

import "testing"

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
