package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// serialsPerTerm ties epochs to Raft's terms, which leap after an overruling or a restore.
	serialsPerTerm = 1000
	// A step is followed by a rest of stepGap, and as long again as it took, so that a flood of reports cannot hold the
	// replicated state's lock all the time.
	stepGap = time.Millisecond
	// makeDurableRetry follows a failure that did not end the term.
	makeDurableRetry = 100 * time.Millisecond
)

// A term is one spell of leading. It drives a rollout.Leader, and tells the links what that decides.
type term struct {
	*controller
	raft *consensus.Term
	ctx  context.Context
	work sync.WaitGroup

	// step and secure wake the two loops.
	step, makeDurable chan struct{}
	enrolments        chan *enrolment
	// changingControllers keeps one order from giving back the vote that another is taking away.
	changingControllers sync.Mutex

	// The rest is under the machine's lock.
	state    *state.State
	leader   *rollout.Leader
	orders   map[*rollout.Proposal]chan<- outcome
	bulletin *bulletin
	links    map[string]*link
	moves    map[string]*rate.Limiter // by node
	durable  uint64
	// moved fires whenever more has been durable.
	moved wait.Signal
	// A majority last stored an entry of this term at backedAt, and that entry set out at proposedAt.
	backedAt, proposedAt time.Time

	totals            map[string]*totals
	granted, heldBack uint64
}

// An outcome is what became of a proposal.
type outcome struct {
	result state.Result
	index  uint64
	err    error
}

func newTerm(c *controller, elected *consensus.Term) *term {
	c.machine.Lock()
	defer c.machine.Unlock()
	c.machine.leading = elected.Context()
	var memberList *api.MemberList
	if elected.LostEntries {
		memberList = c.Identity.MemberList()
	}
	leader := rollout.NewLeader(c.machine.state, c.machine.now(), rollout.Config{
		Begin: &api.BeginTerm{
			LostEntries: elected.LostEntries, MinSerial: elected.Number * serialsPerTerm,
			Founders: c.Identity.Servers(api.Role_ROLE_CONTROLLER), MemberList: memberList,
		},
		Secret: c.Identity.Authority().Secret(), Entropy: rand.Reader,
	})
	return &term{
		controller: c, raft: elected, ctx: elected.Context(), state: c.machine.state, leader: leader,
		step: make(chan struct{}, 1), makeDurable: make(chan struct{}, 1), enrolments: make(chan *enrolment),
		orders: map[*rollout.Proposal]chan<- outcome{}, bulletin: newBulletin(c.Identity),
		links: map[string]*link{}, moves: map[string]*rate.Limiter{}, totals: startTotals(c.machine.state),
	}
}

// run returns when the controller has been deposed.
func (t *term) run() {
	t.work.Go(t.keepMakingDurable)
	t.work.Go(t.keepEnrolling)
	t.work.Go(t.keepNotifying)
	tick := time.NewTicker(rollout.StepEvery)
	defer tick.Stop()
	for t.ctx.Err() == nil {
		began := time.Now()
		t.takeStep()
		time.Sleep(min(stepGap+time.Since(began), rollout.StepEvery))
		select {
		case <-t.ctx.Done():
		case <-tick.C:
		case <-t.step:
		}
	}
	t.work.Wait()
}

func (t *term) takeStep() {
	t.machine.Lock()
	defer t.machine.Unlock()
	t.takeSummaries()
	effects := t.leader.Step(t.machine.now())
	for _, p := range effects.Proposals {
		waiter := t.orders[p]
		delete(t.orders, p)
		t.work.Go(func() {
			if out := t.commit(p); waiter != nil {
				waiter <- out
			}
		})
	}
	for _, p := range effects.Refused {
		if waiter := t.orders[p]; waiter != nil {
			waiter <- outcome{err: notProposed{rollout.ErrStuck}}
		}
		delete(t.orders, p)
	}
	for _, request := range effects.Analyses {
		t.work.Go(func() { t.compare(request) })
	}
	if !t.leader.Begun() {
		return
	}
	news := t.bulletin.update(t.state, t.leader, effects.Goals)
	for _, l := range t.links {
		if l.queueForHosts(effects) || news {
			wait.Nudge(l.wake)
		}
	}
}

func (t *term) compare(request *rollout.Analysis) {
	finding := analysis.Run(t.ctx, request, t.Identity.Dir(), t.DataDir)
	t.machine.Lock()
	defer t.machine.Unlock()
	t.leader.Found(request, finding)
	wait.Nudge(t.step)
}

// commit puts a proposal in the log. It gives up only with the term, because the permits that are being held back for
// it must not flow again while its fate is open.
func (t *term) commit(p *rollout.Proposal) outcome {
	var out outcome
	proposedAt := time.Now()
	data, err := proto.Marshal(p.Command)
	// An entry that this version cannot read would stop every controller.
	if err = cmp.Or(err, state.CheckKnown(p.Command)); err != nil {
		out.err = errors.Join(consensus.ErrNotProposed, err)
	} else {
		var result any
		result, out.index, out.err = t.raft.Commit(t.ctx, data)
		out.result, _ = result.(state.Result)
	}
	if out.err != nil && !errors.Is(out.err, consensus.ErrNotProposed) {
		return out
	}

	t.machine.Lock()
	if out.err == nil {
		t.backedAt, t.proposedAt = time.Now(), proposedAt
		t.logDecision(p.Command, out.result)
	}
	t.leader.Settled(p, out.err == nil)
	t.machine.Unlock()
	wait.Nudge(t.makeDurable)
	wait.Nudge(t.step)
	return out
}

// keepMakingDurable follows the log with the knowledge of how much of it may be shown.
func (t *term) keepMakingDurable() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.makeDurable:
		}
		t.machine.Lock()
		index, memberList := t.state.Index(), t.state.MemberList()
		t.machine.Unlock()

		if err := t.raft.MakeDurable(t.ctx, index); err != nil {
			time.AfterFunc(makeDurableRetry, func() { wait.Nudge(t.makeDurable) })
			continue
		}
		if memberList.Version > t.Identity.MemberList().GetVersion() {
			if err := t.Identity.IssueMemberList(memberList); err != nil {
				t.Log.Error("cannot save the member list", "err", err)
			}
		}

		t.machine.Lock()
		t.durable = index
		t.leader.SetSecrets(t.secrets())
		t.leader.Durable(t.machine.now(), index)
		t.moved.Fire()
		t.machine.Unlock()
		wait.Nudge(t.step)
	}
}

// await waits until ready, which is called under the lock, is true. It is tried again whenever more has been durable,
// and every so often for what depends on the time.
func (t *term) await(ctx context.Context, ready func() bool) error {
	tick := time.NewTicker(5 * rollout.StepEvery)
	defer tick.Stop()
	// net/http outlives a handler's panic, and the lock must too.
	look := func() (bool, <-chan struct{}) {
		t.machine.Lock()
		defer t.machine.Unlock()
		return t.leader.Begun() && ready(), t.moved.Next()
	}
	for {
		ok, moved := look()
		if t.ctx.Err() != nil {
			// What was seen may be of a later term, whose entries this one knows nothing about.
			return consensus.ErrDeposed
		}
		if ok {
			return nil
		}
		select {
		case <-moved:
		case <-tick.C:
		case <-t.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// logDecision needs the lock.
func (t *term) logDecision(cmd *api.Command, result state.Result) {
	kind := cmd.ProtoReflect().WhichOneof(cmd.ProtoReflect().Descriptor().Oneofs().ByName("kind"))
	if kind == nil {
		return
	}
	log := t.Log.With("command", string(kind.Name()))
	for _, field := range [][2]string{
		{"service", cmd.Service}, {"by", cmd.By}, {"rollout", result.Rollout},
		{"reason", cmd.GetFail().GetReason() + cmd.GetDepart().GetBecause() + cmd.GetStageNext().GetBecause()},
	} {
		if field[1] != "" {
			log = log.With(field[0], field[1])
		}
	}
	if result.Err != nil {
		log.Info("rejected", "err", result.Err)
		return
	}
	log.Info("committed")
}
