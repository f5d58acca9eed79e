package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A lane is what the leader holds in memory for one service. Its goal changes one command at a time, and no service
// waits for another.
type lane struct {
	orders   []*Proposal
	inFlight *Proposal
	waiting  wait

	// shown is the goal that hosts have been sent.
	shown *api.Goal
	// grantable are the scopes in which that goal allows permits.
	grantable []fleet.Scope
	// permitsEnd is when this leader's permits in each scope will all have run out, and held are the scopes that get
	// none for now.
	permitsEnd map[fleet.Scope]time.Duration
	held       []fleet.Scope

	progress *progress
	// stagingTakes is how long hosts last needed to fetch a build.
	stagingTakes time.Duration
	// underWay is the next train's build, if it was last seen to be still on its way to the hosts or stores.
	underWay *api.Pick

	complaint complaint
	returns   returns
}

func (l *Leader) lane(service string) *lane {
	if l.lanes[service] == nil {
		l.lanes[service] = &lane{permitsEnd: map[fleet.Scope]time.Duration{}}
	}
	return l.lanes[service]
}

func (ln *lane) show(goal *api.Goal) {
	ln.shown = goal
	ln.grantable = fleet.Partition(goal).Scopes()
	for scope := range ln.permitsEnd {
		if !slices.Contains(ln.grantable, scope) {
			delete(ln.permitsEnd, scope)
		}
	}
}

// drainedAt is when the last permit for a held release runs out. An earlier leader may have granted any release, for as
// long as the goal allows, up to the moment when this one began.
func (ln *lane) drainedAt(goal *api.Goal, began time.Duration) time.Duration {
	var at time.Duration
	for _, scope := range ln.held {
		at = max(at, began+drain(fleet.MayExtend(goal, scope)), ln.permitsEnd[scope])
	}
	return at
}

func drain(extended bool) time.Duration {
	if extended {
		return fleet.ExtendedPermitDrain
	}
	return fleet.PermitDrain
}

// Grant answers a relay's batch of asks. It allows a release only under the goal that is both committed and shown, and
// not while a command that takes the release away is waiting or on its way to the log. If that is all that stands in the
// way it says so, and hosts wait for the new goal. A leader that cannot secure its decisions has no new goal to promise.
func (l *Leader) Grant(now *api.Stamp, asks *api.AskBatch) *api.Grant {
	l.now = now
	grant := &api.Grant{Root: asks.GetRoot()}
	for _, want := range asks.GetWanted() {
		svc, err := l.state.Service(want.Service)
		if err != nil {
			continue
		}
		lane, scope := l.lane(want.Service), fleet.ScopeOf(want)
		epoch := fleet.GroupEpoch(svc.Goal, scope.Group)
		unshown := fleet.GroupEpoch(lane.shown, scope.Group) != epoch
		switch {
		case unshown && l.stuck():
		case unshown || slices.Contains(lane.held, scope):
			if !slices.Contains(grant.Changing, want.Service) {
				grant.Changing = append(grant.Changing, want.Service)
			}
		case slices.Contains(lane.grantable, scope) && fleet.Life(grant, svc.Goal, scope) == 0:
			extended := want.Extended && fleet.MayExtend(svc.Goal, scope)
			lane.permitsEnd[scope] = max(lane.permitsEnd[scope], l.time()+drain(extended))
			grant.Allowed = append(grant.Allowed, &api.Activation{
				Service: want.Service, Group: scope.Group, Release: scope.Release, Epoch: epoch, Extended: extended,
			})
		}
	}
	return grant
}

// A decision is a command, or else the reason why there is none yet.
type decision struct {
	command   *api.Command
	challenge *api.Challenge
	analyses  []*Analysis
	wait      wait
}

// A wait says what a service is waiting for, and when that ends at the latest.
type wait struct {
	what string
	ends time.Duration
}

func waitf(format string, args ...any) wait { return wait{what: fmt.Sprintf(format, args...)} }

func (w wait) until(at time.Duration) wait { return wait{w.what, at} }
