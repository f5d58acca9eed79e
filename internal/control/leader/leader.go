package leader

import (
	"errors"
	"io"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/buildqueue"
	"github.com/fleetwave/fleetwave/internal/control/reports"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Errors for an order that is refused before it reaches the log.
var (
	ErrBusy  = errors.New("too many orders are waiting for this service: try again shortly")
	ErrStuck = errors.New("only a bare majority of controllers is up and no store can be reached, so nothing could be " +
		"confirmed safely: bring back a controller or a store")
)

// Effects are what a Step asks of the driver.
type Effects struct {
	// Proposals are to be committed to the log. Answer each with Resolved.
	Proposals []*Proposal
	// Refused are orders that will never be proposed. Their senders are to be given ErrStuck.
	Refused []*Proposal
	// Goals are to be signed and sent to every relay.
	Goals []*api.Goal
	// Challenges are to be sent to every relay. The hosts' answers go to Proofs.
	Challenges []*api.Challenge
	// Analyses are to be run. Answer each with Compared.
	Analyses []*rollout.Analysis
	// OpenIntent asks for an intent in the log, and CloseIntent for its end. Answer with IntentOpened or IntentClosed.
	OpenIntent, CloseIntent bool
	// Examined are the services whose status may have changed. Every service is among them now and then.
	Examined []*state.Service
	// Overslept names the services that had something to do, although nothing had woken them. That is a bug, which has cost only time.
	Overslept []string
}

// count is the number of things that services have asked for.
func (e *Effects) count() int {
	return len(e.Proposals) + len(e.Refused) + len(e.Goals) + len(e.Challenges) + len(e.Analyses)
}

// Config is what a Leader needs besides the replicated state.
type Config struct {
	// Begin is the term's first command.
	Begin *api.BeginTerm
	// SurelyBehind is the least time that the fleet's clock lacks because entries have been lost.
	SurelyBehind time.Duration
	// Secret is the fleet's secret, from which the hosts' proof keys derive.
	Secret []byte
	// FormerSecret is accepted too while hosts renew their keys after a rotation. It is nil at other times.
	FormerSecret []byte
	// Entropy supplies the nonces of challenges.
	Entropy io.Reader
	// RelaysBefore names the connected relays that are older than a series of releases. It may be nil.
	RelaysBefore func(series string) []string
}

// A Leader makes the decisions of one term. It passes each event to the part that deals with it. The embedded parts take
// their events, or answer their questions, themselves.
//
// It is not safe for concurrent use, nor while the replicated state is being changed.
type Leader struct {
	*term
	*reports.Relays
	*reports.Stores
	*durability
	*intent
	*buildqueue.Queue
	statusReader

	// ticks carries the commands that concern no service: the term's first, and those that only record the time.
	ticks proposalSlot
	// reviews carries those that end exclusions, drains and freezes of the fleet.
	reviews proposalSlot
}

// New starts a term. The replicated state must hold every entry of earlier terms.
func New(state *state.State, now *api.Stamp, cfg Config) *Leader {
	t := &term{cfg: cfg, services: map[string]*service{}}
	t.Term = rollout.NewTerm(termLeader{t}, state, now, cfg.Entropy)
	t.SetSecrets(cfg.Secret, cfg.FormerSecret)
	t.schedule = &schedule{term: t}
	t.durability = &durability{term: t, durableIndex: state.DurableIndex(), behindSince: t.Began}
	t.intent = &intent{term: t, wantedUntil: map[string]time.Duration{}}
	t.extension, t.longPermits = newExtensions(state, cfg.Begin, t.Began)
	return &Leader{
		term: t, Relays: t.Reports, Stores: t.Stores, durability: t.durability, intent: t.intent, Queue: t.Builds,
		statusReader: statusReader{t},
	}
}

// Step decides everything that is due.
func (l *Leader) Step(now *api.Stamp) (out Effects) {
	l.Stamp = now
	l.durability.update()
	if !l.Begun() {
		// A term that may have lost entries may begin by rolling back candidates. Like any rollback, that must wait until
		// the last term's permits have expired. A candidate's permits are never extended.
		if !l.cfg.Begin.GetLostEntries() || l.Now() >= l.Began+fleet.PermitDrain {
			l.ticks.propose(&out, now, &Proposal{Command: &api.Command{Kind: &api.Command_BeginTerm{BeginTerm: l.cfg.Begin}}})
		}
		return out
	}

	l.Advance()
	if l.Stores.JudgePace(l.State, l.Now()) {
		l.Builds.StoresChanged()
	}
	l.extension.step(&out, now)
	l.longPermits.step(&out, now)
	if !l.reviews.inFlight && l.durability.mayDecide() {
		if thaw := l.State.EndOfFleetFreezes(now); thaw != nil {
			l.reviews.propose(&out, now, &Proposal{Command: thaw})
		} else if review := l.ReviewExclusions(); review != nil {
			l.reviews.propose(&out, now, &Proposal{Command: review})
		} else if end := l.EndDrains(); end != nil {
			l.reviews.propose(&out, now, &Proposal{Command: end})
		}
	}
	l.schedule.step(&out)
	l.intent.step(&out)
	if away := l.Stores.AbsencesToRecord(l.State, l.Now()); away != nil || l.sinceLastEntry() >= l.durability.tickEvery() {
		l.ticks.propose(&out, now, &Proposal{Command: &api.Command{StoresAway: away, DurableIndex: l.durability.durableIndex}})
	}
	return out
}

// Order takes a command from an operator or a builder. If atOnce is true the command can revoke no permit, and the driver
// commits it straight away. Otherwise it is queued, and the Proposal comes out of a later Step.
func (l *Leader) Order(now *api.Stamp, cmd *api.Command) (p *Proposal, atOnce bool, err error) {
	l.Stamp = now
	if l.durability.stuck() && !track.RollsBack(cmd) {
		return nil, false, ErrStuck
	}
	if err := l.State.CheckNamesTarget(cmd); err != nil {
		return nil, false, err
	}
	if err := l.checkNodesKnow(cmd); err != nil {
		return nil, false, err
	}
	cmd.At, cmd.Decided = now, now
	p = &Proposal{Command: cmd}
	_, err = l.State.Service(cmd.Service)
	cmd.Forgotten = err != nil && l.Stores.MayHaveForgotten(cmd.Service)
	l.addStoredBars(cmd)
	if err != nil || state.Bookkeeping(cmd) {
		return p, true, nil
	}
	if err := l.service(cmd.Service).enqueue(p); err != nil {
		return nil, false, err
	}
	l.wake(cmd.Service)
	return p, false, nil
}

// Applied takes the replicated state's answer to a proposal, which is nil if that was accepted. Resolved must follow.
func (l *Leader) Applied(p *Proposal, rejection error) {
	if p.decidedOn == 0 {
		return
	}
	s := l.service(p.Command.Service)
	s.rejections.note(l.Now(), p, rejection)
	if rejection != nil {
		s.rollouts.NoteRefused(p.Command)
		s.rollouts.Tryouts.NoteRefused(p.Command)
	}
}

// Resolved says that a proposal has been applied to the replicated state, whatever the result, or that it never will be.
func (l *Leader) Resolved(p *Proposal, applied bool) {
	if p.slot != nil {
		p.slot.inFlight = false
		if s := l.services[p.Command.Service]; s != nil {
			s.permits.resolved()
			l.wake(p.Command.Service)
		}
	}
	if settle := p.Command.GetSettleEnding(); p.Command.GetSucceed() != nil || settle != nil && !settle.GivesWay {
		l.intent.endingResolved()
	}
	if applied && p.Command.GetBeginTerm() != nil {
		l.begun = true
	}
	if applied && p.slot == &l.extension.slot {
		l.extension.allowed = p.Command.GetExtendPermits()
	}
	if applied && p.slot == &l.longPermits.slot {
		l.longPermits.allowed = p.Command.GetGrantLongPermits()
	}
}

// Grant answers a relay's batch of requests for permits.
func (l *Leader) Grant(now *api.Stamp, asks *api.AskBatch) *api.Grant {
	l.Stamp = now
	l.NoteAsks(asks)
	grant := &api.Grant{Root: asks.GetRoot()}
	for _, want := range asks.GetWanted() {
		if svc, err := l.State.Service(want.Service); err == nil && svc.Loss != nil {
			answerAfterLoss(grant, svc, want)
		} else if err == nil && l.Tracker(want.Service).WithholdsPermit(svc, want) {
			askToWait(grant, want.Service)
		} else if err == nil {
			s := l.service(want.Service)
			s.permits.answer(grant, svc.Goal, want, s.rollouts.Rollbacks.AwaitsHosts())
		}
	}
	return grant
}
