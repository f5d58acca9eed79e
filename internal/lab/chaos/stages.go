package chaos

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// AddStages adds a service that goes region by region. The last region is the one in which some builds fail alone.
func AddStages(s *scenario.Scenario) error {
	s.Services = append(s.Services, scenario.Service{
		Name: "shop", SizeMB: 1, WavesPercent: []float64{50, 100}, Bake: 0.5, Deadline: 45, RollbackDeadline: 20,
		Stages: []scenario.Stage{{Region: "us-east"}, {Region: "eu-west", Soak: 2}, {Region: "ap-south", Approval: true}},
	})
	return s.Complete()
}

// keepApproving approves each release a few seconds after it has reached a gate, until ctx ends.
func (o *operator) keepApproving(ctx context.Context) {
	for len(o.Stages) > 0 && wait.Sleep(ctx, 3*time.Second) {
		service, _ := o.bed.API.GetService(ctx, &api.GetServiceRequest{Service: o.Name})
		for _, stage := range service.GetStages() {
			if len(stage.Waiting) > 0 && stage.Waiting[0].NeedsApproval {
				testbed.Order(ctx, func(key string) (*api.Rollout, error) {
					return o.bed.API.Approve(ctx, &api.ApproveRequest{Key: key, Service: o.Name, Rollout: stage.Waiting[0].Rollout})
				})
			}
		}
	}
}

// endsJourney reports whether a rollout takes the build of the last shipment to the service's last stage.
func (o *operator) endsJourney(r *api.Rollout) bool {
	if int(r.StageIndex) != max(0, len(o.Stages)-1) {
		return false
	}
	shipped := o.shipments[len(o.shipments)-1].State().Rollout
	for _, first := range o.Rollouts(0) {
		if first.Id == shipped {
			return r.Id == shipped || r.StageIndex > 0 && r.Release.Sequence == first.Release.Sequence
		}
	}
	return false
}
