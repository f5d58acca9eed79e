package rollout_test

import (
	"testing"
	"time"
)

func TestBugM45TheRevertsOfSeveralCulpritsAreLate(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.merge("bad1 bad2 bad3 bad4 bad5")
	due := w.Time + time.Minute
	if w.runUntil("five reverts", func() bool { return len(w.reverted) == 5 }); w.Time > due+10*canaryBake {
		t.Errorf("the last was %v late, with a bake of %v", w.Time-due, canaryBake)
	}
}
