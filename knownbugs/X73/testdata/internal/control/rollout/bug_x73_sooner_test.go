package rollout_test

import (
	"testing"
	"time"
)

// A database is down for two minutes. The commit notices that as it starts, and every other build after two bakes.
func TestBugX73AnOutageThatACommitNoticesSoonerGetsItReverted(t *testing.T) {
	r := newRevertingRig(t)
	outageEnds, soon := r.Time+2*time.Minute, is("sound")
	r.crashes = func(h *host, build string) bool { return r.Time < outageEnds && soon(h, build) }
	began := r.Time
	r.afterStep = func() {
		for _, h := range r.hosts {
			if h.serving != nil && r.Time < outageEnds && r.Time > max(began, h.since, h.failedAt)+2*canaryBake {
				h.fail(h.serving)
			}
		}
	}
	r.land("sound")
	for r.Time < outageEnds {
		if r.step(); r.mayRevert("sound") {
			t.Fatal("the commit is to be reverted, because of an outage that its parent feels too")
		}
	}
}
