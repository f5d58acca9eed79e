package track

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A rollout of data that restarts programs has its hosts take turns, if the programs' own rollouts do. It takes over the replicas that
// their shards must keep. Package rollout then holds each turn against the programs' bounds.

// policyForRollout returns the policy of a rollout that is accepted now.
func (tr *Track) policyForRollout() *api.Policy {
	if !fleet.IsDataService(tr.Spec.GetRun()) {
		return tr.Spec.Policy
	}
	bounds := tr.registry.ReadersBounds(tr.Name())
	if len(bounds) == 0 {
		return tr.Spec.Policy
	}
	policy := fleet.ShallowCopy(tr.Spec.Policy)
	if policy.MaxUnavailable == nil {
		policy.MaxUnavailable = &api.Amount{Percent: 100}
	}
	policy.MinHealthy = map[string]uint32{}
	maps.Copy(policy.MinHealthy, tr.Spec.Policy.MinHealthy)
	policy.MaxUnavailablePer = map[string]*api.Amount{}
	maps.Copy(policy.MaxUnavailablePer, tr.Spec.Policy.MaxUnavailablePer)
	for _, bound := range bounds {
		isBounded := slices.ContainsFunc(fleet.LabelBounds(policy), func(own fleet.LabelBound) bool { return own.Label == bound.Label })
		switch {
		case bound.Implied && !isBounded: // It keeps one replica, unless the shard has no other.
			policy.MaxUnavailablePer[bound.Label] = &api.Amount{Percent: 100}
		case !bound.Implied && bound.Keep > 0:
			policy.MinHealthy[bound.Label] = max(policy.MinHealthy[bound.Label], uint32(bound.Keep))
		}
	}
	return policy
}

// Bounds returns the policy whose bounds hold between rollouts.
func (tr *Track) Bounds() *api.Policy { return tr.policyForRollout() }
