package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// The culprit crashes a second after it is ready, and its parent takes three to become ready.
func TestBugX39ACulpritThatFailsBeforeItsParentIsReadyIsNeverConvicted(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.afterStep = func() {
		for _, h := range r.hosts {
			notReady := func(c *api.CanaryRun) bool {
				return c.Control && c.Id == h.serving.GetRollout() && r.Time.Milliseconds() < c.Opened.GetFleetMs()+3000
			}
			if slices.ContainsFunc(r.Svc().CurrentCanaryRuns(), notReady) {
				h.serving = nil
			} else if h.serving.GetBuild() == statetest.BuildID("bad") && r.Time-h.since > time.Second {
				h.fail(h.serving)
			}
		}
	}
	r.land("bad")
	if r.runFor(10 * time.Minute); !r.Svc().Line().Head().Convicted {
		t.Errorf("there is no conviction; the service is waiting for %s", r.waitingFor())
	}
}
