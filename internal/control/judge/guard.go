package judge

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
)

// This file says what no release may lack, and what a commit cannot ship without.

const unguarded = api.Hold_GUARD_UNSPECIFIED

// guard returns why trains must wait for a commit instead of going on without it. An operator's order overrules what is only
// a precaution against leaving out a fix.
func (w *walk) guard(c *api.Commit) api.Hold_Guard {
	staysIn := func(id string) bool { return !anyOf([]string{id}, w.out) }
	switch {
	case w.Live(c):
		return api.Hold_GUARD_LIVE
	case c.InOrder:
		return api.Hold_GUARD_IN_ORDER
	case !w.MayHold:
		return api.Hold_GUARD_POLICY
	case c.HoldOrder != nil:
	case w.mayFixRollback(c):
		return api.Hold_GUARD_MAY_FIX_ROLLBACK
	case slices.ContainsFunc(c.Reverts, staysIn):
		return api.Hold_GUARD_REVERTS_SHIPPED
	}
	return unguarded
}

// mayFixRollback reports whether a waiting commit could be what an operator thawed the service for.
func (b *Branch) mayFixRollback(c *api.Commit) bool { return c.Seq > b.ShippedSeq && c.Seq <= b.Floor }

// belowFloor reports whether a commit's tree may have a fault that was rolled back, and lack the fix.
func (b *Branch) belowFloor(c *api.Commit) bool { return c.Seq > b.ShippedSeq && c.Seq < b.Floor }

// needs returns those of some left-out commits that an entry cannot do without: because its message says so, or because git does.
func needs(e *Entry, out []*Entry) (needed []*Entry) {
	conflicts := e.Settled.GetConflictsWith()
	for _, other := range out {
		names := func(prefix string) bool {
			has := func(id string) bool { return strings.HasPrefix(id, prefix) }
			return has(other.Id) || slices.ContainsFunc(other.Merged, has)
		}
		declared := !slices.Contains(e.FreedFrom, other.Id) && slices.ContainsFunc(e.DependsOn, names)
		conflicting := e.Status == Conflicting && (len(conflicts) == 0 || slices.Contains(conflicts, other.Id))
		if declared || conflicting {
			needed = append(needed, other)
		}
	}
	return needed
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
