package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugK36ARolloutSucceedsWithMachinesThatNobodyWatches(t *testing.T) {
	r := newRig(t, 3, &api.Policy{})
	r.afterStep = func() {
		copies := &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_CLONED, Subject: "h1: a, b"}, Hosts: fleet.EncodeHosts(r.Counted(r.Svc()))}
		_ = r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Facts: []*api.FactSet{copies}}}})
	}
	ending := r.ending(r.ship("v1"))
	if len(r.leader.CountHosts(api.Fact_KIND_CLONED)) > 0 && ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("the leader knows of the copies, and says: %s", ending.Reason)
	}
}
