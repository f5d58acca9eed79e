package rollout_test

import "testing"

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
