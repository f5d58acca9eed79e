// Package rollout decides what the leading controller does next: which commit the train takes, when a wave opens,
// whether a build is bad, when a rollout has succeeded, and who gets a permit.
//
// A Leader lives for one term. Reports, orders and the time go in; commands for the log, goals for the hosts and
// challenges come out, each with its reason. It touches no socket, disk or clock, so the simulator runs this same code.
// Nothing that it holds needs to survive it: what a successor must know is in the replicated state.
//
// Whoever drives a Leader owes it three things:
//
//   - commit each Proposal, apply it to the replicated state, and then call Settled;
//   - call Durable as entries become safe from a controller's lost disk, since nothing is shown before that;
//   - confirm the majority after receiving an ask, and before calling Grant.
package rollout

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// StepEvery is the longest that a driver may go without calling Step.
	StepEvery = 20 * time.Millisecond

	// A controller that restarts knows the fleet's time only as of the last entry, so the log is never left this long
	// without one. While a rollout runs the gap is a small part of its slack.
	idleTick        = time.Minute
	ticksPerSlack   = 4
	unwitnessedTick = 500 * time.Millisecond

	// stuckAfter is how long entries may wait to be durable before the leader stops adding decisions to them.
	stuckAfter = 3 * time.Second

	maxQueuedOrders = 64
)

// Reasons for which an order is turned away before it reaches the log.
var (
	ErrBusy  = errors.New("too many orders are waiting for this service: try again shortly")
	ErrStuck = errors.New("only a bare majority of controllers is up and no store can be reached, so nothing could be " +
		"confirmed safely: bring back a controller or a store")
)

// A Proposal is a command on its way to the log.
type Proposal struct {
	Command *api.Command
	lane    *lane
}

// Effects are what a Step asks of the driver.
type Effects struct {
	Proposals []*Proposal
	// Refused are orders that will never be proposed, because of ErrStuck.
	Refused []*Proposal
	// Goals are to be signed and sent to every relay.
	Goals      []*api.Goal
	Challenges []*api.Challenge
	// Analyses are comparisons to make. Answer each with Found.
	Analyses []*Analysis
}

// Config is what a Leader needs besides the replicated state.
type Config struct {
	// Begin is the term's first command.
	Begin *api.BeginTerm
	// Secret is the fleet's, from which the hosts' proof keys derive.
	Secret []byte
	// FormerSecret counts too while hosts are renewing after a rotation. It is nil at other times.
	FormerSecret []byte
	// Entropy supplies the nonces of challenges.
	Entropy io.Reader
}

// A Leader makes the decisions of one term. It is not safe for concurrent use, nor while the replicated state is being changed.
type Leader struct {
	cfg     Config
	state   *state.State
	reports *reports
	stores  *stores
	claims  *claims
	lanes   map[string]*lane

	// now is the time of the latest call, and began that of the term's start.
	now   *api.Stamp
	began time.Duration

	// clock carries the commands that are about no service.
	clock lane
	begun bool

	durable     uint64
	durableAt   time.Duration
	behindSince time.Duration
}

// NewLeader starts a term. The replicated state must hold every entry of earlier terms.
func NewLeader(state *state.State, now *api.Stamp, cfg Config) *Leader {
	began := fleet.Millis(now.FleetMs)
	return &Leader{
		cfg: cfg, state: state, now: now, began: began, behindSince: began,
		reports: newReports(began), stores: newStores(), claims: newClaims(), lanes: map[string]*lane{},
	}
}

func (l *Leader) time() time.Duration { return fleet.Millis(l.now.FleetMs) }

// Begun reports whether the term's first command has been applied. Until then the replicated state must not be shown.
func (l *Leader) Begun() bool { return l.begun }

// Step decides everything that is due.
func (l *Leader) Step(now *api.Stamp) Effects {
	l.now = now
	if l.state.Index() <= l.durable {
		l.behindSince = l.time()
	}
	var out Effects
	if !l.begun {
		// Recovery may roll back, so it waits for the permits of the last term like any other rollback. It takes back only
		// candidates, whose permits are never extended.
		if !l.cfg.Begin.GetLostEntries() || l.time() >= l.began+fleet.PermitDrain {
			l.propose(&out, &l.clock, &api.Command{Kind: &api.Command_BeginTerm{BeginTerm: l.cfg.Begin}})
		}
		return out
	}

	l.reports.age(l.time())
	for _, svc := range l.state.Services() {
		lane := l.lane(svc.Name())
		if lane.shown != svc.Goal && l.MayShow(svc) {
			lane.show(svc.Goal)
			out.Goals = append(out.Goals, svc.Goal)
		}
		l.stepService(&out, svc, lane)
		l.followRecalls(svc, &lane.returns)
	}
	if l.time()-fleet.Millis(l.state.Now().FleetMs) >= l.tickEvery() {
		l.propose(&out, &l.clock, &api.Command{})
	}
	return out
}

// stepService moves one service on by at most one command: the deadline first, then orders, then its own decisions.
func (l *Leader) stepService(out *Effects, svc *state.Service, lane *lane) {
	if lane.inFlight != nil {
		return
	}
	next := l.decide(svc, lane)
	lane.waiting, lane.held = next.wait, nil
	if next.challenge != nil {
		out.Challenges = append(out.Challenges, next.challenge)
	}
	out.Analyses = append(out.Analyses, next.analyses...)

	var p *Proposal
	switch {
	case next.command.GetFail() != nil && l.time() >= state.GiveUpAt(svc.Running()):
		p = &Proposal{Command: next.command}
	case len(lane.orders) > 0 && lane.orders[0].Command.GetStartRollout() != nil && lane.shown != svc.Goal:
		// Its rollback at the deadline would be shown not durable, and with that whatever has come before it.
		if l.stuck() {
			out.Refused, lane.orders = append(out.Refused, lane.orders[0]), lane.orders[1:]
		}
		return
	case len(lane.orders) > 0:
		p = lane.orders[0]
	case next.command == nil:
		return
	case !l.mayDecide() || lane.shown != svc.Goal:
		lane.waiting = waitf("a decision to be safe on one more controller, or in a store")
		return
	default:
		p = &Proposal{Command: next.command}
	}

	p.Command.Service = svc.Name()
	p.Command.At = l.now
	lane.held = l.state.Revokes(p.Command)
	if drained := lane.drainedAt(svc.Goal, l.began); l.time() < drained {
		lane.waiting = waitf("permits to run out, before the goal changes").until(drained)
		return
	}
	lane.orders = slices.DeleteFunc(lane.orders, func(order *Proposal) bool { return order == p })
	state.MarkDrained(p.Command, lane.held)
	l.launch(out, lane, p)
}

// decide returns the leader's own next move for a service.
func (l *Leader) decide(svc *state.Service, lane *lane) decision {
	if svc.Deleted {
		return decision{}
	}
	r := svc.Running()
	if r == nil {
		return l.orIdleWork(svc, l.depart(svc, lane))
	}
	if lane.progress == nil || lane.progress.rollout != r.Id {
		lane.progress = newProgress(r)
	}
	next := l.advance(svc, r, lane)
	if next.command == nil {
		next.command = l.stageNext(svc, r, lane)
	}
	return l.orIdleWork(svc, next)
}

// orIdleWork fills an idle turn with news of which stores hold what.
func (l *Leader) orIdleWork(svc *state.Service, d decision) decision {
	if d.command == nil {
		d.command = l.stores.news(svc)
	}
	return d
}

// Order takes an operator's or a builder's command. The Proposal comes out of a later Step, unless atOnce is true, in
// which case it can change no goal's assignments and the driver commits it straight away.
func (l *Leader) Order(at *api.Stamp, cmd *api.Command) (p *Proposal, atOnce bool, err error) {
	l.now = at
	if l.stuck() {
		return nil, false, ErrStuck
	}
	cmd.At, cmd.Decided = at, at
	p = &Proposal{Command: cmd}
	svc, err := l.state.Service(cmd.Service)
	if err != nil || state.Bookkeeping(cmd) {
		return p, true, nil
	}
	// Whoever names no rollout means the newest. If that is rolled back just before the order comes, or while it waits,
	// the order must not take back the success before it.
	if rollback, newest := cmd.GetRollback(), svc.Latest(); rollback != nil &&
		newest.GetEnding().GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
		rollback.Rollout = cmp.Or(rollback.Rollout, newest.GetId())
	}
	lane := l.lane(cmd.Service)
	if len(lane.orders) >= maxQueuedOrders {
		return nil, false, ErrBusy
	}
	lane.orders = append(lane.orders, p)
	return p, false, nil
}

// Settled says that a proposal has been applied to the replicated state, whatever the result, or else that it never will be.
func (l *Leader) Settled(p *Proposal, applied bool) {
	if p.lane != nil {
		p.lane.inFlight, p.lane.held = nil, nil
	}
	l.begun = l.begun || applied && p.Command.GetBeginTerm() != nil
}

func (l *Leader) propose(out *Effects, lane *lane, cmd *api.Command) {
	if lane.inFlight == nil {
		l.launch(out, lane, &Proposal{Command: cmd})
	}
}

func (l *Leader) launch(out *Effects, lane *lane, p *Proposal) {
	p.Command.At, p.lane, lane.inFlight = l.now, lane, p
	out.Proposals = append(out.Proposals, p)
}

// Durable says that the log up to index would survive the loss of a controller's disk.
func (l *Leader) Durable(now *api.Stamp, index uint64) {
	l.now = now
	if index > l.durable {
		l.durable, l.durableAt, l.behindSince = index, l.time(), l.time()
	}
}

func (l *Leader) stuck() bool {
	return l.state.Index() > l.durable && l.time()-l.behindSince > stuckAfter
}

// mayDecide keeps the leader from committing an ending that it then could not show. With no store in sight, securing
// rests on a spare controller, and must have worked just now.
func (l *Leader) mayDecide() bool {
	return !l.stuck() && (l.stores.anyLinked() || l.time()-l.durableAt < 2*unwitnessedTick)
}

// MayShow reports whether a service's record, as it stands, can be told to hosts and people.
func (l *Leader) MayShow(svc *state.Service) bool {
	return l.begun && (svc.ChangedIndex <= l.durable || svc.ChangedIndex == svc.EndedIndex && l.Inevitable(svc.Latest()))
}

// Inevitable reports whether a rollout's ending can be shown without having been durable: if that entry were lost, any
// later leader would repeat the rollback. It might do so in other words, so this leader must speak first. A term that has
// lost entries is silent for its first PermitDrain, and began after the last entry that this one committed.
func (l *Leader) Inevitable(r *api.Rollout) bool {
	return l.beyondRecall(r) && l.time()-fleet.Millis(l.state.Now().FleetMs) < fleet.PermitLife
}

// beyondRecall reports whether nothing can be durable, and a rollout has been rolled back and is out of time. Time that was
// charged to it on the word of a wall clock does not count here, since the next leader's may say otherwise.
func (l *Leader) beyondRecall(r *api.Rollout) bool {
	return l.stuck() && r.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK &&
		l.time() >= state.GiveUpAt(r)+fleet.Millis(r.LostMs)
}

func (l *Leader) tickEvery() time.Duration {
	every := idleTick
	for _, svc := range l.state.Services() {
		if r := svc.Running(); r != nil {
			slack := fleet.Millis(r.Policy.DeadlineMs) - fleet.TimeAllowed(r.Policy)
			every = min(every, slack/ticksPerSlack)
		}
		if (svc.Running() != nil || len(svc.Queue()) > 0) && !l.stores.anyLinked() && !l.stuck() {
			return unwitnessedTick
		}
		if svc.EndedIndex > l.durable && l.beyondRecall(svc.Latest()) {
			every = min(every, fleet.PermitLife/4)
		}
	}
	return every
}
