package reconcile

import (
	"testing"
)

// The goal that withdraws B never reaches the host.
func TestAHostThatBootsCutOffDoesNotStartAWithdrawnBuild(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=B fallback=A; wait 10m; controllers down; reboot; wait 1m")
	if w.m.serving().GetRelease().GetBuild() == "B" {
		t.Errorf("it serves the withdrawn build: %s", describe(w.m.Report()))
	}
}
