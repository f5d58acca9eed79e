package buildqueue

import (
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ExtendTryoutClaim is ExtendClaim for the build of a tryout. Builders learn of that from its service, and the first to ask gets it.
func (q *Queue) ExtendTryoutClaim(at *api.Stamp, builder, service, job string) bool {
	svc, err := q.state.Service(service)
	wanted := err == nil && svc.Tryout(strings.TrimPrefix(job, fleet.TryoutPrefix)).GetTryout().GetState() == api.Tryout_STATE_BUILDING
	now, key := fleet.Millis(at.FleetMs), claimKey{service, job}
	q.noteActive(now, builder)
	claim := q.claims[key]
	if claim == nil || claim.expires <= now {
		claim = &Claim{Builder: builder, Since: now, blocks: true}
	}
	if !wanted || claim.Builder != builder {
		return false
	}
	claim.expires, q.claims[key] = now+claimLife, claim
	return true
}
