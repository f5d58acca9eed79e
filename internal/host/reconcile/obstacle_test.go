package reconcile

import "testing"

func TestARolledBackProgramThatHoldsALockGoesWhenTheLeaderSaysSo(t *testing.T) {
	w := newWorld(t)
	w.play("holds A B; goal 1 stable=A#1; goal 2 stable=B#2 fallback=A#1; habit A needs-room; goal 3 stable=A#1 withdrawn=B")
	for _, step := range [][2]string{{"goal 4 stable=A#1 withdrawn=B stop-first-here=C; wait 10m", "B"}, {"goal 5 stable=A#1 withdrawn=B stop-first-here=B; wait 10s", "A"}} {
		if w.play(step[0]); w.m.serving().GetRelease().GetBuild() != step[1] {
			t.Errorf("after %q, the host reports %s", step[0], describe(w.m.Report()))
		}
	}
}
