package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugK17AHiddenRangeHoldsABadBuildAgainstItsFix(t *testing.T) {
	command := &api.Comparison{Name: "command", Command: []string{"check-the-last-hour"}}
	harmed := false
	r := newGaugeRig(t, command, time.Hour, func(*rig, *host) bool { return harmed })
	r.shipEach("bad")
	harmed = true
	r.runFor(10 * time.Minute)
	harmed = false
	r.land("fix")
	if r.runFor(30 * time.Minute); r.Svc().CommitByID("fix").Shipped == nil {
		t.Errorf("the bars are %v, and it waits for %s", r.Svc().Bars, r.waitingFor())
	}
}
