package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// Each of two outages ends the new program on a wave's hosts, fails its restart, and is over when they start the stable build.
func TestBugT3AnOutageInEachOfTwoRolloutsBarsASoundBuild(t *testing.T) {
	r := newRig(t, 12, threeWaves())
	r.land("base")
	r.untilShipped("base")
	r.failOnlyUnderTraffic()
	r.land("sound")
	for range 2 {
		r.runUntil("a rollout", func() bool { return r.Svc().Running() != nil })
		rollout := r.Svc().Running()
		r.crashes = is("sound")
		r.ending(rollout)
		r.crashes = is()
		if r.Svc().Barred(rollout.Release.Build) != nil {
			t.Fatalf("the build is barred: %s", rollout.Ending.Reason)
		}
	}
}

// In the first rollout one host has an accident. Another crashes once and is well again, which looks like a host with less traffic.
func TestBugT3TwoAccidentsInOneRolloutAndAnOutageInTheNextBarASoundBuild(t *testing.T) {
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: 20_000})
	r.ending(r.ship("v1"))
	v2 := r.ship("v2")
	r.failOnlyUnderTraffic()
	r.awaitBake(v2)
	r.exposed(v2)[1].fail(v2.Release)
	r.runFor(5 * time.Second)
	unlucky := r.exposed(v2)[0]
	r.crashes = func(h *host, build string) bool { return h == unlucky && is("v2")(h, build) }
	unlucky.fail(v2.Release)
	r.ending(v2)
	r.crashes = is()
	r.runFor(3 * time.Minute)
	r.crashes = is("v2")
	if ending := r.ending(r.ship("v2")); len(r.Svc().Bars) > 0 {
		t.Errorf("the build is barred: %s", ending.Reason)
	}
}
