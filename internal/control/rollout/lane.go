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
	// permitsEnd is when this leader's permits for each release will all have run out, and held are the releases that get
	// none for now.
	permitsEnd map[string]time.Duration
	held       []string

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
		l.lanes[service] = &lane{permitsEnd: map[string]time.Duration{}}
	}
	return l.lanes[service]
}

func (ln *lane) show(goal *api.Goal) {
	ln.shown = goal
	for release := range ln.permitsEnd {
		if !fleet.Names(goal, release) {
			delete(ln.permitsEnd, release)
		}
	}
}

// drainedAt is when the last permit for a held release runs out. An earlier leader may have granted any release, for as
// long as the goal allows, up to the moment when this one began.
func (ln *lane) drainedAt(goal *api.Goal, began time.Duration) time.Duration {
	var at time.Duration
	for _, release := range ln.held {
		at = max(at, began+drain(mayExtend(goal, release)), ln.permitsEnd[release])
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
		switch lane := l.lane(want.Service); {
		case lane.shown != svc.Goal && l.stuck():
		case lane.shown != svc.Goal || slices.Contains(lane.held, want.Release):
			if !slices.Contains(grant.Changing, want.Service) {
				grant.Changing = append(grant.Changing, want.Service)
			}
		case assigns(svc.Goal, want.Release) && !fleet.Allows(grant, svc.Goal, want.Release):
			extended := want.Extended && mayExtend(svc.Goal, want.Release)
			lane.permitsEnd[want.Release] = max(lane.permitsEnd[want.Release], l.time()+drain(extended))
			grant.Allowed = append(grant.Allowed,
				&api.Activation{Service: want.Service, Release: want.Release, Epoch: svc.Goal.Epoch, Extended: extended})
		}
	}
	return grant
}

// mayExtend reports whether a release can have extended permits: it must be a good one, and not of the candidate's build.
// Only a command that has waited for the release's permits can turn this from true to false. So a new leader can tell
// from the goal alone which releases may still have them.
func mayExtend(goal *api.Goal, release string) bool {
	return assigns(goal, release) && slices.ContainsFunc(fleet.Releases(goal), func(r *api.Release) bool {
		return r.Id == release && r.Build != goal.Candidate.GetBuild()
	})
}

// assigns reports whether some host may activate the release. In the last wave the fallback is nobody's, and a permit
// for it would only let whoever asks hold up the success.
func assigns(goal *api.Goal, release string) bool {
	return fleet.Names(goal, release) && (!goal.LastWave || release == goal.Candidate.Id || release == goal.Stable.GetId())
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
