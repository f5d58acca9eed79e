package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Every host has failures of the stable build from an outage that is over. Three of four are silent while the first starts a bad build.
func TestBugX115OldFailuresOfHostsThatWereSilentMakeAnIncident(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000})
	v1 := r.ship("v1")
	wantSuccess(t, r.ending(v1))
	r.lie = func(aggregate *api.Aggregate) {
		up := roaring.New()
		for _, h := range r.hosts {
			if !h.dead {
				up.Add(h.Number)
			}
		}
		for _, fact := range []*api.Fact{{Kind: api.Fact_KIND_KEEPS_FAILING}, {Kind: api.Fact_KIND_FAILURES, Count: 2}} {
			fact.Subject = v1.Id
			aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: fact, Hosts: fleet.EncodeHosts(up)})
		}
	}
	r.runFor(5 * time.Second)
	r.crashes = is("v2")
	for _, h := range r.hosts[1:] {
		h.dead = true
	}
	v2 := r.ship("v2")
	r.runUntil("a start", func() bool { return len(r.exposed(v2)) > 0 })
	r.runFor(time.Second)
	for _, h := range r.hosts {
		h.dead = false
	}
	r.wantEnd(v2, api.Cause_CAUSE_VERDICT, time.Minute)
	if r.runFor(5 * time.Second); r.inIncident() {
		t.Errorf("the incidents are %v", r.Svc().Incidents)
	}
}
