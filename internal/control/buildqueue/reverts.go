package buildqueue

import (
	"cmp"
	"maps"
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
	maps.DeleteFunc(q.reverting, func(service string, claim *Claim) bool {
		svc, err := q.state.Service(service)
		return (claim.Builder == builder || claim.expires <= now) && (err != nil || !q.hasCulprits(svc))
	})
	// Services take turns, so that a repository which cannot be reached holds up no other.
	services := slices.Clone(q.toRevert.Of(q.state, q.hasCulprits))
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

func (q *Queue) hasCulprits(svc *state.Service) bool { return len(q.backlogOf(svc).toRevert) > 0 }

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
	return svc.MayTryRevert(c, builder) && svc.FrozenBecause == ""
}
