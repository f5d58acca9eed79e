package state

import (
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

func (s *State) holdCommit(svc *Service, by string, order *api.CommitOrder) error {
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
	}
	e.HoldOrder = &api.HoldOrder{By: by, Reason: fleet.Line(order.Reason, maxSubjectBytes), At: s.data.Now}
	s.announceHold(svc, e.Commit, "held")
	s.record(by, "held commit %s of %s: %s", fleet.Short(e.Id), svc.Name(), order.Reason)
	return nil
}

func (s *State) freeCommit(svc *Service, by string, order *api.CommitOrder) error {
	e, err := svc.waitingEntry(order.Commit)
	switch reason := e.HoldReason(); {
	case err != nil:
		return err
	case reason == api.Hold_REASON_UNSPECIFIED || reason == api.Hold_REASON_RETURNING:
		return reject(Conflict, "commit %[1]s is not held: see `fleetwave where %[1]s`", fleet.Short(e.Id))
	case reason == api.Hold_REASON_NEEDS && e.Status == judge.Conflicting:
		return reject(Conflict, "git cannot take commit %s without %s: free that first", fleet.Short(e.Id), fleet.ShortIDs(e.Hold.Needs))
	case reason == api.Hold_REASON_NEEDS:
		e.Commit.Hold = nil // Its Depends-On trailer no longer counts.
	}
	overtaken := e.Out && e.Hold.Reason != api.Hold_REASON_SUSPECT && e.Hold.Guard == api.Hold_GUARD_UNSPECIFIED
	e.HoldOrder, e.Trial = nil, judge.Free(e.Trial, overtaken, by, svc.headSeq(), s.data.Now)
	s.announceHold(svc, e.Commit, "freed")
	s.record(by, "freed commit %s of %s%s", fleet.Short(e.Id), svc.Name(), suffix(": ", order.Reason))
	return nil
}
