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

// The group in which a commit has first lost may be busy when its second round is due.
func TestTheControlRunsWhereTheSuspectHasFirstLost(t *testing.T) {
	for _, every := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			w := newWorld(t)
			w.merge("bad")
			trial := func() *api.Trial { return w.Svc().CommitByID("bad").Trial }
			var firstLostOn, controls []string
			w.watch = func() {
				if trial().GetLosses() != 1 {
					return
				}
				for _, run := range w.Svc().CurrentCanaryRuns() {
					if firstLostOn = trial().LostOn; run.Trial == "bad" && run.Control {
						controls = run.Hosts
					}
				}
			}
			for i := 0; i < 100 && trial().GetLosses() < 2; i++ {
				w.merge(fmt.Sprint("c", i))
				w.runFor(every)
			}
			if trial().GetLosses() < 2 || !slices.Contains(controls, firstLostOn[0]) {
				t.Errorf("it first lost on %v, which may be sick, and the next control ran on %v", firstLostOn, controls)
			}
		})
	}
}
