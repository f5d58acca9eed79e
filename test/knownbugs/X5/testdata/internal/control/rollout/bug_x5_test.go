package rollout_test

import (
	"testing"
	"time"
)

// Two hosts of a wave share a dependency, which fails twice and each time ends their programs.
func TestBugX5TwoAccidentsOnEachOfTwoHostsBarASoundBuild(t *testing.T) {
	r, v2 := secondRollout(t, 40, 20*time.Second)
	r.runUntil("the second wave", func() bool { return len(r.exposed(v2)) == 20 })
	rack := r.exposed(v2)[:2]
	for range 2 {
		for _, h := range rack {
			h.fail(v2.Release)
		}
		r.runFor(time.Second)
	}
	if ending := r.ending(v2); r.Svc().Barred(v2.Release.Build) != nil {
		t.Errorf("the build is barred: %s", ending.Reason)
	}
}
