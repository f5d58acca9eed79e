package state

import (
	"errors"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file finds the rollouts that carry a commit, and the other commits that it waits for.

// RunningCarrier returns the rollout that is shipping a commit to the first stage, or nil.
func (svc *Service) RunningCarrier(c *api.Commit) *api.Rollout {
	r := svc.Running()
	if c.ShippedIn == "" && r.GetToSeq() >= c.Seq && !Skipped(c) && !slices.Contains(r.Release.Without, c.Id) {
		return r
	}
	returns := r != nil && r.StageIndex == 0 && c.ShippedIn != "" && !c.Dropped && c.RevertedBy == ""
	if returns && !svc.ContentsOf(svc.Stable()).Has(c) && svc.ContentsOf(r.Release).Has(c) {
		return r
	}
	return nil
}

// WithdrawnCarrier returns the rollout in which a commit shipped, if that and all since have been withdrawn. Otherwise it returns nil.
func (svc *Service) WithdrawnCarrier(c *api.Commit) (carrier *api.Rollout) {
	for _, r := range slices.Backward(svc.Rollouts) {
		// A service that has been deleted keeps its rollouts, and numbers its commits afresh.
		if r.Withdrawal == nil || r.Accepted.GetFleetMs() < c.Seen.GetFleetMs() {
			break
		}
		if r.ToSeq >= c.Seq && !slices.Contains(r.Release.Without, c.Id) {
			carrier = r
		}
	}
	return carrier
}

// LastCarrier returns the newest rollout of the first stage that had a commit, or nil.
func (svc *Service) LastCarrier(c *api.Commit) *api.Rollout {
	for _, r := range slices.Backward(svc.Rollouts) {
		if r.Accepted.GetFleetMs() < c.Seen.GetFleetMs() {
			break
		}
		if r.StageIndex == 0 && r.ToSeq >= c.Seq && svc.ContentsOf(r.Release).Has(c) {
			return r
		}
	}
	return nil
}

// HeldFromBefore returns a commit that an entry lacks and must wait for, because it was left out while the service still allowed that.
// It returns nil if there is none.
func (svc *Service) HeldFromBefore(e *judge.Entry) *judge.Entry {
	for _, id := range e.Lacks {
		if other := svc.line.Entry(svc.CommitByID(id)); other.HoldReason() == api.Hold_REASON_LOST && !fleet.HoldsCommits(svc.Spec.Source) && Unpushed(e) {
			return other
		}
	}
	return nil
}

// FirstInTheWay returns the left-out commit that keeps an entry from shipping, or nil.
func (svc *Service) FirstInTheWay(e *judge.Entry) *judge.Entry {
	for _, id := range append(slices.Clip(e.Lacks), e.Id) {
		out := svc.line.Entry(svc.CommitByID(id))
		switch reason := out.HoldReason(); {
		case reason == api.Hold_REASON_SUSPECT:
			return out
		case reason != api.Hold_REASON_LOST && reason != api.Hold_REASON_ORDER && (out == nil || len(out.RevertedNeeds) == 0):
		case e.Out || e.Stopped:
			return out
		}
	}
	return nil
}

// FailsOnTopOfAFault reports whether the newest commit has been barred on top of a fault that no revert is about to remove. The branch then
// needs a fix, whether or not a culprit is ever named, although the train may still be trying the commits in between.
func (svc *Service) FailsOnTopOfAFault() bool {
	head := svc.line.Head()
	if head == nil || head.Status != judge.Barred || head.Fault == nil || svc.WithdrawnCarrier(head.Commit) != nil {
		return false
	}
	fault := head.Fault
	onTrial := fault.OnTrial && fault.CulpritBecause == ""
	return !onTrial && !fault.Fixed && fault.RevertedBy == "" && !svc.RevertPending(fault.Commit)
}

// FindShownCommit is FindCommit for an id that people may have read in a report. If a rollout was built from a commit that leaves others
// out, reports name that one. It then stands for the commit of the branch from which it was made.
func (svc *Service) FindShownCommit(prefix string) (*api.Commit, error) {
	found, err := svc.FindCommit(prefix)
	if rejection, ok := errors.AsType[*Rejection](err); !ok || rejection.Kind != NotFound {
		return found, err
	}
	search := search[*api.Commit]{what: "commit", prefix: prefix}
	for _, r := range svc.Rollouts {
		if tip := svc.CommitByID(r.Release.Commit); tip != nil && r.Release.BuiltFrom != "" {
			search.consider(r.Release.BuiltFrom, tip)
		}
	}
	return search.result()
}
