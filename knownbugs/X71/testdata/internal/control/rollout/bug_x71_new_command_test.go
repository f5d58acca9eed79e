package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The stable build has never passed the command, so its failing now would not show an outage.
func TestBugX71AnOutageThatBreaksANewCommandBarsASoundBuild(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, 20*time.Second, func(*rig, *host) bool { return outage })
	policy := fleet.ShallowCopy(r.Svc().Spec.Policy)
	policy.Comparisons = []*api.Comparison{byCommand}
	r.Svc().Spec.Policy = policy
	outage = true
	r.land("sound")
	if r.runFor(time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
