package rollout_test

import (
	"testing"
	"time"
)

// The commit is the first to use a database, which is down for two minutes.
func TestBugX73AnOutageThatOnlyOneCommitFeelsGetsItReverted(t *testing.T) {
	r := newRevertingRig(t)
	outageEnds, usesIt := r.Time+2*time.Minute, is("sound")
	r.crashes = func(h *host, build string) bool { return r.Time < outageEnds && usesIt(h, build) }
	r.land("sound")
	if r.runFor(3 * time.Minute); r.mayRevert("sound") {
		t.Error("the commit is to be reverted, because of an outage")
	}
}
