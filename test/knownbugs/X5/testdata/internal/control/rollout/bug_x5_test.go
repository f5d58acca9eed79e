package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Two hosts of a wave share a rack, which loses its power twice.
func TestBugX5TwoPowerCutsOnEachOfTwoHostsBarASoundBuild(t *testing.T) {
	r, v2 := secondRollout(t, 40, 20*time.Second)
	r.runUntil("the second wave", func() bool { return len(r.exposed(v2)) == 20 })
	rack := r.exposed(v2)[:2]
	down := fleet.EncodeHosts(roaring.BitmapOf(rack[0].Number, rack[1].Number))
	r.lie = func(a *api.Aggregate) {
		a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_WENT_DOWN_TWICE, Subject: v2.Id}, Hosts: down})
	}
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
