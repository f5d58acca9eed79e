package rollout_test

import (
	"testing"
	"time"
)

// The first outage stalls two rollouts. The second begins in the last wave of the third, after the pause.
func TestBugX71TwoOutagesBarASoundBuild(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, time.Minute, func(*rig, *host) bool { return outage })
	r.land("sound")
	r.untilWave(2)
	outage = true
	r.runFor(2 * time.Minute)
	outage = false
	r.untilWave(2)
	outage = true
	if r.runFor(time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("two outages have brought %v", r.Svc().Bars)
	}
}
