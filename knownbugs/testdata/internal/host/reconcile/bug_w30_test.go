package reconcile

import "testing"

// The host has missed five rollouts, and can fetch none of their builds. It is cut off from the stores and from other hosts, but not from the
// leader. One that is cut off from the leader too does start the older build.
func TestAHostThatCannotFetchItsGoalStartsTheOlderGoodBuildThatItHolds(t *testing.T) {
	for _, controllers := range []string{"down", "up"} {
		w := newWorld(t)
		w.play("holds A; goal 1 stable=A; wait 1m; goal 2 stable=B fallback=A; wait 1m; goal 6 stable=F fallback=E older=D,C,B; wait 1m")
		if w.play("controllers " + controllers + "; crash A; wait 10m"); !w.m.served() {
			t.Errorf("with the controllers %s, nothing serves ten minutes after the crash: %s", controllers, describe(w.m.Report()))
		}
	}
}
