package buildqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ClaimRevert gives a builder a culprit to revert, or nil. One builder at a time works on a branch, since two would only get
// in each other's way. It is harmless if they do: git accepts one push, and the other builder then finds that revert.
func (q *Queue) ClaimRevert(at *api.Stamp, builder string) *api.RevertJob {
	now := fleet.Millis(at.FleetMs)
	// Services take turns, so that a repository which cannot be reached holds up no other.
	services := q.state.Services()
	slices.SortStableFunc(services, func(a, b *state.Service) int { return cmp.Compare(q.lastRevert(a), q.lastRevert(b)) })
	for _, svc := range services {
		if claim := q.reverting[svc.Name()]; claim != nil && claim.Builder != builder && claim.expires > now {
			continue
		}
		culprits := q.backlogOf(svc).toRevert
		i := slices.IndexFunc(culprits, func(c *api.Commit) bool {
			return mayRevert(svc, c, builder) && !svc.ProposalIsCurrent(c) && !svc.MayBeFixed(c)
		})
		if i < 0 {
			delete(q.reverting, svc.Name())
			continue
		}
		q.reverting[svc.Name()] = &Claim{Builder: builder, Since: now, expires: now + claimLife}
		return svc.RevertJob(culprits[i])
	}
	return nil
}

func (q *Queue) lastRevert(svc *state.Service) time.Duration {
	return cmp.Or(q.reverting[svc.Name()], &Claim{}).Since
}

// ConfirmRevert answers a builder that is about to push the revert of a culprit and of the commits that conflict with it.
func (q *Queue) ConfirmRevert(at *api.Stamp, builder string, req *api.ExtendClaimRequest) *api.ExtendClaimResponse {
	svc, err := q.state.Service(req.Service)
	if err != nil || !mayRevert(svc, svc.CommitByID(req.Commit), builder) {
		return &api.ExtendClaimResponse{Lost: true}
	}
	return &api.ExtendClaimResponse{Wait: svc.MayBeFixed(svc.CommitByID(req.Commit))}
}

// mayRevert is false for a frozen service, since an operator has then asked that nothing be changed.
func mayRevert(svc *state.Service, c *api.Commit, builder string) bool {
	return svc.RevertWanted(c) && svc.FrozenBecause == "" && !slices.Contains(c.Revert.RefusedOn, builder)
}
