package rollout_test

import (
	"testing"
	"time"
)

// The query looks back for ten minutes without saying so, as through a recording rule. After the pause its figure is still rising.
func TestBugX71OneOutageBarsASoundBuildIfTheQueryLooksFarBack(t *testing.T) {
	outage := false
	r := newGaugeRig(t, ratioOf(1.05), 10*time.Minute, func(*rig, *host) bool { return outage })
	r.land("sound")
	r.untilWave(2)
	outage = true
	if r.runFor(10 * time.Minute); len(r.Svc().Bars) > 0 {
		t.Errorf("one outage has brought %v", r.Svc().Bars)
	}
}
