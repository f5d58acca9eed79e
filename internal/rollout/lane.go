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
	// granted is when each release last got a permit, and held are those that get none for now.
	granted map[string]time.Duration
	held    []string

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
		l.lanes[service] = &lane{granted: map[string]time.Duration{}}
	}
	return l.lanes[service]
}

func (ln *lane) show(goal *api.Goal) {
	ln.shown = goal
	for release := range ln.granted {
		if !fleet.Names(goal, release) {
			delete(ln.granted, release)
		}
	}
}

// drainedAt is when the last permit for a held release runs out. An earlier leader may have granted any release up to
// the moment when this one began.
func (ln *lane) drainedAt(began time.Duration) time.Duration {
	var at time.Duration
	for _, release := range ln.held {
		at = max(at, began+fleet.PermitDrain, ln.granted[release]+fleet.PermitDrain)
	}
	return at
}

// Grant answers a relay's batch of asks. It allows a release only under the goal that is both committed and shown, and
// not while a command that takes the release away is waiting or on its way to the log.
func (l *Leader) Grant(now *api.Stamp, asks *api.AskBatch) *api.Grant {
	l.now = now
	grant := &api.Grant{Root: asks.GetRoot()}
	for _, want := range asks.GetWanted() {
		svc, err := l.state.Service(want.Service)
		if err != nil {
			continue
		}
		lane := l.lane(want.Service)
		if lane.shown == svc.Goal && assigns(svc.Goal, want.Release) && !slices.Contains(lane.held, want.Release) &&
			!fleet.Allows(grant, svc.Goal, want.Release) {
			lane.granted[want.Release] = l.time()
			grant.Allowed = append(grant.Allowed,
				&api.Activation{Service: want.Service, Release: want.Release, Epoch: svc.Goal.Epoch})
		}
	}
	return grant
}

// assigns reports whether some host may activate the release. In the last wave the fallback is nobody's, and a permit
// for it would only let whoever asks hold up the success.
func assigns(goal *api.Goal, release string) bool {
	return fleet.Names(goal, release) && (!goal.LastWave || release == goal.Candidate.Id || release == goal.Stable.GetId())
}

// A decision is a command, or else the reason why there is none yet.
type decision struct {
	command     *api.Command
	challenge   *api.Challenge
	forewarning *api.Forewarning
	inquiries   []*Inquiry
	wait        wait
}

// A wait says what a service is waiting for, and when that ends at the latest.
type wait struct {
	what string
	ends time.Duration
}

func waitf(format string, args ...any) wait { return wait{what: fmt.Sprintf(format, args...)} }

func (w wait) until(at time.Duration) wait { return wait{w.what, at} }
