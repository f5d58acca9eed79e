package judge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// This file says what no release may lack, and what a commit cannot ship without.

const unguarded = api.Hold_GUARD_UNSPECIFIED

// guard returns why trains must wait for a commit instead of going on without it. An operator's order overrules what is only
// a precaution against leaving out a fix.
func (w *walk) guard(c *api.Commit) api.Hold_Guard {
	staysIn := func(id string) bool { return !anyOf([]string{id}, w.out) && !w.revertsACulprit(id) }
	switch {
	case w.Live(c):
		return api.Hold_GUARD_LIVE
	case c.InOrder:
		return api.Hold_GUARD_IN_ORDER
	case !w.MayHold:
		return api.Hold_GUARD_POLICY
	case c.HoldOrder != nil && !c.MayHaveLiveChange:
	case w.mayFixRollback(c) || c.MayHaveLiveChange:
		return api.Hold_GUARD_MAY_FIX_ROLLBACK
	case slices.ContainsFunc(EarlierReverted(c), staysIn):
		return api.Hold_GUARD_REVERTS_SHIPPED
	}
	return unguarded
}

// EarlierReverted returns the ids of the commits that a commit reverts, apart from those that it has brought to the branch itself.
func EarlierReverted(c *api.Commit) []string {
	if len(c.Merged) == 0 {
		return c.Reverts
	}
	return slices.DeleteFunc(slices.Clone(c.Reverts), func(id string) bool { return slices.Contains(c.Merged, id) })
}

// revertsACulprit reports whether a commit is the revert of a culprit. To revert it lands the culprit again, and takes nothing from hosts.
func (b *Branch) revertsACulprit(id string) bool {
	return slices.ContainsFunc(b.Find(id).GetReverts(), func(reverted string) bool { return b.Find(reverted).GetRevertedWith() != "" })
}

// mayFixRollback reports whether a waiting commit could be what an operator thawed the service for.
func (b *Branch) mayFixRollback(c *api.Commit) bool { return c.Seq > b.ShippedSeq && c.Seq <= b.Floor }

// belowFloor reports whether a commit's tree may have a fault that was rolled back, and lack the fix.
func (b *Branch) belowFloor(c *api.Commit) bool { return c.Seq > b.ShippedSeq && c.Seq < b.Floor }

// AnyCommit stands in a commit's DependsOn for more ids than are kept. Every id begins with it.
const AnyCommit = ""

func names(prefixes []string, c *api.Commit) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool {
		has := func(id string) bool { return strings.HasPrefix(id, prefix) }
		return has(c.Id) || slices.ContainsFunc(c.Merged, has)
	})
}

// declared returns what a commit's trailers name. No tree lacks an ignored commit, so what such a one needs is needed in its place.
func (b *Branch) declared(c *api.Commit) []string {
	prefixes := c.DependsOn
	for _, ignored := range slices.Backward(b.IgnoredDependants) {
		if ignored.Seq < c.Seq && names(prefixes, ignored) {
			prefixes = slices.Concat(prefixes, ignored.DependsOn)
		}
	}
	return prefixes
}

// DependsOn reports whether trailers say that one commit needs an earlier one, and no operator has overruled that. To need a change that
// has been reverted is also to need the commit that brings it back.
func (b *Branch) DependsOn(c, other *api.Commit) bool {
	return len(c.DependsOn) > 0 && other.Seq < c.Seq && !slices.Contains(c.FreedFrom, other.Id) &&
		(names(b.declared(c), other) || b.bringsBackNeedOf(c, other))
}

// bringsBackNeedOf reports whether a commit reverts the revert of a change that c needs.
func (b *Branch) bringsBackNeedOf(c, back *api.Commit) bool {
	isNeeded := func(id string) bool {
		change := cmp.Or(b.Find(id), &api.Commit{Id: id}) // One that came inside a merge has no record of its own.
		return change.Seq < back.Seq && !slices.Contains(c.FreedFrom, id) &&
			(change.Seq < c.Seq && names(b.declared(c), change) || b.bringsBackNeedOf(c, change))
	}
	return slices.ContainsFunc(back.Reverts, func(id string) bool {
		revert := b.Find(id)
		return revert != nil && revert != c && slices.ContainsFunc(revert.Reverts, isNeeded)
	})
}

// LaterNeeds returns the commits after one that bring back what it needs, oldest first. No tree without them may have it.
func (b *Branch) LaterNeeds(c *api.Commit) (needed []*api.Commit) {
	if len(c.DependsOn) == 0 {
		return nil
	}
	for _, back := range b.Reverts {
		if back.Seq > c.Seq && !back.Ignored && back.RevertedBy == "" && !slices.Contains(c.FreedFrom, back.Id) && b.bringsBackNeedOf(c, back) {
			needed = append(needed, back)
		}
	}
	return needed
}

// laterNeeds is LaterNeeds for a commit that can still be left out. It returns their ids, and the first position that has them all.
func (b *Branch) laterNeeds(c *api.Commit) (ids []string, from uint64) {
	if len(c.DependsOn) == 0 || b.Live(c) {
		return nil, 0
	}
	for _, back := range b.LaterNeeds(c) {
		ids, from = append(ids, back.Id), back.Seq
	}
	return ids, from
}

// needs returns those of some left-out commits that an entry cannot do without: because its message says so, or because git does.
func (b *Branch) needs(e *Entry, out []*Entry) (needed []*Entry) {
	conflicts := e.Settled.GetConflictsWith()
	for _, other := range out {
		conflicting := e.Status == Conflicting && (len(conflicts) == 0 || slices.Contains(conflicts, other.Id))
		if conflicting || b.DependsOn(e.Commit, other.Commit) {
			needed = append(needed, other)
		}
	}
	return needed
}

// revertedNeeds is LostNeeds for a commit that can still be left out.
func (b *Branch) revertedNeeds(c *api.Commit) []string {
	if len(c.DependsOn) == 0 || b.Live(c) {
		return nil
	}
	return b.LostNeeds(c)
}

// LostNeeds returns the commits that a commit depends on, and whose change the branch no longer has.
func (b *Branch) LostNeeds(c *api.Commit) (needed []string) {
	for _, other := range b.Reverted {
		if other.RevertedBy != c.Id && b.DependsOn(c, other) && b.staysReverted(other) {
			needed = append(needed, other.Id)
		}
	}
	declared := b.declared(c)
	for _, revert := range b.Reverts {
		for _, id := range revert.Reverts { // One that came inside a merge has no record of its own.
			isNeeded := b.Find(id) == nil && names(declared, &api.Commit{Id: id}) && !slices.Contains(c.FreedFrom, id)
			if isNeeded && revert != c && !b.staysReverted(revert) {
				needed = append(needed, id)
			}
		}
	}
	return needed
}

func (b *Branch) staysReverted(c *api.Commit) bool {
	revert := b.Find(c.GetRevertedBy())
	return revert.GetSeq() > c.GetSeq() && !b.staysReverted(revert)
}

// union returns the ids of several lists, each once, in the order of their first appearance.
func union(lists ...[]string) (all []string) {
	for _, id := range slices.Concat(lists...) {
		if !slices.Contains(all, id) {
			all = append(all, id)
		}
	}
	return all
}

// withTheirNeeds returns some left-out commits together with all that they need in turn, oldest first.
func withTheirNeeds(some, out []*Entry) (all []*Entry) {
	wanted := ids(some)
	for _, e := range slices.Backward(out) {
		if slices.Contains(wanted, e.Id) {
			all, wanted = append(all, e), append(wanted, e.Hold.GetNeeds()...)
		}
	}
	slices.Reverse(all)
	return all
}
