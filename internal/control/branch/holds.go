package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file carries out operators' orders to hold a commit and to free one.

// waitingEntry returns the entry of a commit that an order names, if it has yet to ship.
func (br *Branch) waitingEntry(prefix string) (*judge.Entry, error) {
	c, err := br.FindCommit(prefix)
	if err != nil {
		return nil, err
	}
	e := br.line.Entry(c)
	switch {
	case c.ShippedIn != "":
		return nil, rejection.Conflictf("commit %s has shipped, and a commit that is live is never left out: revert it, or run `fleetwave rollback %s` first",
			fleet.Short(c.Id), br.Name())
	case e == nil:
		return nil, rejection.Conflictf("commit %[1]s is dropped, ignored or reverted, and will not ship: see `fleetwave where %[1]s`", fleet.Short(c.Id))
	}
	return e, nil
}

// thawedFor returns the rollout that was taken back, if the service has since been thawed, and a commit may be the fix that allowed that.
func (br *Branch) thawedFor(e *judge.Entry) *api.Rollout {
	if br.FrozenBecause != "" || e.Seq > br.FloorSeq {
		return nil
	}
	for _, r := range slices.Backward(br.Rollouts) {
		takenBack := r.Withdrawal != nil || r.Ending.GetCause() == api.Cause_CAUSE_OPERATOR || r.Ending.GetCause() == api.Cause_CAUSE_ABORTED
		if tip := br.line.Entry(br.CommitByID(r.Release.Commit)); takenBack && tip != nil && tip.Waits && !tip.Out && tip.Seq < e.Seq {
			return r
		}
	}
	return nil
}

// wentBackFrom reports whether a commit has shipped, and operators have since taken every stage back to a build from before it. One that
// may be the fix for a rollback does not count.
func (br *Branch) wentBackFrom(c *api.Commit) bool {
	if c.GetShippedIn() == "" || c.Dropped || c.RevertedBy != "" || c.Seq <= br.FloorSeq || br.hosts.Running() != nil {
		return false
	}
	mayHave := func(release *api.Release) bool {
		tip := br.ContentsOf(release).tip
		return release != nil && (tip == nil || tip.Dropped || tip.Seq >= c.Seq)
	}
	for i, stage := range br.Stages {
		if mayHave(br.hosts.StableIn(i)) || slices.ContainsFunc(stage.Waiting, func(w *api.WaitingRelease) bool { return mayHave(w.Release) }) {
			return false
		}
	}
	return !mayHave(br.hosts.Stable())
}

func (br Editor) holdCommit(by string, order *api.CommitOrder) error {
	if br.Loss != nil {
		return rejection.Conflictf("decisions about %[1]s may have been lost, so it is not known whether that commit has shipped: "+
			"run `fleetwave freeze %[1]s` and `fleetwave keep %[1]s`, and then try again", br.Name())
	}
	if c, _ := br.FindCommit(order.Commit); order.Reason != "" && br.wentBackFrom(c) {
		br.ShippedSeq = c.Seq - 1
		for _, later := range br.Queue() {
			later.ShippedIn, later.Shipped = "", nil
		}
		br.deriveLine()
	}
	e, err := br.waitingEntry(order.Commit)
	switch {
	case err != nil:
		return err
	case order.Reason == "":
		return rejection.Invalidf("holding a commit needs a reason, for its author")
	case br.described.Live(e.Commit) && br.hosts.Running() == nil:
		return rejection.Conflictf("the stable release has commit %s, and a commit that is live is never left out: revert it, or run `fleetwave rollback %s` first",
			fleet.Short(e.Id), br.Name())
	case br.described.Live(e.Commit):
		return rejection.Conflictf("rollout %s is shipping commit %s: run `fleetwave rollback %s` first", br.hosts.Running().Id, fleet.Short(e.Id), br.Name())
	case e.HoldOrder == nil && br.thawedFor(e) != nil:
		return rejection.Conflictf("commit %s may be the fix for rollout %s, whose fault would ship again without it: run `fleetwave freeze %s`, and then hold it. "+
			"Thaw the service once the other commits may ship without it", fleet.Short(e.Id), br.thawedFor(e).Id, br.Name())
	}
	e.HoldOrder = &api.HoldOrder{By: by, Reason: fleet.Line(order.Reason, maxSubjectBytes), At: br.registry.Now()}
	br.announceHold(e.Commit, "held")
	br.registry.Record(by, "held commit %s of %s: %s", fleet.Short(e.Id), br.Name(), order.Reason)
	return nil
}

// freeDropped ends the hold of a commit that is not on the branch, so that it ships if it is pushed again.
func (br Editor) freeDropped(by string, c *api.Commit, reason string) error {
	if heir := br.heirOf(c); heir != nil {
		return rejection.Conflictf("a force push dropped commit %s, and its hold has passed to %s: run `fleetwave free %[2]s`", fleet.Short(c.Id), fleet.Short(heir.Id))
	}
	br.endDroppedHolds(c)
	br.registry.Record(by, "freed commit %s of %s%s", fleet.Short(c.Id), br.Name(), fleet.Suffix(": ", reason))
	return nil
}

func (br Editor) freeCommit(by string, order *api.CommitOrder) error {
	if c, _ := br.FindCommit(order.Commit); c.GetDropped() && c.HoldOrder != nil {
		return br.freeDropped(by, c, order.Reason)
	}
	e, err := br.waitingEntry(order.Commit)
	switch reason := e.HoldReason(); {
	case err != nil:
		return err
	case br.checkMayFree(e) != nil:
		return br.checkMayFree(e)
	case reason == api.Hold_REASON_UNSPECIFIED || reason == api.Hold_REASON_RETURNING:
		return rejection.Conflictf("commit %[1]s is not held: see `fleetwave where %[1]s`", fleet.Short(e.Id))
	case reason == api.Hold_REASON_NEEDS && e.Status == judge.Conflicting && len(e.RevertedNeeds) == 0:
		return rejection.Conflictf("git cannot take commit %s without %s: free that first", fleet.Short(e.Id), fleet.ShortIDs(e.Hold.Needs))
	case reason == api.Hold_REASON_NEEDS:
		e.FreedFrom, e.Commit.Hold = slices.Concat(e.FreedFrom, e.Hold.Needs), nil
	}
	if e.HoldOrder != nil {
		br.endDroppedHolds(e.Commit)
	}
	if slices.ContainsFunc(br.Rollouts, func(r *api.Rollout) bool { return br.wasStopped(r) && br.ContentsOf(r.Release).Has(e.Commit) }) {
		br.awaitBranch() // As at a thaw, its fix may have been pushed just now.
	}
	overtaken := e.Out && e.Hold.Reason != api.Hold_REASON_SUSPECT && e.Hold.Guard == api.Hold_GUARD_UNSPECIFIED
	e.HoldOrder, e.Trial = nil, judge.Free(e.Trial, overtaken, by, br.returnSeq(), br.registry.Now())
	br.announceHold(e.Commit, "freed")
	br.registry.Record(by, "freed commit %s of %s%s", fleet.Short(e.Id), br.Name(), fleet.Suffix(": ", order.Reason))
	return nil
}

// heldIn returns a commit that an operator holds and that a release has, or nil.
func (br *Branch) heldIn(release *api.Release) *api.Commit {
	contents := br.ContentsOf(release)
	return lists.At(br.Commits, slices.IndexFunc(br.Commits, func(c *api.Commit) bool {
		return c.HoldOrder != nil && contents.mayHave(c) && !br.described.Live(c)
	}))
}

// checkHolds refuses to ship a held commit. If the order names no commit, it is enough that one tree without any gave the same bytes.
func (br *Branch) checkHolds(build string, named *api.Commit) error {
	origins := br.originsOf(build)
	if named != nil {
		origins = []*api.Release{{Commit: named.Id, Without: named.Without}}
	}
	var held *api.Commit
	for _, origin := range origins {
		if held = br.heldIn(origin); held == nil {
			break
		}
	}
	if held == nil {
		return nil
	}
	return rejection.Conflictf("build %s has commit %s, which %s holds: run `fleetwave free %[2]s` first", fleet.Short(build), fleet.Short(held.Id), held.HoldOrder.By)
}
