package rollout_test

import (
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
