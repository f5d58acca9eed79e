package rollout

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// readsUntriedData reports whether the release reads some data that no stable release does. That data has succeeded without a program,
// so it may as well be at fault, and the stable release is no control.
func (p *progress) readsUntriedData() bool {
	if len(p.Release.Run.GetReads()) == 0 {
		return false
	}
	return slices.ContainsFunc(p.State.Services(), func(data *state.Service) bool {
		if data.Deleted || len(fleet.ReadsOf(p.Release.Run, data.Spec)) == 0 || !data.Members().Intersects(p.assigned) {
			return false
		}
		hasTriedIt := func(reader *state.Service) bool { return len(fleet.ReadsOf(reader.Stable().GetRun(), data.Spec)) > 0 }
		return !slices.ContainsFunc(p.State.Readers(data), hasTriedIt)
	})
}
