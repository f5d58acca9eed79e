package rollout_test

import (
	"testing"
	"time"
)

func TestBugM3ASoundCommitWaitsForTheFixOfALateFault(t *testing.T) {
	w := newWorldWithALateFault(t)
	w.merge("late")
	w.runUntil("its bar", func() bool { return len(w.Svc().Bars) > 0 })
	w.merge("sound")
	w.wantLive("sound", 30*time.Minute)
}
