package branch

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file notes on a service's commits what has become of them in the services before it. That happens in the very command that
// changes an earlier service. So the notes are never out of date, the leader sees that the later service has changed, and nothing that
// rests on them is published before the earlier service's decision is durable.

// LiveRelease returns the release that has reached every stage, or nil.
func (br *Branch) LiveRelease() *api.Release { return br.hosts.StableIn(len(br.Stages) - 1) }

// An Outlook is all that later services go by. While it stays the same, their notes do.
type Outlook struct {
	head    string
	live    uint64
	pending []pendingCommit
}

type pendingCommit struct {
	id, revertedBy string
	reason         api.Awaited_Reason
}

// Outlook returns the service's present one.
func (br *Branch) Outlook() Outlook {
	view := br.viewFor(nil)
	o := Outlook{head: br.Head, live: br.LiveRelease().GetSequence()}
	for _, c := range br.Commits {
		if !view.lets(c) {
			o.pending = append(o.pending, pendingCommit{c.Id, c.RevertedBy, view.whyNotLive(c)})
		}
	}
	return o
}

// Equal reports whether two outlooks are the same.
func (o Outlook) Equal(other Outlook) bool {
	return o.head == other.head && o.live == other.live && slices.Equal(o.pending, other.pending)
}

// An earlierView says what an earlier service has done with a later one's commits. Either may know commits from before the other's first.
type earlierView struct {
	*Branch
	live Contents
	// firstShared is the later service's record of the oldest commit that both know, or nil.
	firstShared *api.Commit
	// older has the commits that are not live, and that the later service has yet to get with its first.
	older []*api.Commit
	// inGaps has the seqs of the later service's commits that this one has ignored and forgotten. It is nil until it is needed.
	inGaps map[uint64]bool
	// inDoubt has the seqs of the ignored commits that wait for a run after new paths.
	inDoubt map[uint64]bool
}

func (br *Branch) viewFor(later *Branch) *earlierView {
	view := &earlierView{Branch: br, live: br.ContentsOf(br.LastFromBranch(br.LiveRelease())), inDoubt: br.ignoredInDoubt()}
	if later == nil {
		return view
	}
	isShared := func(c *api.Commit) bool { return !c.Dropped && br.CommitByID(c.Id) != nil }
	view.firstShared = lists.At(later.Commits, slices.IndexFunc(later.Commits, isShared))
	if view.firstShared == nil || later.hosts.Stable().GetCommit() != "" {
		return view
	}
	first := br.contentsOfTree(&api.Tree{Commit: view.firstShared.Id})
	for _, c := range br.Commits {
		if c.Id != view.firstShared.Id && first.Has(c) && !view.lets(c) {
			view.older = append(view.older, c)
		}
	}
	return view
}

// lets reports whether one of the earlier service's own commits, which may be nil, is live or ignored there. After a loss none is known
// to be live, since a rollback may be among the lost decisions.
func (v *earlierView) lets(own *api.Commit) bool {
	if own.GetIgnored() {
		return !v.inDoubt[own.Seq]
	}
	return v.Loss == nil && v.live.Has(own)
}

// awaits returns the note that the earlier service gives one of the later one's commits, or nil.
func (v *earlierView) awaits(later *Branch, c *api.Commit) *api.Awaited {
	own := v.CommitByID(c.Id)
	if own == nil {
		cameWithItsFirst := v.firstShared != nil && v.live.release.GetCommit() != "" && v.Loss == nil &&
			later.contentsOfTree(&api.Tree{Commit: v.firstShared.Id}).reaches(c)
		if cameWithItsFirst || v.hasIgnoredLongAgo(later, c) {
			return nil
		}
		return &api.Awaited{EarlierService: v.Name(), Commit: c.Id}
	}
	for _, older := range v.older {
		if v.contentsOfTree(&api.Tree{Commit: own.Id}).Has(older) {
			// The later service cannot leave out a commit that it does not know.
			return &api.Awaited{EarlierService: v.Name(), Commit: older.Id, Reason: min(v.whyNotLive(older), api.Awaited_REASON_HELD)}
		}
	}
	if v.goesFirstIn(later, own) {
		return nil
	} else if v.isLosing(own) && !later.uses(c) {
		return &api.Awaited{EarlierService: v.Name(), Commit: c.Id}
	}
	// A commit that was reverted there, and that no build of the later service has, is gone from both.
	if gone := c.Ignored && v.lets(v.CommitByID(own.RevertedBy)); gone || v.lets(own) {
		return nil
	}
	return &api.Awaited{EarlierService: v.Name(), Commit: c.Id, Reason: v.whyNotLive(own)}
}

// hasIgnoredLongAgo reports whether a commit that the earlier service does not know lies in a gap of its record.
func (v *earlierView) hasIgnoredLongAgo(later *Branch, c *api.Commit) bool {
	if v.inGaps == nil {
		v.inGaps = map[uint64]bool{}
		// The later service may have forgotten the commit that ends a gap. Its own positions then say how far the gap goes back.
		var shared, own *api.Commit
		for _, other := range slices.Backward(later.Commits) {
			if known := v.CommitByID(other.Id); known != nil && !known.Dropped && !other.Dropped {
				shared, own = other, known
			} else if known == nil && shared != nil && !other.Dropped {
				back := shared.Seq - other.Seq
				v.inGaps[other.Seq] = back < own.Seq-v.Commits[0].Seq && v.hasGapWithin(own, back)
			}
		}
	}
	return v.inGaps[c.Seq]
}

func (v *earlierView) whyNotLive(c *api.Commit) api.Awaited_Reason {
	e := v.line.Entry(c)
	reason, wasCulprit := e.HoldReason(), c.RevertedWith != ""
	held := reason == api.Hold_REASON_LOST || reason == api.Hold_REASON_ORDER || reason == api.Hold_REASON_NEEDS
	overtaken := fleet.HoldsCommits(v.Spec.Source) && (wasCulprit || held && e.Out && e.Hold.Guard == api.Hold_GUARD_UNSPECIFIED)
	switch {
	case overtaken:
		return api.Awaited_REASON_LEFT_OUT
	case held || wasCulprit:
		return api.Awaited_REASON_HELD
	}
	return api.Awaited_REASON_NOT_LIVE
}

// NoteEarlier brings the notes up to date with all the services that this one comes after, the earliest first, and with those that come
// after it. withdrawn has the commits that an earlier one has just rolled back. It reports whether anything has changed, and then Review must
// follow.
func (br Editor) NoteEarlier(earlier, later []*Branch, withdrawn map[string]bool) (changed bool) {
	views := make([]*earlierView, len(earlier))
	for i, other := range earlier {
		views[i] = other.viewFor(br.Branch)
	}
	stable, window := br.ContentsOf(br.hosts.Stable()), br.window()
	commits := br.mayAwait
	if len(withdrawn) > 0 || len(earlier) == 0 {
		commits = br.Commits
	}
	for _, c := range slices.Backward(commits) {
		var awaited *api.Awaited
		wasWithdrawn := c.Awaited.GetWithdrawn() || withdrawn[c.Id]
		outOfReach := c.Seq < window[0].Seq && br.isLeftBehind(c, window[0])
		// What hosts have already is not awaited, even if `after` is newer, or a rollback has left this service alone.
		if stable.Has(c) && wasWithdrawn || !stable.Has(c) && !outOfReach {
			awaited = br.awaitedInAny(views, c)
		}
		if awaited != nil {
			awaited.Withdrawn = wasWithdrawn
		} else if wasWithdrawn && len(views) > 0 && !Skipped(c) && !br.raiseFloorToFix(views, c) {
			awaited = c.Awaited
		}
		if awaited == nil && len(c.Reverts) > 0 && !stable.Has(c) {
			awaited = br.awaitedInLater(later, c)
		}
		if awaited != c.Awaited && !proto.Equal(awaited, c.Awaited) {
			c.Awaited, changed = awaited, true
		}
		changed = br.inheritHold(c) || changed
	}
	if changed {
		br.deriveAwaited()
	}
	return changed
}

// isLeftBehind reports whether a commit was dropped or reverted by the time of the oldest position that canaries may still run.
func (br *Branch) isLeftBehind(c, oldest *api.Commit) bool {
	return (c.Dropped || c.RevertedBy != "") && !br.contentsOfTree(&api.Tree{Commit: oldest.Id}).Has(c)
}

// awaitedInAny names the earliest service that holds a commit or, failing that, lacks it. It returns nil if none does.
func (br *Branch) awaitedInAny(views []*earlierView, c *api.Commit) (named *api.Awaited) {
	leftOutInAll := true
	for _, view := range views {
		awaited := view.awaits(br, c)
		if awaited == nil {
			continue
		}
		leftOutInAll = leftOutInAll && awaited.Reason == api.Awaited_REASON_LEFT_OUT
		if named == nil || named.Reason == api.Awaited_REASON_NOT_LIVE && awaited.Reason != api.Awaited_REASON_NOT_LIVE {
			named = awaited
		}
	}
	if named.GetReason() == api.Awaited_REASON_LEFT_OUT && !leftOutInAll {
		named.Reason = api.Awaited_REASON_HELD
	}
	return named
}

// raiseFloorToFix takes a commit that had been rolled back, and is live again in the earlier services. Its fault may have been in this
// service too, so it ships here only with the commits that brought it back there. It reports false if those have yet to be seen here.
func (br Editor) raiseFloorToFix(views []*earlierView, c *api.Commit) bool {
	for _, view := range views {
		if view.CommitByID(c.Id).GetIgnored() || view.live.tip == nil || view.live.tip.Dropped {
			continue
		} else if br.CommitByID(view.live.tip.Id) == nil {
			return false
		}
		for _, e := range slices.Backward(br.line) {
			if own := view.CommitByID(e.Id); e.Waits && !e.Out && !own.GetIgnored() && view.live.Has(own) {
				br.FloorSeq = max(br.FloorSeq, e.Seq)
				break
			}
		}
	}
	return true
}

// inheritHold leaves a commit out while the earlier services do, and reports whether that has changed anything. One that this service
// would never leave out by itself stays in, and the train waits for it.
func (br Editor) inheritHold(c *api.Commit) (changed bool) {
	leftOut, inherited := c.Awaited.GetReason() == api.Awaited_REASON_LEFT_OUT, c.HoldOrder.GetInherited()
	if !leftOut && !inherited {
		return false
	}
	mayBeAFix := c.Seq > br.ShippedSeq && (c.Seq <= br.FloorSeq || len(c.Reverts) > 0)
	wanted := leftOut && fleet.HoldsCommits(br.Spec.Source) && !c.InOrder && !mayBeAFix
	switch {
	case c.Dropped && inherited: // The earlier service knows whether a new commit takes over its hold.
		br.endDroppedHolds(c)
		c.HoldOrder = nil
	case br.line.Entry(c) == nil:
		return false
	case wanted && c.HoldOrder == nil && !br.described.Live(c):
		c.HoldOrder = &api.HoldOrder{By: c.Awaited.EarlierService, Reason: br.Name() + " comes after that service", At: br.registry.Now(), Inherited: true}
		br.announceHold(c, "held")
		br.registry.RecordRoutine(orders.ByTrain, "held commit %s of %s, since %s holds it", fleet.Short(c.Id), br.Name(), c.HoldOrder.By)
	case !wanted && inherited:
		br.registry.RecordRoutine(orders.ByTrain, "no longer leaves commit %s out of %s for the sake of %s", fleet.Short(c.Id), br.Name(), c.HoldOrder.By)
		br.endDroppedHolds(c)
		if c.HoldOrder = nil; c.Trial.GetHeld() == nil {
			c.Trial = judge.Free(c.Trial, true, "", br.returnSeq(), br.registry.Now())
			br.announceHold(c, "freed")
		}
	default:
		return false
	}
	return true
}

// AwaitingCommits returns the commits whose trees wait for an earlier service.
func (br *Branch) AwaitingCommits() (commits []*api.Commit) {
	for _, e := range br.line {
		if e.Waits && br.Awaits(e) != nil {
			commits = append(commits, e.Commit)
		}
	}
	return commits
}

// NoteLetThrough takes what AwaitingCommits has returned before a change, and records which of those waits are over.
func (br Editor) NoteLetThrough(waited []*api.Commit) {
	for _, c := range waited {
		if br.Awaits(br.line.Entry(c)) == nil {
			c.LetThrough = br.registry.Now()
		}
	}
}
