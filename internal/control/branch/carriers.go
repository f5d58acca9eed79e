package branch

import (
	"errors"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file finds the rollouts that carry a commit, and the other commits that it waits for.

// RunningCarrier returns the rollout that is shipping a commit to the first stage, or nil.
func (br *Branch) RunningCarrier(c *api.Commit) *api.Rollout {
	r := br.hosts.Running()
	if c.ShippedIn == "" && r.GetToSeq() >= c.Seq && !Skipped(c) && !slices.Contains(r.Release.Without, c.Id) {
		return r
	}
	returns := r != nil && r.StageIndex == 0 && c.ShippedIn != "" && !c.Dropped && c.RevertedBy == ""
	if returns && !br.ContentsOf(br.hosts.Stable()).Has(c) && br.ContentsOf(r.Release).Has(c) {
		return r
	}
	return nil
}

// WithdrawnCarrier returns the rollout in which a commit shipped, if that and all since have been withdrawn. Otherwise it returns nil.
func (br *Branch) WithdrawnCarrier(c *api.Commit) (carrier *api.Rollout) {
	for _, r := range slices.Backward(br.Rollouts) {
		// A service that has been deleted keeps its rollouts, and numbers its commits afresh.
		if r.Withdrawal == nil && r.Restart == "" || r.Accepted.GetFleetMs() < c.Seen.GetFleetMs() {
			break
		}
		if r.ToSeq >= c.Seq && !slices.Contains(r.Release.Without, c.Id) {
			carrier = r
		}
	}
	return carrier
}

// LastCarrier returns the newest rollout of the first stage that had a commit, or nil.
func (br *Branch) LastCarrier(c *api.Commit) *api.Rollout {
	for _, r := range slices.Backward(br.Rollouts) {
		if r.Accepted.GetFleetMs() < c.Seen.GetFleetMs() {
			break
		}
		if r.StageIndex == 0 && r.ToSeq >= c.Seq && br.ContentsOf(r.Release).Has(c) {
			return r
		}
	}
	return nil
}

// HeldFromBefore returns a commit that an entry lacks and must wait for, because it was left out while the service still allowed that.
// It returns nil if there is none.
func (br *Branch) HeldFromBefore(e *judge.Entry) *judge.Entry {
	for _, id := range e.Lacks {
		if other := br.line.Entry(br.CommitByID(id)); other.HoldReason() == api.Hold_REASON_LOST && !fleet.HoldsCommits(br.Spec.Source) && Unpushed(e) {
			return other
		}
	}
	return nil
}

// FirstInTheWay returns the left-out commit that keeps an entry from shipping, or nil.
func (br *Branch) FirstInTheWay(e *judge.Entry) *judge.Entry {
	for _, id := range append(slices.Clip(e.Lacks), e.Id) {
		out := br.line.Entry(br.CommitByID(id))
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
func (br *Branch) FailsOnTopOfAFault() bool {
	head := br.line.Head()
	if head == nil || head.Status != judge.Barred || head.Fault == nil || br.WithdrawnCarrier(head.Commit) != nil {
		return false
	}
	fault := head.Fault
	onTrial := fault.OnTrial && fault.CulpritBecause == ""
	return !onTrial && !fault.Fixed && fault.RevertedBy == "" && !br.RevertPending(fault.Commit)
}

// FindShownCommit is FindCommit for an id that people may have read in a report. If a rollout was built from a commit that leaves others
// out, reports name that one. It then stands for the commit of the branch from which it was made.
func (br *Branch) FindShownCommit(prefix string) (*api.Commit, error) {
	found, err := br.FindCommit(prefix)
	if refusal, ok := errors.AsType[*rejection.Error](err); !ok || refusal.Kind != rejection.NotFound {
		return found, err
	}
	search := rejection.NewSearch[*api.Commit]("commit", prefix)
	for _, r := range br.Rollouts {
		if tip := br.CommitByID(r.Release.Commit); tip != nil && r.Release.BuiltFrom != "" {
			search.Consider(r.Release.BuiltFrom, tip)
		}
	}
	return search.Result()
}
