package rollout_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAfterALossAHostIsToldOfABarredBuild(t *testing.T) {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}})
	good := r.ship("good")
	r.ending(good)
	bad := r.ship("bad")
	r.ending(bad)
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByOperator: true}}})
	r.elect()
	for release, want := range map[string]bool{good.Release.Id: false, bad.Release.Id: true} {
		grant := r.leader.Grant(r.Stamp(), &api.AskBatch{Wanted: []*api.Activation{{Service: service, Release: release}}})
		if fleet.Revoking(grant, service, fleet.Scope{Release: release}) != want || len(grant.Allowed)+len(grant.Changing) > 0 {
			t.Errorf("for %s, the answer is %v", release, grant)
		}
	}
}

func TestTheSilentStoresOfOneRegionHideNoService(t *testing.T) {
	r := newRig(t, 1, nil)
	r.leader.Inventory("store-a", &api.Inventory{})
	cmd := &api.Command{Service: "web", Kind: &api.Command_ApplyService{}}
	if _, _, err := r.leader.Order(r.Stamp(), cmd); err != nil || cmd.Forgotten {
		t.Errorf("it counts as forgotten: %v", err)
	}
}
