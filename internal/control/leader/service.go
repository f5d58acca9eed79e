package leader

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/control/train"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	maxQueuedOrders = 64
	// To decide takes time for each waiting commit, under the lock that all services share. So while nothing is written to a service's
	// record, it rests for this long for each commit between two decisions. With up to a thousand that is no longer than a step.
	restPerCommit = 20 * time.Microsecond
)

// A service is what the leader holds in memory for one service. It collects decisions from its parts, and orders from
// operators, and sends them to the log one at a time. No service waits for another.
type service struct {
	*term
	attention
	permits  permits
	rollouts *rollout.Tracker
	train    *train.Train

	// goal is the one that the record had at the last step, and has had since the index goalSince or earlier.
	goal      *api.Goal
	goalSince uint64
	// revokedBy has what each of the canaries' waiting commands revoked in its last dry run.
	revokedBy map[string][]fleet.Scope

	// orders are the operators' commands that have yet to be proposed, oldest first.
	orders []*Proposal
	slot   proposalSlot
	// holdsProposals says that the last decision had commands, which may still be waiting.
	holdsProposals bool
	// rejections holds back the leader's own commands, and never an order.
	rejections rejections
	// restsUntil is when it next decides, unless an order comes or its ChangedIndex is no longer decidedOn.
	restsUntil time.Duration
	decidedOn  uint64
	// waiting is what the status shows the service to be waiting for.
	waiting rollout.Wait
	// againWithin is the soonest that the last decisions have asked for, or zero.
	againWithin time.Duration
}

func newService(t *term, name string) *service {
	return &service{
		term: t, rollouts: t.Tracker(name), train: train.New(t.Term),
		permits: permits{term: t, expiries: map[fleet.Scope]time.Duration{}}, rejections: rejections{},
	}
}

// A Proposal is a command on its way to the log.
type Proposal struct {
	Command *api.Command
	slot    *proposalSlot // nil until it is proposed, and for an order that is committed at once
	// decidedOn is the ChangedIndex of the service, if this is one of the leader's own commands about one. Otherwise it is zero.
	decidedOn uint64
}

// A proposalSlot lets one proposal at a time be on its way to the log, so that each is decided on the result of the last.
type proposalSlot struct{ inFlight bool }

// propose hands a proposal to the driver, unless the slot is taken.
func (s *proposalSlot) propose(out *Effects, now *api.Stamp, p *Proposal) {
	if !s.inFlight {
		s.inFlight = true
		p.Command.At, p.slot = now, s
		out.Proposals = append(out.Proposals, p)
	}
}

// enqueue takes an order that may revoke permits.
func (s *service) enqueue(order *Proposal) error {
	if len(s.orders) >= maxQueuedOrders {
		return ErrBusy
	}
	s.orders, s.restsUntil = append(s.orders, order), 0
	return nil
}

// step publishes the service's goal if that has become safe, and moves the service on by at most one command.
func (s *service) step(out *Effects, svc *state.Service) {
	s.rollouts.ObserveReplicas(svc)
	if s.goal != svc.Goal {
		s.goal, s.goalSince = svc.Goal, svc.ChangedIndex
	}
	if !s.goalPublished(svc) && s.durability.mayPublish(svc, s.goalSince) {
		s.permits.publish(svc.Goal, s.goalSince)
		out.Goals = append(out.Goals, svc.Goal)
	}
	if !s.slot.inFlight && (s.Now() >= s.restsUntil || s.decidedOn != svc.ChangedIndex) {
		s.proposeNext(out, svc)
		s.restsUntil, s.decidedOn = 0, svc.ChangedIndex
		if rest := time.Duration(len(svc.Queue())) * restPerCommit; rest > rollout.StepEvery {
			s.restsUntil = s.Now() + rest
		}
	}
	if s.Now() < s.restsUntil {
		s.WakeAt(svc.Name(), s.restsUntil)
	}
	s.rollouts.Rollbacks.Update(svc)
}

// goalPublished reports whether hosts have been sent all that they are to get. After a loss of decisions that is nothing.
func (s *service) goalPublished(svc *state.Service) bool {
	return s.permits.published == svc.Goal || svc.Loss != nil
}

// proposeNext proposes the first of the service's next commands whose revoked permits have all expired. The others go on
// waiting for theirs meanwhile. It decides afresh at each step, so a more urgent command can take the place of a waiting one.
func (s *service) proposeNext(out *Effects, svc *state.Service) {
	s.train.Canaries.Observe(svc)
	own := s.decide(svc)
	beside, work := s.train.Canaries.Decide(svc)
	forTryouts, more := s.rollouts.Tryouts.Decide(svc)
	beside, work = append(beside, forTryouts...), work.With(more)
	beside = slices.DeleteFunc(beside, func(cmd *api.Command) bool {
		held := s.rejections.holdsBack(s.Now(), svc, cmd)
		own.Wait = cmp.Or(held, own.Wait)
		return held.What != "" || svc.Loss != nil
	})
	s.waiting, s.againWithin = own.Wait, rollout.Sooner(own.AgainWithin, work.AgainWithin)
	out.Challenges = slices.Concat(out.Challenges, own.Challenges, work.Challenges)
	calls, againWithin := s.rollouts.FollowTurns(svc)
	out.Challenges, s.againWithin = append(out.Challenges, calls...), rollout.Sooner(s.againWithin, againWithin)
	out.Analyses = slices.Concat(out.Analyses, own.Analyses, work.Analyses)

	s.permits.resume()
	early := s.train.Canaries.ScopesBeforeSuccess(svc)
	s.permits.suspend(svc.Goal, early)
	s.permits.keepSuspended(early)
	s.settleEndings(out, svc)
	proposals, mayPropose := s.chooseProposals(out, svc, own.Command, beside)
	s.holdsProposals = len(proposals) > 0
	earlier := s.revokedBy
	s.revokedBy = nil
	for _, p := range proposals {
		p.Command.Service, p.Command.At = svc.Name(), s.Stamp
		if r := svc.Running(); r != nil && (p.Command.GetRollback() != nil || p.Command.GetFollowRollback() != nil) {
			p.Command.NoHostHealthy = s.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, r.Release.Id).IsEmpty()
		}
		revoked, withdrawn := s.takesAway(svc, p.Command, earlier, mayPropose && !s.slot.inFlight)
		s.permits.withdrawing = append(s.permits.withdrawing, withdrawn...)
		expired := s.permits.suspend(svc.Goal, revoked)
		if s.Now() < expired {
			s.WakeAt(svc.Name(), expired)
		}
		if s.Now() < expired && !slices.Contains(beside, p.Command) {
			s.waiting = rollout.Waitf("permits to run out, before the goal changes").Until(expired)
		}
		success := p.Command.GetSucceed() != nil
		needsIntent := success && mayPropose && !s.intent.want(svc.Name())
		if needsIntent && s.Now() >= expired {
			s.waiting = rollout.Waitf("notice of the success to be copied to every controller, or to a store")
		}
		if s.Now() < expired || !mayPropose || needsIntent || s.slot.inFlight {
			s.permits.keepSuspended(revoked)
			continue
		}
		if success {
			s.intent.endingProposed(svc.Name())
		}
		s.orders = slices.DeleteFunc(s.orders, func(order *Proposal) bool { return order == p })
		state.MarkDrained(p.Command, revoked)
		s.slot.propose(out, s.Stamp, p)
	}
}

// takesAway returns the scopes that a command revokes, and the good releases that it withdraws. A dry run takes time for each waiting commit,
// and every group of canaries may have a command waiting. So for those an earlier answer stands, until the command is about to be proposed.
func (s *service) takesAway(svc *state.Service, cmd *api.Command, earlier map[string][]fleet.Scope, isNext bool) ([]fleet.Scope, []string) {
	if cmd.GetStartCanaryRound() == nil && cmd.GetEndCanaryRound() == nil && cmd.GetOpenCanaryRound() == "" {
		return s.State.TakesAway(cmd)
	}
	key, _ := proto.Marshal(&api.Command{Kind: cmd.Kind})
	revoked, known := earlier[string(key)]
	if !known || isNext && s.Now() >= s.permits.expiry(svc.Goal, revoked) {
		revoked = s.State.Revokes(cmd)
	}
	if s.revokedBy == nil {
		s.revokedBy = map[string][]fleet.Scope{}
	}
	s.revokedBy[string(key)] = revoked
	return revoked, nil
}

// settleEndings confirms a provisional ending under an intent. If the deadline has come and none can be had, the ending gives way.
func (s *service) settleEndings(out *Effects, svc *state.Service) {
	for _, r := range svc.Unsettled() {
		settle := &api.SettleEnding{Rollout: r.Id}
		switch mayDecide := s.durability.mayDecide(); {
		case r.Ending == nil:
			continue
		case mayDecide && s.goalPublished(svc) && s.intent.want(svc.Name()):
			s.intent.endingProposed(svc.Name())
		case !mayDecide && s.durability.outOfTime(r):
			settle.GivesWay = true
		default:
			continue
		}
		s.slot.propose(out, s.Stamp, &Proposal{Command: &api.Command{Service: svc.Name(), Kind: &api.Command_SettleEnding{SettleEnding: settle}}})
		return
	}
}

// chooseProposals returns what may go to the log next, most urgent first, and whether the log is ready for it. A rollback at
// the deadline goes alone, and so does an operator's order. The leader's other commands come after those.
func (s *service) chooseProposals(out *Effects, svc *state.Service, own *api.Command, beside []*api.Command) ([]*Proposal, bool) {
	settled := s.goalPublished(svc) && s.durability.knowsEveryRollout(svc)
	commands := mostUrgentFirst(append([]*api.Command{own}, beside...))
	overdue, turnBack := s.dueAtDeadline(svc, commands), slices.IndexFunc(commands, svc.TurnsBack)
	switch {
	case overdue != nil:
		return []*Proposal{{Command: overdue, decidedOn: svc.ChangedIndex}}, true
	case len(s.orders) > 0 && s.orders[0].Command.GetStartRollout() != nil && (!settled || s.durability.stuck()):
		// Do not start a rollout until earlier entries are durable. Its rollback at the deadline would be shown without
		// waiting for that, and would expose them.
		if s.durability.stuck() {
			out.Refused = append(out.Refused, s.orders[0])
			s.orders = s.orders[1:]
		}
		return nil, false
	case len(s.orders) > 0:
		return []*Proposal{s.orders[0]}, true
	case s.durability.stuck() && turnBack >= 0:
		return []*Proposal{{Command: commands[turnBack], decidedOn: svc.ChangedIndex}}, s.goalPublished(svc)
	}

	var proposals []*Proposal
	for _, cmd := range commands {
		proposals = append(proposals, &Proposal{Command: cmd, decidedOn: svc.ChangedIndex})
	}
	mayPropose := s.durability.mayDecide() && settled
	if own != nil && !mayPropose {
		s.waiting = rollout.Waitf("the last decision to be copied to every controller, or to a store")
	}
	if !s.durability.mayDecide() {
		return nil, false
	}
	return proposals, mayPropose
}

// decide returns the leader's own next move. Each source of commands gets a turn only if those before it have none.
func (s *service) decide(svc *state.Service) (d rollout.Decision) {
	restartSoak := s.train.WatchSoaks(svc)
	s.rollouts.ObserveStable(svc)
	switch {
	case svc.Deleted:
		return rollout.Decision{}
	case svc.Loss != nil:
		return s.decideAfterLoss(svc)
	case s.mustFollowRollback(svc):
		return followRollback()
	case svc.Running() == nil && svc.Lingering != nil:
		d = s.waitForLater(svc)
	case svc.Running() == nil && track.TakingTurnsBack(svc.Turns):
		d = s.NextTurnBack(svc)
	case svc.Running() == nil:
		d = s.train.StartNext(svc)
	default:
		d = s.decideRollout(svc)
	}
	if incident := s.rollouts.IncidentAfterVerdict(svc); incident != nil && d.Command.GetFail() == nil {
		d.Command = incident
	}
	if restartSoak != nil && d.Command.GetFail() == nil {
		d.Command = restartSoak
	}
	if svc.MayStartHotfix() && d.Command.GetFail() == nil {
		d.Command = &api.Command{Kind: &api.Command_StartHotfix{StartHotfix: svc.PendingHotfix().Id}}
	}
	// Nothing that is about to start may miss a host that belongs in its stage. A running rollout's own steps go first.
	if (d.Command == nil || svc.Running() == nil) && !track.TakingTurnsBack(svc.Turns) && svc.NeedsRegrouping() {
		d.Command = &api.Command{Kind: &api.Command_RegroupStages{RegroupStages: &api.Done{}}}
	}
	// A host that is back must count again before a success, but nothing may hold up a rollback.
	if d.Command == nil || d.Command.GetSucceed() != nil {
		d.Command = cmp.Or(s.rollouts.Recount(svc, d.Command != nil), d.Command)
	}
	if turns := s.rollouts.ChangeTurns(svc); turns != nil && d.Command.GetFail() == nil && d.Command.GetSucceed() == nil {
		d.Command = turns
	}
	if d.Command == nil && rollout.UnreadBranch(svc).What != "" {
		d.Command, d.AgainWithin = s.train.NoteBranchRead(svc), rollout.Sooner(d.AgainWithin, rollout.Leisurely)
	}
	if d.Command == nil {
		d.Command = s.rollouts.StopFirstOn(svc)
	}
	if d.Command == nil {
		d.Command = s.rollouts.KeepHome(svc)
	}
	if d.Command == nil {
		d.Command = s.rollouts.NameOldRelease(svc)
	}
	if d.Command == nil {
		d.Command = s.rollouts.Rollbacks.RecordReturns(svc)
	}
	if d.Command == nil {
		d.Command = s.Builds.StopOverdue(s.Now(), svc)
	}
	if held := s.rejections.holdsBack(s.Now(), svc, d.Command); held.What != "" {
		d.Command, d.Wait = nil, held
	}
	if d.Command == nil {
		if update := s.Stores.NextUpdate(svc); s.rejections.holdsBack(s.Now(), svc, update).What == "" {
			d.Command = update
		}
	}
	return d
}

// decideRollout returns the next step of the running rollout, or else has hosts fetch the build that is to follow it.
func (s *service) decideRollout(svc *state.Service) rollout.Decision {
	s.train.FollowRollout(svc)
	d := s.rollouts.NextStep(svc, s.waiting.What)
	if d.Command == nil {
		d.Command = s.train.PrefetchNext(svc)
	}
	return d
}
