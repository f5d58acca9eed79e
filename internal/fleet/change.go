package fleet

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

// This file compares one goal with the next, to find out which permits and which hosts a change affects.

// A Scope is what a permit covers: one release, on those hosts of one group whose assignment names it.
type Scope struct{ Group, Release string }

// ScopeOf returns the scope of a permit that is asked for or granted.
func ScopeOf(a *api.Activation) Scope { return Scope{Group: a.GetGroup(), Release: a.GetRelease()} }

// rank says how firmly a share holds a scope: 3 if that is its release, 2 if it is its fallback, 1 if it is an older good
// release, and otherwise 0.
func (share Share) rank(scope Scope) int {
	switch {
	case share.Group != scope.Group:
		return 0
	case share.Release.GetId() == scope.Release:
		return 3
	case share.Fallback.GetId() == scope.Release:
		return 2
	case slices.Contains(share.OlderGood, scope.Release):
		return 1
	}
	return 0
}

// demotes reports whether the scope ranks lower for some host after a change than it did before.
func demotes(before, after Shares, scope Scope) bool {
	if len(after) == 0 {
		return true // The service has been deleted.
	}
	for _, from := range before {
		for _, to := range after {
			if to.rank(scope) < from.rank(scope) && to.overlaps(from) {
				return true
			}
		}
	}
	return false
}

func (share Share) scopes() (scopes []Scope) {
	if share.Group == DrainedGroup {
		return []Scope{{Group: DrainedGroup}}
	}
	for _, r := range []*api.Release{share.Release, share.Fallback} {
		if r != nil {
			scopes = append(scopes, Scope{Group: share.Group, Release: r.Id})
		}
	}
	for _, id := range share.OlderGood {
		scopes = append(scopes, Scope{Group: share.Group, Release: id})
	}
	return scopes
}

// Scopes returns the scopes in which some host may activate a release. No other permit is ever granted, since it could
// only serve to delay the next change.
func (shares Shares) Scopes() (scopes []Scope) {
	for _, share := range shares {
		for _, scope := range share.scopes() {
			if !slices.Contains(scopes, scope) {
				scopes = append(scopes, scope)
			}
		}
	}
	return scopes
}

// MayExtend reports whether permits in a scope may have the extended life. The release must be a good one, and no
// candidate of the same group may share its build, so that rolling a candidate back never waits for an extended permit. Canaries
// are the exception, since no end of their runs bars a good build.
func MayExtend(g *api.Goal, scope Scope) bool {
	if scope.Group == DrainedGroup {
		return true // No rollback waits for these.
	}
	var ofGroup *api.Assignment
	if i := slices.IndexFunc(g.GetAssignments(), func(a *api.Assignment) bool { return a.Group == scope.Group }); i >= 0 {
		ofGroup = g.Assignments[i]
	}
	if slices.Contains(ofGroup.GetOlderGood(), scope.Release) &&
		!slices.ContainsFunc(Partition(g), func(share Share) bool { return share.rank(scope) > 1 }) {
		return false // In a last wave the old fallback is only an older good release, and the success must not wait for its permits.
	}
	stable, fallback := Good(g, ofGroup)
	for _, good := range []*api.Release{stable, fallback} {
		if good != nil && good.Id == scope.Release {
			return IsCanaryGroup(scope.Group) || !slices.ContainsFunc(g.Assignments, func(a *api.Assignment) bool {
				return a.Group == scope.Group && a.Release.GetBuild() == good.Build && HasCandidate(g, a)
			})
		}
	}
	return false
}

// Revoked returns the scopes whose permits must have run out before one goal may replace another. Otherwise a host that
// has not yet received the new goal could activate a release that is no longer meant for it.
//
// A scope is revoked if some host loses its release, or keeps it only as a fallback. It is also revoked if its permits may
// no longer be extended, which lets a new leader tell from the goal alone where extended permits may still be alive.
func Revoked(old, next *api.Goal) (revoked []Scope) {
	if old == next {
		return nil
	}
	before, after := Partition(old), Partition(next)
	if !proto.Equal(old.GetHosts(), next.GetHosts()) {
		return before.Scopes() // Any host may have left the service.
	}
	for _, scope := range before.Scopes() {
		if demotes(before, after, scope) || MayExtend(old, scope) && !MayExtend(next, scope) {
			revoked = append(revoked, scope)
		}
	}
	return revoked
}

// GroupEpoch returns the epoch of the last goal, up to this one, that changed anything for a group's hosts.
func GroupEpoch(g *api.Goal, group string) uint64 {
	if since, ok := g.GetUnchangedSince()[group]; ok {
		return since
	}
	return g.GetEpoch()
}

// UnchangedSince returns what the field of that name must hold in a goal that follows the old one.
func UnchangedSince(old, next *api.Goal) map[string]uint64 {
	if old == nil {
		return nil
	}
	old = ShallowCopy(old)
	old.Stops = next.Stops // These void no permit. Otherwise none could be granted while a freeze or a pause is not durable.
	if !SameButForAssignments(old, next) {
		return nil
	}
	before, after := Partition(old), Partition(next)
	same := func(a, b Share) bool {
		return SameOrders(a.Assignment, b.Assignment) && a.AllHosts == b.AllHosts && a.listed.Equals(b.listed)
	}
	since := map[string]uint64{}
	for _, share := range after {
		if slices.EqualFunc(before.inGroup(share.Group), after.inGroup(share.Group), same) {
			since[share.Group] = GroupEpoch(old, share.Group)
		}
	}
	return since
}

func (shares Shares) inGroup(group string) Shares {
	return slices.DeleteFunc(slices.Clone(shares), func(share Share) bool { return share.Group != group })
}

// SameButForAssignments reports whether two goals agree in everything that concerns all members alike.
func SameButForAssignments(a, b *api.Goal) bool {
	if a == nil || b == nil {
		return false
	}
	a, b = ShallowCopy(a), ShallowCopy(b)
	a.Epoch, a.UnchangedSince, a.Assignments = 0, nil, nil
	b.Epoch, b.UnchangedSince, b.Assignments = 0, nil, nil
	b.RecentBars, b.RecentSuccesses, b.RecentRollbacks = a.RecentBars, a.RecentSuccesses, a.RecentRollbacks // These change what no host runs.
	b.RunningPolicy, b.RunningComparisons = a.RunningPolicy, a.RunningComparisons
	return proto.Equal(a, b)
}

// ShallowCopy returns a message that shares the values of all its fields with another.
func ShallowCopy[M proto.Message](m M) M {
	copied := m.ProtoReflect().New()
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.Set(field, value)
		return true
	})
	return copied.Interface().(M)
}

// SameOrders reports whether two assignments ask the same of a host, whichever other hosts they include.
func SameOrders(a, b *api.Assignment) bool {
	sameStage := func(a, b *api.Stage) bool { return proto.Equal(a, b) }
	return a == b || a.GetGroup() == b.GetGroup() && proto.Equal(a.GetRelease(), b.GetRelease()) &&
		proto.Equal(a.GetFallback(), b.GetFallback()) && slices.EqualFunc(a.GetStage(), b.GetStage(), sameStage) &&
		slices.Equal(a.GetLeaving(), b.GetLeaving()) && proto.Equal(a.GetGood(), b.GetGood()) && slices.Equal(a.GetOlderGood(), b.GetOlderGood())
}
