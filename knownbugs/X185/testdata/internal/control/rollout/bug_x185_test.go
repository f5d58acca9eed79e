package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The first rollout begins in an outage, and a bare majority ends it. An hour after the outage comes a build that is bad once every host has it.
func TestBugX185ABadBuildPassesAComparisonWithAnOutageLongPast(t *testing.T) {
	outage := false
	r := newGaugeRig(t, byRatio, 20*time.Second, func(r *rig, _ *host) bool {
		return outage || r.allHave(func(release *api.Release) bool { return release.Commit == "bad" })
	})
	r.Svc().Spec.Policy.DeadlineMs = 120_000
	outage = true
	r.runFor(time.Minute)
	shipped := r.ship("sound")
	r.untilWave(2)
	r.hosts[7].dead, r.cannotMakeDurable = true, true
	wantCause(t, r.ending(shipped), api.Cause_CAUSE_UNCONFIRMED)
	outage, r.hosts[7].dead, r.cannotMakeDurable = false, false, false
	r.elect()
	r.runFor(time.Hour)
	r.land("bad")
	if r.runFor(10 * time.Minute); r.stageOf("bad") == "live" {
		t.Errorf("the bad build's rollout ended with %v", r.Svc().Latest().Ending)
	}
}
