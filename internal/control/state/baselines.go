package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// BaselineIn returns what a stage's last wave was last compared with, or nil.
func (svc *Service) BaselineIn(stage uint32) *api.Baseline {
	return at(svc.Baselines, slices.IndexFunc(svc.Baselines, func(b *api.Baseline) bool { return b.Stage == stage }))
}

// recordBaseline replaces that of the same stage. It does nothing with nil.
func (svc *Service) recordBaseline(baseline *api.Baseline) {
	if baseline != nil {
		others := slices.DeleteFunc(slices.Clone(svc.Baselines), func(b *api.Baseline) bool { return b.Stage == baseline.Stage })
		svc.Baselines = append(others, baseline)
	}
}
