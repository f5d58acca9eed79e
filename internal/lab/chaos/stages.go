package chaos

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// AddStages adds a service that goes region by region. The last region is the one in which some builds fail alone. If the fleet
// has canaries by then, it also adds a service with both canaries and stages.
func AddStages(s *scenario.Scenario) error {
	stages := []scenario.Stage{{Region: "us-east"}, {Region: "eu-west", Soak: 2}, {Region: "ap-south", Approval: true}}
	if s.Fleet.HasCanaries() {
		s.Services = append(s.Services, scenario.Service{
			Name: "news", SizeMB: 1, Build: 0.5, WavesPercent: []float64{50, 100}, Bake: 1, Deadline: 90, RollbackDeadline: 20,
			Canary: scenario.Canary{Groups: 2, HostsPerGroup: 2}, OnCulprit: scenario.OnCulpritRevert, Stages: stages,
		})
	}
	s.Services = append(s.Services, scenario.Service{
		Name: "shop", SizeMB: 1, WavesPercent: []float64{50, 100}, Bake: 0.5, Deadline: 45, RollbackDeadline: 20,
		Stages: stages,
	})
	return s.Complete()
}

// keepApproving approves each release a few seconds after it has reached a gate, until ctx ends. It also thaws a service that a
// verdict in a later stage has frozen.
func (o *operator) keepApproving(ctx context.Context) {
	for len(o.Stages) > 0 && wait.Sleep(ctx, 3*time.Second) {
		service, _ := o.bed.API.GetService(ctx, &api.GetServiceRequest{Service: o.Name})
		if strings.Contains(service.GetFrozenBecause(), "rejected in stage") {
			_ = o.thaw(ctx) // If that fails, the next turn tries again.
		}
		for _, stage := range service.GetStages() {
			if i := slices.IndexFunc(stage.Waiting, (*api.GateStatus).GetNeedsApproval); i >= 0 {
				testbed.Order(ctx, func(key string) (*api.Rollout, error) {
					return o.bed.API.Approve(ctx, &api.ApproveRequest{Key: key, Service: o.Name, Rollout: stage.Waiting[i].Rollout})
				})
			}
		}
	}
}

// hasStoppedABuild reports whether the service is frozen because a new build was rolled back. Nothing older than the head may go on then.
func (o *operator) hasStoppedABuild(ctx context.Context) bool {
	service, _ := o.bed.API.GetService(ctx, &api.GetServiceRequest{Service: o.Name})
	return slices.ContainsFunc(o.Rollouts(0), func(r testbed.Rollout) bool {
		return strings.HasPrefix(service.GetFrozenBecause(), "rollout "+r.Id+" ") && r.Release.Build != r.Previous.GetBuild()
	})
}

// unbarInnocentHead does what `status` advises if the head of the branch has been withdrawn only because an older, bad release ahead
// of it has failed in a later stage. A bar that the head has earned itself stays.
func (o *operator) unbarInnocentHead(ctx context.Context) {
	if len(o.Stages) == 0 || !o.HasSource() {
		return
	}
	service, _ := o.bed.API.GetService(ctx, &api.GetServiceRequest{Service: o.Name})
	for _, bar := range service.GetBarred() {
		isHead := func(r testbed.Rollout) bool { return r.Release.Build == bar.Build && o.isHead(r.Release.Commit) }
		if strings.HasPrefix(bar.Reason, "withdrawn because it came after") && slices.ContainsFunc(o.Rollouts(0), isHead) {
			o.untidy.liftBar(ctx, bar.Build)
		}
	}
}

// endsJourney reports whether a rollout takes the head of the branch, or the build of the last shipment, to the service's last stage.
func (o *operator) endsJourney(r *api.Rollout) bool {
	switch {
	case int(r.StageIndex) != max(0, len(o.Stages)-1):
		return false
	case o.HasSource():
		return o.isHead(r.Release.Commit)
	}
	// The build is fresh, so any other rollout of it follows from the shipment: in a later stage, or with later settings.
	shipment := o.shipments[len(o.shipments)-1].State()
	return shipment.Rollout != "" && r.Release.Build == shipment.Build
}
