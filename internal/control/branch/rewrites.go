package branch

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file follows a force push. A change that it drops can come back under its own id, inside a merge, or rebased. If it was held,
// whichever commit brings it back is held by the same order. If it was live, no commit from before its return may ship.

// dropAfter takes the commits after a fork off the branch. It returns those that no next release was to lack: the live ones, and those
// up to the floor.
func (br Editor) dropAfter(fork string, ofOtherSource bool) (needed []*api.Commit) {
	var dropped []*api.Commit
	forkSeq := br.CommitByID(fork).GetSeq()
	for _, c := range br.Commits {
		if c.Dropped || c.Seq <= forkSeq {
			continue
		}
		if dropped = append(dropped, c); c.HoldOrder != nil {
			br.keepHold(c)
		} else if !c.Ignored && (br.described.Live(c) || c.Seq <= br.FloorSeq) {
			needed = append(needed, c)
		}
	}
	for _, c := range dropped {
		c.Dropped, c.DroppedAfterSeq, c.OfOtherSource = true, br.Commits[len(br.Commits)-1].Seq, ofOtherSource
	}
	br.Head, br.Next, br.FloorCommit = fork, nil, ""
	br.forgetDroppedReverts()
	return needed
}

// RemovedByForcePush reports whether a commit has been taken off the service's present branch, and is not back.
func (br *Branch) RemovedByForcePush(c *api.Commit) bool {
	return c.Dropped && !c.OfOtherSource && br.CommitByID(c.Id) == c
}

// dropWaiting follows a change of branch. The waiting commits may not be on the new one. If they are, a builder reports them again.
// It reports whether the floor was among them.
func (br Editor) dropWaiting() (hadFloor bool) {
	var fork *api.Commit
	for _, c := range br.Commits {
		if !c.Dropped && (c.Seq <= br.ShippedSeq || br.described.Live(c)) {
			fork = c
		}
	}
	return len(br.dropAfter(fork.GetId(), true)) > 0
}

// raiseFloorOverRewrite puts the floor at the first of some new commits by which every needed one has come back. If any cannot be
// recognised, it may be in any of them, so the floor is at the tip. Partial means that the tip has yet to be reported.
func (br Editor) raiseFloorOverRewrite(needed, added []*api.Commit, partial bool) {
	added = slices.DeleteFunc(slices.Clone(added), (*api.Commit).GetIgnored)
	var floor *api.Commit
	for _, floor = range added {
		if i := slices.IndexFunc(needed, func(old *api.Commit) bool { return old.Id == floor.Id || sameTitle(old, floor) }); i >= 0 {
			floor.MayHaveLiveChange = floor.MayHaveLiveChange || needed[i].ShippedIn != "" && needed[i].RevertedBy == ""
			needed = slices.Delete(needed, i, i+1)
		}
		// A title that comes again does not tell which of the two commits is the old one.
		if len(needed) == 0 && !slices.ContainsFunc(added, func(c *api.Commit) bool { return c.Seq > floor.Seq && sameTitle(c, floor) }) {
			break
		}
	}
	// A force push that drops only reverts brings their culprits back, and those must be left out again.
	lost := slices.ContainsFunc(needed, func(c *api.Commit) bool { return len(judge.EarlierReverted(c)) == 0 && c.RevertedBy == "" })
	lostLive := slices.ContainsFunc(needed, func(c *api.Commit) bool {
		return len(judge.EarlierReverted(c)) == 0 && c.RevertedBy == "" && c.ShippedIn != ""
	})
	for _, c := range added {
		c.MayHaveLiveChange = c.MayHaveLiveChange || lostLive || lost && c.HoldOrder != nil
	}
	switch {
	case len(needed) > 0 && partial:
		br.UnreadSinceMs = br.registry.Now().FleetMs // Until then the floor follows the head.
	case len(needed) == 0 || len(added) > 1 || lost && floor != nil:
		br.FloorSeq = floor.Seq
	}
}

// parts returns the commits whose changes make up a commit's: those that it has merged, or else itself.
func parts(c *api.Commit) []*api.Commit {
	if len(c.MergedCommits) > 0 {
		return c.MergedCommits
	}
	return []*api.Commit{c}
}

// sameTitle reports whether one commit looks like another that has been rebased or amended.
func sameTitle(a, b *api.Commit) bool {
	return a.Subject != "" && a.Subject == b.Subject && a.Author == b.Author
}

// hasID reports whether a commit is the one with an id, or has merged it.
func hasID(c *api.Commit, id string) bool { return c.Id == id || slices.Contains(c.Merged, id) }

// keepHold remembers the order on a commit that is about to be dropped.
func (br Editor) keepHold(c *api.Commit) {
	kept := &api.DroppedHold{Commit: &api.Commit{Id: c.Id, Merged: c.Merged, HoldOrder: c.HoldOrder}}
	// Once its revert has shipped, its change may be landed again. So only the very commit stays held.
	if br.CommitByID(c.RevertedBy).GetShippedIn() == "" {
		kept.Before = br.Change(c).Before
		for _, part := range parts(c) {
			if !br.titleIsCommon(part) {
				kept.Commit.MergedCommits = append(kept.Commit.MergedCommits, &api.Commit{Id: part.Id, Subject: part.Subject, Author: part.Author})
			}
		}
	}
	others := slices.DeleteFunc(br.DroppedHolds, func(h *api.DroppedHold) bool { return h.Commit.Id == c.Id })
	br.DroppedHolds = append(others, kept)
}

// titleIsCommon reports whether a held commit's author has used its subject for one that is not held, as a bot does.
func (br *Branch) titleIsCommon(held *api.Commit) bool {
	isNamesake := func(part *api.Commit) bool { return part.Id != held.Id && sameTitle(part, held) }
	return slices.ContainsFunc(br.Commits, func(c *api.Commit) bool {
		return c.HoldOrder == nil && !c.Dropped && slices.ContainsFunc(parts(c), isNamesake)
	})
}

// bringsBack reports whether a commit has any of the change of a dropped one.
func bringsBack(c *api.Commit, h *api.DroppedHold) bool {
	stays := func(id string) bool { return !slices.Contains(c.Reverts, id) }
	isBack := func(id string) bool { return hasID(c, id) && stays(id) }
	isRebased := func(old *api.Commit) bool {
		return slices.ContainsFunc(parts(c), func(part *api.Commit) bool { return sameTitle(part, old) && stays(part.Id) })
	}
	held := h.Commit
	return stays(held.Id) && (isBack(held.Id) || slices.Contains(c.Restores, held.Id) ||
		slices.ContainsFunc(held.Merged, isBack) || slices.ContainsFunc(held.MergedCommits, isRebased))
}

// inheritedHold returns the order that holds a commit which a builder has just reported, or nil.
func (br *Branch) inheritedHold(reported *api.Commit) *api.HoldOrder {
	for _, h := range slices.Backward(br.DroppedHolds) {
		if !reported.Ignored && bringsBack(reported, h) {
			return h.Commit.HoldOrder
		}
	}
	return nil
}

// heirOf returns the commit on the branch that has taken over the hold of a dropped one, or nil.
func (br *Branch) heirOf(dropped *api.Commit) *api.Commit {
	if !dropped.GetDropped() || dropped.HoldOrder == nil {
		return nil
	}
	return lists.At(br.Commits, slices.IndexFunc(br.Commits, func(c *api.Commit) bool {
		return !c.Dropped && c.RevertedBy == "" && proto.Equal(c.HoldOrder, dropped.HoldOrder)
	}))
}

// rebased returns the commit that a dropped one has become. It is nil unless exactly one later commit on the branch has its title.
// One with another commit's hold has that change too, and so is not the same.
func (br *Branch) rebased(dropped *api.Commit) (found *api.Commit) {
	for _, c := range br.Commits {
		if c.Dropped || c.Seq < dropped.Seq || !sameTitle(c, dropped) {
			continue
		} else if found != nil || c.HoldOrder != nil && !proto.Equal(c.HoldOrder, dropped.HoldOrder) {
			return nil
		}
		found = c
	}
	return found
}

// withRebased adds to some needs the commits that have taken the place of dropped ones. A trailer that is rebased goes on naming the old id.
func (br *Branch) withRebased(needs []string) []string {
	for _, prefix := range needs {
		old, _ := br.FindCommit(prefix)
		if !old.GetDropped() {
			continue
		}
		isOld := func(part *api.Commit) bool {
			return slices.ContainsFunc(parts(old), func(was *api.Commit) bool { return sameTitle(was, part) })
		}
		for _, c := range br.Commits {
			isHeir := old.HoldOrder != nil && proto.Equal(c.HoldOrder, old.HoldOrder)
			if !c.Dropped && c.Seq > old.Seq && (isHeir || slices.ContainsFunc(parts(c), isOld)) {
				needs = append(needs, c.Id)
			}
		}
	}
	return needs
}

// endDroppedHolds takes a held commit that has been freed or reverted, and ends the holds that it has inherited.
func (br Editor) endDroppedHolds(heir *api.Commit) {
	order := heir.HoldOrder
	br.DroppedHolds = slices.DeleteFunc(br.DroppedHolds, func(h *api.DroppedHold) bool {
		return proto.Equal(h.Commit.HoldOrder, order) || bringsBack(heir, h)
	})
	for _, c := range br.Commits {
		if c.Dropped && !slices.ContainsFunc(br.DroppedHolds, func(h *api.DroppedHold) bool { return h.Commit.Id == c.Id }) {
			c.HoldOrder = nil
		}
	}
}

// HeldChanges returns the changes that builders must look for in new commits: the held ones that have been dropped and, if a force
// push is about to be reported, those that it may drop.
func (br *Branch) HeldChanges(forcePush bool) (changes []*api.Change) {
	for _, h := range br.DroppedHolds {
		changes = append(changes, &api.Change{Commit: h.Commit.Id, Before: h.Before})
	}
	for _, c := range br.Commits {
		if forcePush && c.HoldOrder != nil && !c.Dropped && br.CommitByID(c.RevertedBy).GetShippedIn() == "" {
			changes = append(changes, br.Change(c))
		}
	}
	return changes
}
