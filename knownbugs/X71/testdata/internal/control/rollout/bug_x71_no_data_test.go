package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

// Throughout the outage, every query about the stable build times out, and none about the new one.
func TestBugX71AnOutageWithoutDataOfTheStableBuildBarsASoundOne(t *testing.T) {
	r := newGaugeRig(t, byLimit, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.New.Build == q.Old.Build {
			return rollout.Finding{Unanswered: true}
		}
		return rollout.Finding{Result: rollout.Bad}
	}
	r.land("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
