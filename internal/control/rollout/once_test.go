package rollout_test

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestNoSingleRunGoesToAHostThatAwaitsItsTurnToDrain(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Must(&api.Command{Kind: &api.Command_ApplyService{
		ApplyService: &api.Service{Name: service, Run: &api.Run{Command: []string{"./migrate"}, Once: true}},
	}})
	r.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{
		ChangeNode: &api.ChangeNodeRequest{Name: "h1", Action: api.ChangeNodeRequest_ACTION_DRAIN, Reason: "a test"},
	}})
	offer := &api.Fact{Kind: api.Fact_KIND_OFFERS_RUN, Subject: fleet.OfferOf(r.ship("migration").Id, "ticket")}
	r.lie = func(a *api.Aggregate) {
		a.Facts = append(a.Facts, &api.FactSet{Fact: offer, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1, 2, 3))})
	}
	r.runUntil("the permit", func() bool { return r.Svc().PermittedRun() != nil })
	if r.Svc().PermittedRun().Host == "h1" {
		t.Error("the host that is to be drained has the run")
	}
}
