package explore

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// RevertsInOrder counts the rollouts that took a reverted change from the backend.
const RevertsInOrder = "reverts of a live change that reached the backend"

// checkRevertOrder demands that no new rollout of the backend takes a reverted change away while the frontend's hosts have it.
func (k *chainChecker) checkRevertOrder(svc *state.Service, release *api.Release) {
	if svc.Name() != backend || k.admitted[release.Rollout] {
		return
	}
	for _, lost := range without(k.changesOf(svc.Stable()), k.changesOf(release)) {
		if !k.w.source.isReverted(lost) || !slices.Contains(k.live(backend), lost) {
			continue
		}
		if k.w.counts[RevertsInOrder]++; slices.Contains(k.live(frontend), lost) {
			k.w.violate("order", "%s of %s takes %s away, which %s still has", release.Rollout, backend, lost.id, frontend)
		}
	}
}
