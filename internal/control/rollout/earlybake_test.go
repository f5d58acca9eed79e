package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAnEarlyWaveDoesNotPassOnReportsFromBeforeTheEndOfItsBake(t *testing.T) {
	r := newRig(t, 10, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 10_000})
	r.ending(r.ship("v1"))
	v2 := r.ship("v2")
	r.runUntil("the first wave", func() bool { return len(r.exposed(v2)) > 0 })
	r.runFor(8 * time.Second)

	// The relay goes on passing the last report of a host that has frozen.
	first := r.exposed(v2)[0]
	first.mute = true
	r.runFor(fleet.ReportLife)
	if len(v2.Waves) > 1 {
		t.Fatal("the second wave has opened")
	}
	first.mute = false
	if ending := r.ending(v2); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("once the host answers, the ending is %v", ending)
	}
}

func TestHostsThatCannotCheckTheStableBuildDoNotExcuseABadOne(t *testing.T) {
	for unchecked, want := range map[bool]api.Cause{true: api.Cause_CAUSE_VERDICT, false: api.Cause_CAUSE_INCIDENT} {
		r := newRig(t, 10, &api.Policy{WavesPercent: []float64{20, 100}, BakeMs: 10_000})
		v1 := r.ship("v1")
		r.ending(v1)
		r.crashes = is("v2")
		v2 := r.ship("v2")
		r.runUntil("the first wave", func() bool { return len(r.exposed(v2)) > 0 })

		others := roaring.New()
		for _, h := range r.hosts {
			if !h.started[v2.Id] {
				others.Add(h.Number)
			}
		}
		r.lie = func(a *api.Aggregate) {
			for _, set := range a.Facts {
				if set.Fact.Kind == api.Fact_KIND_HEALTHY && set.Fact.Subject == v1.Release.Id {
					set.Fact.Kind = api.Fact_KIND_SERVES
				}
			}
			if unchecked {
				a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_UNCHECKED}, Hosts: fleet.EncodeHosts(others)})
			}
		}
		if ending := r.ending(v2); ending.Cause != want {
			t.Errorf("with unchecked %t, the ending is %v", unchecked, ending)
		}
	}
}
