package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file carries out operators' orders to hold a commit and to free one.

// waitingEntry returns the entry of a commit that an order names, if it has yet to ship.
func (svc *Service) waitingEntry(prefix string) (*judge.Entry, error) {
	c, err := svc.FindCommit(prefix)
	if err != nil {
		return nil, err
	}
	e := svc.line.Entry(c)
	switch {
	case c.ShippedIn != "":
		return nil, reject(Conflict, "commit %s has shipped, and a commit that is live is never left out: revert it, or run `fleetwave rollback %s` first",
			fleet.Short(c.Id), svc.Name())
	case e == nil:
		return nil, reject(Conflict, "commit %[1]s is dropped, ignored or reverted, and will not ship: see `fleetwave where %[1]s`", fleet.Short(c.Id))
	}
	return e, nil
}

// thawedFor returns the rollout that was taken back, if the service has since been thawed, and a commit may be the fix that allowed that.
func (svc *Service) thawedFor(e *judge.Entry) *api.Rollout {
	if svc.FrozenBecause != "" || e.Seq > svc.FloorSeq {
		return nil
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		takenBack := r.Withdrawal != nil || r.Ending.GetCause() == api.Cause_CAUSE_OPERATOR || r.Ending.GetCause() == api.Cause_CAUSE_ABORTED
		if tip := svc.line.Entry(svc.CommitByID(r.Release.Commit)); takenBack && tip != nil && tip.Waits && !tip.Out && tip.Seq < e.Seq {
			return r
		}
	}
	return nil
}

// wentBackFrom reports whether a commit has shipped, and operators have since taken every stage back to a build from before it. One that
// may be the fix for a rollback does not count.
func (svc *Service) wentBackFrom(c *api.Commit) bool {
	if c.GetShippedIn() == "" || c.Dropped || c.RevertedBy != "" || c.Seq <= svc.FloorSeq || svc.Running() != nil {
		return false
	}
	mayHave := func(release *api.Release) bool {
		tip := svc.ContentsOf(release).tip
		return release != nil && (tip == nil || tip.Dropped || tip.Seq >= c.Seq)
	}
	for i, stage := range svc.Stages {
		if mayHave(svc.StableIn(i)) || slices.ContainsFunc(stage.Waiting, func(w *api.WaitingRelease) bool { return mayHave(w.Release) }) {
			return false
		}
	}
	return !mayHave(svc.Stable())
}

func (s *State) holdCommit(svc *Service, by string, order *api.CommitOrder) error {
	if svc.Loss != nil {
		return reject(Conflict, "decisions about %[1]s may have been lost, so it is not known whether that commit has shipped: "+
			"run `fleetwave freeze %[1]s` and `fleetwave keep %[1]s`, and then try again", svc.Name())
	}
	if c, _ := svc.FindCommit(order.Commit); order.Reason != "" && svc.wentBackFrom(c) {
		svc.ShippedSeq = c.Seq - 1
		for _, later := range svc.Queue() {
			later.ShippedIn, later.Shipped = "", nil
		}
		svc.deriveLine()
	}
	e, err := svc.waitingEntry(order.Commit)
	switch {
	case err != nil:
		return err
	case order.Reason == "":
		return reject(Invalid, "holding a commit needs a reason, for its author")
	case svc.branch.Live(e.Commit) && svc.Running() == nil:
		return reject(Conflict, "the stable release has commit %s, and a commit that is live is never left out: revert it, or run `fleetwave rollback %s` first",
			fleet.Short(e.Id), svc.Name())
	case svc.branch.Live(e.Commit):
		return reject(Conflict, "rollout %s is shipping commit %s: run `fleetwave rollback %s` first", svc.Running().Id, fleet.Short(e.Id), svc.Name())
	case e.HoldOrder == nil && svc.thawedFor(e) != nil:
		return reject(Conflict, "commit %s may be the fix for rollout %s, whose fault would ship again without it: run `fleetwave freeze %s`, and then hold it. "+
			"Thaw the service once the other commits may ship without it", fleet.Short(e.Id), svc.thawedFor(e).Id, svc.Name())
	}
	e.HoldOrder = &api.HoldOrder{By: by, Reason: fleet.Line(order.Reason, maxSubjectBytes), At: s.data.Now}
	s.announceHold(svc, e.Commit, "held")
	s.record(by, "held commit %s of %s: %s", fleet.Short(e.Id), svc.Name(), order.Reason)
	return nil
}

// freeDropped ends the hold of a commit that is not on the branch, so that it ships if it is pushed again.
func (s *State) freeDropped(svc *Service, by string, c *api.Commit, reason string) error {
	if heir := svc.heirOf(c); heir != nil {
		return reject(Conflict, "a force push dropped commit %s, and its hold has passed to %s: run `fleetwave free %[2]s`", fleet.Short(c.Id), fleet.Short(heir.Id))
	}
	svc.endDroppedHolds(c)
	s.record(by, "freed commit %s of %s%s", fleet.Short(c.Id), svc.Name(), suffix(": ", reason))
	return nil
}

func (s *State) freeCommit(svc *Service, by string, order *api.CommitOrder) error {
	if c, _ := svc.FindCommit(order.Commit); c.GetDropped() && c.HoldOrder != nil {
		return s.freeDropped(svc, by, c, order.Reason)
	}
	e, err := svc.waitingEntry(order.Commit)
	switch reason := e.HoldReason(); {
	case err != nil:
		return err
	case reason == api.Hold_REASON_UNSPECIFIED || reason == api.Hold_REASON_RETURNING:
		return reject(Conflict, "commit %[1]s is not held: see `fleetwave where %[1]s`", fleet.Short(e.Id))
	case reason == api.Hold_REASON_NEEDS && e.Status == judge.Conflicting && len(e.RevertedNeeds) == 0:
		return reject(Conflict, "git cannot take commit %s without %s: free that first", fleet.Short(e.Id), fleet.ShortIDs(e.Hold.Needs))
	case reason == api.Hold_REASON_NEEDS:
		e.FreedFrom, e.Commit.Hold = slices.Concat(e.FreedFrom, e.Hold.Needs), nil
	}
	if e.HoldOrder != nil {
		svc.endDroppedHolds(e.Commit)
	}
	if slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return svc.wasStopped(r) && svc.ContentsOf(r.Release).Has(e.Commit) }) {
		s.awaitBranch(svc) // As at a thaw, its fix may have been pushed just now.
	}
	overtaken := e.Out && e.Hold.Reason != api.Hold_REASON_SUSPECT && e.Hold.Guard == api.Hold_GUARD_UNSPECIFIED
	e.HoldOrder, e.Trial = nil, judge.Free(e.Trial, overtaken, by, svc.headSeq(), s.data.Now)
	s.announceHold(svc, e.Commit, "freed")
	s.record(by, "freed commit %s of %s%s", fleet.Short(e.Id), svc.Name(), suffix(": ", order.Reason))
	return nil
}

// heldIn returns a commit that an operator holds and that a release has, or nil.
func (svc *Service) heldIn(release *api.Release) *api.Commit {
	contents := svc.ContentsOf(release)
	return at(svc.Commits, slices.IndexFunc(svc.Commits, func(c *api.Commit) bool {
		return c.HoldOrder != nil && contents.mayHave(c) && !svc.branch.Live(c)
	}))
}

// checkHolds refuses to ship a held commit. If the order names no commit, it is enough that one tree without any gave the same bytes.
func (svc *Service) checkHolds(build string, named *api.Commit) error {
	origins := svc.originsOf(build)
	if named != nil {
		origins = []*api.Release{{Commit: named.Id, Without: named.Without}}
	}
	var held *api.Commit
	for _, origin := range origins {
		if held = svc.heldIn(origin); held == nil {
			break
		}
	}
	if held == nil {
		return nil
	}
	return reject(Conflict, "build %s has commit %s, which %s holds: run `fleetwave free %[2]s` first", fleet.Short(build), fleet.Short(held.Id), held.HoldOrder.By)
}
