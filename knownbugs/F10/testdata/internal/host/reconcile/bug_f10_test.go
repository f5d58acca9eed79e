package reconcile

import "testing"

func TestAHostWithARoundTripOfSixSecondsLeavesAWithdrawnBuild(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A; goal 2 stable=B fallback=A; wait 1m")
	if w.play("round-trip 6s; goal 3 stable=A withdrawn=B; wait 10m"); w.m.serving().GetRelease().GetBuild() != "A" {
		t.Errorf("ten minutes after it heard of the rollback, the host reports: %s", describe(w.m.Report()))
	}
}
