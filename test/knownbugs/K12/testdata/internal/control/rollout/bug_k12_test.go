package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestBugK12TwoBadCommitsHideThatThreeOthersWorkTogether(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.failsWhen(func(t tree) bool { return t.hasBad() || t.isEntangled() })
	w.merge("x bad1 y bad2 z")
	w.wantEntangledLive(false)
}

func TestBugK12AFixInOtherFilesComesDuringTheLastRoundOnABusyBranch(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	next := w.Time
	w.watch = func() {
		if e := w.Entry("broken"); e != nil && e.Convicted && !e.AwaitsFix && !slices.Contains(w.merged, "fix") {
			w.merge("fix")
		} else if w.Time >= next {
			next += 3 * time.Second
			w.merge(fmt.Sprint("c", len(w.merged)))
		}
	}
	w.merge("broken")
	if w.runFor(3 * time.Minute); w.reverted != nil {
		t.Error("the commit was reverted on top of its fix")
	}
}
