package buildqueue

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// ClaimRevert gives a builder a culprit to revert, or nil. One builder at a time works on a branch, since two would only get
// in each other's way. It is harmless if they do: git accepts one push, and the other builder then finds that revert.
func (q *Queue) ClaimRevert(at *api.Stamp, builder string) *api.RevertJob {
	now := fleet.Millis(at.FleetMs)
	for _, svc := range q.state.Services() {
		if claim := q.reverting[svc.Name()]; claim != nil && claim.Builder != builder && claim.expires > now {
			continue
		}
		i := slices.IndexFunc(svc.Queue(), func(c *api.Commit) bool { return mayRevert(svc, c, builder) })
		if i < 0 {
			delete(q.reverting, svc.Name())
			continue
		}
		c := svc.Queue()[i]
		q.reverting[svc.Name()] = &Claim{Builder: builder, Since: now, expires: now + claimLife}
		return &api.RevertJob{
			Service: svc.Spec, Culprit: svc.Change(c), Because: c.CulpritBecause, ProvedBy: slices.Clone(c.Revert.ProvedBy),
		}
	}
	return nil
}

// ConfirmRevert reports whether a builder that is about to push a revert should still do so.
func (q *Queue) ConfirmRevert(builder, service, culprit string) bool {
	svc, err := q.state.Service(service)
	return err == nil && mayRevert(svc, svc.CommitByID(culprit), builder)
}

// mayRevert is false for a frozen service, since an operator has then asked that nothing be changed.
func mayRevert(svc *state.Service, c *api.Commit, builder string) bool {
	return svc.RevertWanted(c) && svc.FrozenBecause == "" && !slices.Contains(c.Revert.RefusedOn, builder)
}
