package rollout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestASickCanaryThatJoinsALoneOneDoesNotCompleteAConviction(t *testing.T) {
	for _, sick := range []bool{true, false} {
		t.Run(fmt.Sprint("sick=", sick), func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.hosts[1].dead, r.crashes = true, is("bad")
			r.runFor(2 * fleet.ReportLife)
			r.land("bad")
			trial := func() *api.Trial { return r.Svc().CommitByID("bad").Trial }
			r.runUntil("two losses", func() bool { return trial().GetLosses() == 2 })
			r.hosts[1].dead = false
			r.runUntil("a loss on the second canary", func() bool { return slices.Contains(trial().LostOn, "h2") })
			r.crashes = func(h *host, build string) bool { return is("bad")(h, build) || sick && h.Name == "h2" }
			if r.runFor(5 * time.Minute); len(trial().LostOn) < 2 != sick {
				t.Errorf("it counts as having lost on %v", trial().LostOn)
			}
		})
	}
}
