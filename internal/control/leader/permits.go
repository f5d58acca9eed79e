package leader

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// permits grants one service's permits, and knows when they expire.
//
// A command that takes a release away from some hosts may be committed only when no permit for it is still valid. So the
// leader suspends the command's scopes, waits for their last permits to expire, and keeps them suspended until the command
// has been applied. While it outwaits a long permit it still grants shorter ones, or hosts with nothing healthy would take themselves to be cut off.
type permits struct {
	*term
	// published is the goal that hosts have been sent, and grantable are the scopes in which it allows permits.
	published   *api.Goal
	grantable   []fleet.Scope
	publishedAt time.Duration
	// The published goal is durable once the log is up to publishedIndex. durableEpoch is that of the last one before it that was.
	publishedIndex, durableEpoch uint64
	// expiries is when the last permit that this leader granted in each scope will have expired.
	expiries map[fleet.Scope]time.Duration
	// suspended are the scopes that get no new permits, because a command that revokes them is waiting or in flight.
	suspended []fleet.Scope
	// shortened are the scopes that get no new long permits, because a command waits for one, and will then suspend them.
	shortened []fleet.Scope
	// waiting are the suspended scopes that stay suspended when the command in flight has been applied, for the sake of others.
	waiting []fleet.Scope
	// withdrawing are the good releases that such a command withdraws. A host may hold one for which it has no scope to ask in.
	withdrawing []string
}

// publish notes that a goal is being sent to the hosts. The log has had it since an index.
func (p *permits) publish(goal *api.Goal, since uint64) {
	if p.publishedIndex <= p.durability.durableIndex {
		p.durableEpoch = p.published.GetEpoch()
	}
	p.published, p.publishedIndex, p.publishedAt = goal, since, p.Now()
	p.grantable = fleet.Partition(goal).Scopes()
	for scope := range p.expiries {
		if !slices.Contains(p.grantable, scope) {
			delete(p.expiries, scope)
		}
	}
}

// expiry returns when the last of the permits in these scopes will have expired. An earlier leader may have granted any permit that
// the goal and the log allow, up to the moment when this term began.
func (p *permits) expiry(goal *api.Goal, scopes []fleet.Scope) (expired time.Duration) {
	for _, scope := range scopes {
		expired = max(expired, p.Began+p.inheritedDrain(goal, scope), p.expiries[scope])
	}
	return expired
}

// suspend stops granting permits in these scopes, and returns their expiry.
func (p *permits) suspend(goal *api.Goal, scopes []fleet.Scope) (expired time.Duration) {
	expired = p.expiry(goal, scopes)
	if p.Now()+fleet.ExtendedPermitDrain < expired {
		p.shortened = append(p.shortened, scopes...)
	} else {
		p.suspended = append(p.suspended, scopes...)
	}
	return expired
}

// inheritedDrain is how long after this term began an earlier leader's permits in a scope have surely expired.
func (p *permits) inheritedDrain(goal *api.Goal, scope fleet.Scope) time.Duration {
	extensible := fleet.MayExtend(goal, scope)
	svc, err := p.State.Service(goal.GetService())
	hasHadRollback := err == nil && len(svc.Recalls) > 0
	return drainTime(p.extension.inherited && extensible, p.longPermits.inherited && extensible && hasHadRollback)
}

func (p *permits) resume() { p.suspended, p.shortened, p.waiting, p.withdrawing = nil, nil, nil, nil }

// keepSuspended makes the suspension of these scopes outlast the command that is proposed next.
func (p *permits) keepSuspended(scopes []fleet.Scope) { p.waiting = append(p.waiting, scopes...) }

// resolved says that the command in flight has been applied, or never will be.
func (p *permits) resolved() { p.suspended = p.waiting }

// drainTime is how long after its grant a permit has surely expired.
func drainTime(extended, long bool) time.Duration {
	switch {
	case long:
		return fleet.LongPermitDrain
	case extended:
		return fleet.ExtendedPermitDrain
	}
	return fleet.PermitDrain
}

// answer adds the answer to one request to a grant. A permit is granted only under a goal that is both committed and
// published, and not while its scope is suspended. In those two cases the grant says that the goal is changing, so that
// hosts wait for the new one. A leader that cannot make its decisions durable has no new goal to promise, and says nothing.
// A long permit is granted only while a rollback is unfinished.
func (p *permits) answer(grant *api.Grant, goal *api.Goal, want *api.Activation, rollingBack bool) {
	scope := fleet.ScopeOf(want)
	epoch := fleet.GroupEpoch(goal, scope.Group)
	unpublished := fleet.GroupEpoch(p.published, scope.Group) != epoch
	isCandidate := func(a *api.Assignment) bool {
		return a.Group == scope.Group && a.Release.GetId() == scope.Release && fleet.HasCandidate(goal, a)
	}
	mayBeLost := p.publishedIndex > p.durability.durableIndex && epoch > p.durableEpoch
	switch {
	case unpublished && p.durability.stuck():
	case mayBeLost && slices.ContainsFunc(goal.Assignments, isCandidate): // The goal was published only for its rollback.
	case slices.Contains(p.suspended, scope):
		askToWait(grant, want.Service)
		for _, release := range append([]string{scope.Release}, p.withdrawing...) {
			if !fleet.Revoking(grant, want.Service, fleet.Scope{Group: scope.Group, Release: release}) {
				grant.Revoking = append(grant.Revoking, &api.Activation{Service: want.Service, Group: scope.Group, Release: release})
			}
		}
	case unpublished:
		askToWait(grant, want.Service)
	case slices.Contains(p.grantable, scope) && fleet.Life(grant, goal, scope) == 0:
		extended := want.Extended && fleet.MayExtend(goal, scope)
		if extended && !p.extension.request(p.Now()) {
			extended = false
			askToWait(grant, want.Service)
		}
		mayBeLong := extended && rollingBack && !slices.Contains(p.shortened, scope)
		long := want.Long && mayBeLong && p.longPermits.request(p.Now())
		p.expiries[scope] = max(p.expiries[scope], p.Now()+drainTime(extended, long))
		allowed := &grant.Allowed
		if scope.Group != fleet.DrainedGroup && fleet.AssignsSingleRun(goal) {
			allowed = &grant.AllowedOnce
		}
		*allowed = append(*allowed, &api.Activation{
			Service: want.Service, Group: scope.Group, Release: scope.Release, Epoch: epoch, Extended: extended, Long: long,
		})
	}
}

// askToWait keeps a host that cannot use the grant from counting as cut off.
func askToWait(grant *api.Grant, service string) {
	if !slices.Contains(grant.Changing, service) {
		grant.Changing = append(grant.Changing, service)
	}
}
