package buildqueue

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ExtendHotfixClaim is ExtendClaim for the build of a hotfix. Builders learn of that from its service, and the first to ask gets it.
// It gives way to no other job.
func (q *Queue) ExtendHotfixClaim(at *api.Stamp, builder, service, job string) bool {
	now := fleet.Millis(at.FleetMs)
	q.noteActive(now, builder)
	svc, err := q.state.Service(service)
	if err != nil {
		return false
	}
	h, key := svc.PendingHotfix(), claimKey{svc.Name(), job}
	claim := q.claims[key]
	if claim == nil || claim.expires <= now {
		claim = &Claim{Builder: builder, Since: now, blocks: true}
	}
	if h == nil || h.Build != "" || job != fleet.HotfixJobPrefix+h.Id || claim.Builder != builder {
		return false
	}
	claim.expires, q.claims[key] = now+claimLife, claim
	return true
}
