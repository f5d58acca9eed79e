package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Throughout the outage, every query about the stable build times out, and none about the new one.
func TestBugX71AnOutageWithoutDataOfTheStableBuildBarsASoundOne(t *testing.T) {
	r := newGaugeRig(t, byLimit, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.New.Build == q.Old.Build {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Bad}
	}
	r.land("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}

// The limit may lack data, and the one query about the stable build alone times out.
func TestBugX71AnOutageThatBreaksALimitWhichMayLackDataBarsASoundBuild(t *testing.T) {
	mayLackData := fleet.ShallowCopy(byLimit)
	mayLackData.PassIfMissing = true
	r := newGaugeRig(t, mayLackData, 20*time.Second, func(*rig, *host) bool { return false })
	r.compare = func(*rollout.Analysis) rollout.Finding {
		if len(r.Svc().Running().GetWaves()) == 0 {
			return rollout.Finding{}
		}
		return rollout.Finding{Result: rollout.Bad}
	}
	r.land("sound")
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
