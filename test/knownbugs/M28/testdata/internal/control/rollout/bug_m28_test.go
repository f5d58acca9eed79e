package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugM28AStolenRelayRollsASoundBuildBack(t *testing.T) {
	r := newRig(t, 120, threeWaves())
	r.ending(r.ship("v1"))
	v2 := r.ship("v2")
	r.lie = func(a *api.Aggregate) {
		for _, kind := range []api.Fact_Kind{api.Fact_KIND_FAILED, api.Fact_KIND_GAVE_UP, api.Fact_KIND_FALLBACK_STARTS} {
			a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: kind, Subject: v2.Id}, Hosts: fleet.EncodeHosts(r.Svc().Counted())})
		}
	}
	if ending := r.ending(v2); ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("no host has failed, and it is rolled back: %s", ending.Reason)
	}
}
