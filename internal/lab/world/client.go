package world

import (
	"errors"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A call is repeated when the leader has changed, or after callTimeout. The caller looks every callPoll.
const (
	callPoll    = 200 * ms
	callTimeout = 5 * time.Second
)

var errNoMajority = errors.New("no majority of controllers can be reached")

// call runs handle at the leader, again and again until it has used reply to run something in the caller. If no leader
// can be reached within a client's patience, call runs refused instead. With a nil refused it waits for ever.
func (p *Process) call(handle func(t *Term, reply func(do func())), refused func()) {
	var asked *Term
	began, askedAt, life, over := p.Now(), p.Now(), p.life, false
	try := func() bool {
		t := p.World.Log.Leader()
		switch {
		case over:
		case t != nil && p.reaches(t.Process) && (t != asked || p.Now() > askedAt+callTimeout):
			asked, askedAt = t, p.Now()
			reply := func(do func()) {
				t.Send(p, func() {
					if !over && p.life == life {
						over = true
						do()
					}
				})
			}
			p.Send(t.Process, func() { t.onceBegun(func() { handle(t, reply) }) })
		case asked == nil && refused != nil && p.Now() > began+fleet.ClientPatience:
			over = true
			refused()
		}
		return !over
	}
	try()
	p.While(callPoll, try)
}

func (t *Term) onceBegun(do func()) {
	if !t.driver.Leader.Begun() {
		t.later(t.World.StepEvery, func() { t.onceBegun(do) })
	} else if !t.over {
		do()
	}
}

// Order has the leader carry out a command. One with a key is an operator's, and is refused if there is no leader or the
// leader will not propose it. Any other is repeated until it has been committed. An order that lacks its target gets it at the first try.
func (p *Process) Order(cmd *api.Command, then func(state.Result)) {
	cmd.By = p.Name
	var refused func()
	if cmd.Key != "" {
		refused = func() { then(state.Result{Err: errNoMajority}) }
	}
	p.call(func(t *Term, reply func(func())) {
		if err := t.state.Aim(cmd, fleet.Millis(t.FleetMs())); err != nil {
			reply(func() { then(state.Result{Err: err}) })
			return
		}
		t.Order(cmd, func(out leaderdriver.Outcome) {
			if out.Err == nil {
				reply(func() { then(out.Result) })
			} else if cmd.Key != "" {
				reply(func() { then(state.Result{Err: out.Err}) })
			}
		})
	}, refused)
}

// AskForBase finds out which earlier build the leader wants a registered build to be uploaded against.
func (p *Process) AskForBase(service, build string, then func(base string)) {
	p.call(func(t *Term, reply func(func())) {
		record, _ := t.state.Service(service)
		base := record.StoreBase(build)
		reply(func() { then(base) })
	}, nil)
}

// AskForBases finds out which builds a service's builders should fetch, to make their deltas against.
func (p *Process) AskForBases(service string, then func(bases []string)) {
	p.call(func(t *Term, reply func(func())) {
		record, _ := t.state.Service(service)
		bases := record.BasesToFetch()
		reply(func() { then(bases) })
	}, nil)
}

// FleetMs reads the fleet's clock. Like Status and Where, it is for the director.
func (t *Term) FleetMs() int64 { return t.stamp().FleetMs }

// Status is the leader's answer to `fleetwave status`.
func (t *Term) Status(service string) *api.ServiceStatus {
	record, _ := t.state.Service(service)
	return t.driver.Leader.Status(record)
}

// Where is the leader's answer to `fleetwave where`.
func (t *Term) Where(commit string) (*api.GetCommitResponse, error) {
	return t.driver.Leader.WhereInAll(t.stamp(), t.state.Services(), commit)
}

// AskForStoresToAvoid finds out which stores publishers should try last.
func (p *Process) AskForStoresToAvoid(then func(stores []string)) {
	p.call(func(t *Term, reply func(func())) {
		stores := t.driver.Leader.StoresToAvoid()
		reply(func() { then(stores) })
	}, func() {})
}
