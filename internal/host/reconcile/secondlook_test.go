package reconcile

import (
	"strings"
	"testing"
)

// The only program of B that had clients was lost in a way that is put down to the host.
func TestTrafficDoesNotReturnToACandidateWhoseFailureUnderItWasExcused(t *testing.T) {
	for _, loss := range []string{"kill-supervisor", "replace-supervisor", "starve B", "reboot"} {
		t.Run(loss, func(t *testing.T) {
			w := newWorld(t)
			w.play("holds A B; goal 1 stable=A; goal 2 stable=A candidate=B wave; wait 1s; habit B crashes; " + loss + "; wait 1s; habit B fine")
			for range 30 {
				if !runs(w.m.serving(), w.m.assigned.Fallback) {
					t.Fatalf("the fallback does not have the traffic: %s", describe(w.m.Report()))
				}
				w.play("wait 1s")
			}
		})
	}
}

// An outage fails the first starts of B, which then gets the traffic at its second look.
func TestAFailureOfTheHostDoesNotTurnASecondLookWithTrafficIntoAWatch(t *testing.T) {
	for _, b := range []string{"B", "B!"} {
		for _, loss := range []string{"kill-supervisor", "replace-supervisor", "starve B", "reboot"} {
			t.Run(b+" "+loss, func(t *testing.T) {
				w := newWorld(t)
				play := func(events string) string { return w.play(strings.ReplaceAll(events, "B", b)) }
				play("holds A B; goal 1 stable=A; habit B crashes; goal 2 stable=A candidate=B wave; wait 1s; habit B fine; wait 10s")
				did := play(loss + "; wait 1m")
				if strings.Contains(did, "start build A") || !runs(w.m.serving(), w.m.assigned.Release) {
					t.Errorf("the host has left the candidate:\n%s", did)
				}
			})
		}
	}
}

// The host goes down after it has given up on B, which has never been ready and has yet to exit.
func TestARebootOnTheFallbackDoesNotKeepTheTrafficFromASecondLook(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; drains slowly; habit B slow; goal 2 stable=A candidate=B wave")
	w.play(strings.Repeat("sicken B; wait 1s; ", MaxTries) + "habit B fine; drains quickly")
	if did := w.play("reboot; wait 1m"); !runs(w.m.serving(), w.m.assigned.Release) {
		t.Errorf("the candidate does not have the traffic:\n%s", did)
	}
}
