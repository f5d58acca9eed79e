package track

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// BaselineIn returns what a stage's last wave was last compared with, or nil.
func (tr *Track) BaselineIn(stage uint32) *api.Baseline {
	return lists.At(tr.Baselines, slices.IndexFunc(tr.Baselines, func(b *api.Baseline) bool { return b.Stage == stage }))
}

// recordBaseline replaces that of the same stage. It does nothing with nil.
func (tr Editor) recordBaseline(baseline *api.Baseline) {
	if baseline != nil {
		others := slices.DeleteFunc(slices.Clone(tr.Baselines), func(b *api.Baseline) bool { return b.Stage == baseline.Stage })
		tr.Baselines = append(others, baseline)
	}
}
