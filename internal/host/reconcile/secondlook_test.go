package reconcile

import "testing"

// The only program of B that had clients was lost with its supervisor, which is put down to the host.
func TestTrafficDoesNotReturnToACandidateWhoseFailureUnderItWasExcused(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; goal 2 stable=A candidate=B wave; wait 1s; habit B crashes; kill-supervisor; wait 1s; habit B fine")
	for range 30 {
		if !runs(w.m.serving(), w.m.assigned.Fallback) {
			t.Fatalf("the fallback does not have the traffic: %s", describe(w.m.Report()))
		}
		w.play("wait 1s")
	}
}
