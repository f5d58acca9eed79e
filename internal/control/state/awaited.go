package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file notes on a service's commits what has become of them in the services before it. That happens in the very command that
// changes an earlier service. So the notes are never out of date, the leader sees that the later service has changed, and nothing
// that rests on them is published before the earlier service's decision is durable.

// keepOrder follows a command for a service. wasLive is the stable release that its last stage had before.
func (s *State) keepOrder(svc *Service, cmd *api.Command, wasLive *api.Release) {
	if mayHaveNotes := len(svc.Spec.After) > 0 || cmd.GetApplyService() != nil; mayHaveNotes && !svc.Deleted {
		s.noteAwaited(svc, false)
	}
	if len(svc.Followers) == 0 {
		return
	}
	withdrawn := svc.withdrawnSince(wasLive)
	for _, later := range s.LaterThan(svc) {
		s.noteAwaited(later, s.noteWithdrawn(later, svc, cmd, withdrawn))
	}
}

// liveRelease returns the release that has reached every stage of a service, which may be nil itself.
func liveRelease(svc *Service) *api.Release {
	if svc == nil {
		return nil
	}
	return svc.StableIn(svc.lastStage())
}

// noteAwaited brings the notes of a service up to date, and refreshes it if they have changed, or had already.
func (s *State) noteAwaited(svc *Service, changed bool) {
	var views []*earlierView
	for _, earlier := range s.earlierThan(svc) {
		views = append(views, newEarlierView(earlier, svc))
	}
	if isDryRun := len(views) < len(svc.Spec.After); isDryRun {
		return
	}
	waited := slices.DeleteFunc(slices.Clone(svc.line), func(e *judge.Entry) bool { return !e.Waits || svc.Awaits(e) == nil })

	stable := svc.ContentsOf(svc.Stable())
	for _, c := range slices.Backward(svc.Commits) {
		awaited := svc.whatIsAwaited(c, stable, views)
		if awaited != c.Awaited && !proto.Equal(awaited, c.Awaited) {
			c.Awaited, changed = awaited, true
		}
		changed = s.inheritHold(svc, c) || changed
	}
	if !changed {
		return
	}
	s.refresh(svc)
	for _, old := range waited {
		if e := svc.line.Entry(old.Commit); e != nil && svc.Awaits(e) == nil {
			e.LetThrough = s.data.Now
		}
	}
}

// whatIsAwaited returns the note that a commit should have, or nil.
func (svc *Service) whatIsAwaited(c *api.Commit, stable Contents, views []*earlierView) *api.Awaited {
	withdrawn, revert := c.Awaited.GetWithdrawn(), svc.CommitByID(c.RevertedBy)
	if slices.Contains(stable.release.GetWithout(), c.RevertedBy) {
		revert = nil
	}
	switch {
	case len(views) == 0:
		return nil
	case c.Dropped && withdrawn && (c.Seq > stable.tip.GetSeq() || stable.Has(c) || svc.DueRollback != nil):
		return c.Awaited // Hosts may have yet to leave it.
	case c.Dropped, !withdrawn && stable.Has(c):
		return nil
	case revert != nil && revert.Seq <= min(stable.tip.GetSeq(), svc.window()[0].Seq):
		return nil // Not even a canary runs a tree that has it.
	}
	awaited := awaitedInAny(views, c)
	if undone := revert != nil && revert.Seq <= stable.tip.GetSeq(); awaited != nil && !undone {
		awaited.Withdrawn = withdrawn
	}
	return awaited
}

// awaitedInAny names the earliest service that holds a commit or, failing that, lacks it. It returns nil if none does.
func awaitedInAny(views []*earlierView, c *api.Commit) (named *api.Awaited) {
	leftOutInAll := true
	for _, view := range views {
		awaited := view.awaits(c)
		if awaited == nil {
			continue
		}
		leftOutInAll = leftOutInAll && awaited.Reason == api.Awaited_REASON_LEFT_OUT
		if named == nil || (named.Reason == api.Awaited_REASON_NOT_LIVE && awaited.Reason != api.Awaited_REASON_NOT_LIVE) {
			named = awaited
		}
	}
	if named.GetReason() == api.Awaited_REASON_LEFT_OUT && !leftOutInAll {
		named.Reason = api.Awaited_REASON_HELD
	}
	return named
}

// An earlierView says what an earlier service has done with a later one's commits. Either may know commits from before the other's first.
type earlierView struct {
	*Service
	live Contents
	// firstSharedSeq is the later service's number of the oldest commit that both know, or zero.
	firstSharedSeq uint64
	// older has the commits that are not live, and that the later service has yet to get with its first.
	older []*api.Commit
}

func newEarlierView(earlier, later *Service) *earlierView {
	view := &earlierView{Service: earlier, live: earlier.ContentsOf(liveRelease(earlier))}
	first := at(later.Commits, slices.IndexFunc(later.Commits, func(c *api.Commit) bool { return !c.Dropped && earlier.CommitByID(c.Id) != nil }))
	if view.firstSharedSeq = first.GetSeq(); first == nil || later.ContentsOf(later.Stable()).tip != nil {
		return view
	}
	for _, c := range earlier.Commits {
		if c.Seq < earlier.CommitByID(first.Id).Seq && !c.Dropped && !c.Ignored && !view.live.Has(c) {
			view.older = append(view.older, c)
		}
	}
	return view
}

func (v *earlierView) awaits(c *api.Commit) *api.Awaited {
	own := v.CommitByID(c.Id)
	if own == nil {
		if cameWithItsFirst := c.Seq < v.firstSharedSeq && v.live.release.GetCommit() != ""; cameWithItsFirst {
			return nil
		}
		return &api.Awaited{EarlierService: v.Name(), Commit: c.Id}
	}
	for _, older := range v.older {
		if revert := v.CommitByID(older.RevertedBy); revert == nil || revert.Seq > own.Seq {
			// The later service cannot leave out a commit that it does not know.
			return &api.Awaited{EarlierService: v.Name(), Commit: older.Id, Reason: min(v.whyNotLive(older), api.Awaited_REASON_HELD)}
		}
	}
	if surelyLive := v.live.Has(own) && v.Loss == nil; surelyLive || own.Ignored { // A rollback may be among the lost decisions.
		return nil
	}
	return &api.Awaited{EarlierService: v.Name(), Commit: c.Id, Reason: v.whyNotLive(own)}
}

func (v *earlierView) whyNotLive(c *api.Commit) api.Awaited_Reason {
	e := v.line.Entry(c)
	reason, wasCulprit := e.HoldReason(), c.RevertedWith != ""
	held := reason == api.Hold_REASON_LOST || reason == api.Hold_REASON_ORDER || reason == api.Hold_REASON_NEEDS
	switch {
	case held && e.Out && e.Hold.Guard == api.Hold_GUARD_UNSPECIFIED, wasCulprit && v.MayHold():
		return api.Awaited_REASON_LEFT_OUT
	case held, wasCulprit:
		return api.Awaited_REASON_HELD
	}
	return api.Awaited_REASON_NOT_LIVE
}

// inheritHold leaves a commit out while the earlier services do, and reports whether that has changed anything. One that this service
// would never leave out by itself stays in, and the train waits for it.
func (s *State) inheritHold(svc *Service, c *api.Commit) (changed bool) {
	leftOut, inherited := c.Awaited.GetReason() == api.Awaited_REASON_LEFT_OUT, c.HoldOrder.GetInherited()
	if !leftOut && !inherited {
		return false
	}
	e := svc.line.Entry(c)
	mayBeAFix := c.Seq > svc.ShippedSeq && (c.Seq <= svc.FloorSeq || len(c.Reverts) > 0)
	wanted := leftOut && svc.MayHold() && !c.InOrder && !mayBeAFix
	switch {
	case e == nil:
		return false
	case wanted && c.HoldOrder == nil && !svc.branch.Live(c):
		c.HoldOrder = &api.HoldOrder{By: c.Awaited.EarlierService, Reason: svc.Name() + " comes after that service", At: s.data.Now, Inherited: true}
		s.announceHold(svc, c, "held")
		s.recordRoutine(byTrain, "held commit %s of %s, since %s holds it", fleet.Short(c.Id), svc.Name(), c.HoldOrder.By)
	case !wanted && inherited:
		s.recordRoutine(byTrain, "no longer leaves commit %s out of %s for the sake of %s", fleet.Short(c.Id), svc.Name(), c.HoldOrder.By)
		if c.HoldOrder = nil; c.Trial.GetHeld() == nil {
			c.Trial = judge.Free(c.Trial, true, "", svc.headSeq(), s.data.Now)
			s.announceHold(svc, c, "freed")
		}
	default:
		return false
	}
	return true
}
