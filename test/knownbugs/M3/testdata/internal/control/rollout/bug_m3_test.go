package rollout_test

import (
	"testing"
	"time"
)

func TestBugM3ASoundCommitWaitsForTheFixOfAFaultThatOnlyWavesShow(t *testing.T) {
	w := newWorld(t)
	w.failsOn = func(h *host, t tree) bool { return t.hasBad() && !w.isCanary(h) }
	w.merge("bad")
	w.runUntil("its bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("sound")
	w.wantLive("sound", 30*time.Minute)
}
