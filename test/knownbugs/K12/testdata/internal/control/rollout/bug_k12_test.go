package rollout_test

import (
	"slices"
	"testing"
	"time"
)

func TestBugK12AFixThatComesJustBeforeTheRevertIsNotTried(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	w.watch = func() {
		if e := w.Entry("broken"); e != nil && e.Convicted && !e.AwaitsFix && !slices.Contains(w.merged, "fix") {
			w.merge("fix")
		}
	}
	w.merge("broken")
	w.runUntil("the round that decides", func() bool {
		trial := w.Entry("broken").Trial
		return trial.GetOpen().GetBegan().GetFleetMs() >= trial.GetBegan().GetFleetMs()+60_000
	})
	w.merge("a b c")
	if w.runFor(3 * time.Minute); w.reverted != nil {
		t.Errorf("the branch is %v", w.merged)
	}
}

func TestBugK12TwoBadCommitsHideThatThreeOthersWorkTogether(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.failsWhen(func(t tree) bool { return t.hasBad() || t.isEntangled() })
	w.merge("x bad1 y bad2 z")
	w.wantEntangledLive(false)
}
