package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

// The comparison is a limit, such as max. In the outage every host is above it, whichever build it runs.
func TestBugX71AnOutageThatBreaksALimitBarsASoundBuild(t *testing.T) {
	r := newComparisonRig(t, []float64{25, 100}, func(*rollout.Analysis) bool { return true })
	r.land("sound")
	if r.runFor(time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
