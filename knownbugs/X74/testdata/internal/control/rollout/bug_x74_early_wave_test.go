package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// The query looks back for five minutes without saying so. The fix's first wave takes the hosts that have just had the bad build.
func TestBugX74AFixIsBarredForWhatTheBuildBeforeItDidOnItsHosts(t *testing.T) {
	r := newGaugeRig(t, ratioOf(1.1), 5*time.Minute, func(_ *rig, h *host) bool { return h.serving.GetCommit() == "bad" })
	r.land("bad")
	r.runUntil("a bar", func() bool { return len(r.Svc().Bars) > 0 })
	r.land("fix")
	if r.runFor(time.Minute); r.Svc().Barred(statetest.BuildID("fix")) != nil {
		t.Error("the fix has been barred")
	}
}
