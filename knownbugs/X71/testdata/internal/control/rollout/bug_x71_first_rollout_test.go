package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

// There is no stable build to hold to the limit.
func TestBugX71AnOutageThatBreaksALimitBarsAFirstBuild(t *testing.T) {
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 20_000, Comparisons: []*api.Comparison{byLimit}})
	r.compare = func(*rollout.Analysis) rollout.Finding { return rollout.Finding{Result: rollout.Bad} }
	r.land("sound")
	if r.runFor(time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
