package rollout_test

import (
	"testing"
	"time"
)

// Each outage ends the new programs of a wave, spares the old ones, and is over once the build has been barred.
func TestBugLC5TwoOutagesInWavesHaveASoundCommitHeld(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return len(w.Svc().Bars) < 2 && t.has("sound") && !w.isCanary(h) }
	w.merge("sound")
	w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("later")
	if w.runFor(10 * time.Minute); w.Entry("sound").HeldByWaves() {
		t.Error(w.whereIs("sound").Explanation)
	}
}
