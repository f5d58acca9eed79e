package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	surveyTimeout = 2 * time.Second
	// An operator's word comes without knowledge of which eras are taken, so it leaps over a random number of them.
	maxErasOverruled = 100
)

// ErrNotWaiting means that there is nothing to overrule.
var ErrNotWaiting = errors.New("this controller is not waiting for anything that can be overruled")

// An order is an operator's, to a controller that waits. It turns the evidence so far into a verdict.
type order struct {
	decide func(evidence) (verdict, error)
	done   chan error
}

// vouch waits until this controller may start, and tells Status why it may not.
func (n *Node) vouch(ctx context.Context) (verdict, error) {
	// Fencing disturbs the others, so first see that it will not be in vain.
	if err := n.disk.tryWriting(ctx); err != nil {
		return verdict{}, err
	}
	var graceBegan time.Time
	for {
		e := n.survey(ctx, nil, api.Role_ROLE_CONTROLLER, api.Role_ROLE_STORE)
		if !graceBegan.IsZero() {
			e.waited = time.Since(graceBegan)
		}
		v, pause := n.judge(e), retryEvery
		if v.why == "" {
			if v = n.fence(ctx, v); v.why == "" {
				return v, nil
			}
			pause = fenceGrace
		}
		if !v.inGrace {
			graceBegan = time.Time{}
		} else if graceBegan.IsZero() {
			graceBegan = time.Now()
		}
		n.setWaiting(v.why)
		select {
		case o := <-n.orders:
			v, err := o.decide(e)
			if err == nil {
				n.survey(ctx, n.sign(&api.Mark{Term: v.term}), api.Role_ROLE_CONTROLLER, api.Role_ROLE_STORE)
			}
			if o.done <- err; err == nil {
				return v, nil
			}
		case <-time.After(pause):
		case <-ctx.Done():
			return verdict{}, ctx.Err()
		}
	}
}

// fence ends the terms in which a forgotten promise might still be counted, and judges again from what is said after.
func (n *Node) fence(ctx context.Context, first verdict) verdict {
	var e evidence
	term := first.term + 1
	switch first.by {
	case byMostPeers:
		e = n.survey(ctx, n.sign(&api.Mark{Term: term}), api.Role_ROLE_CONTROLLER)
	case byWitnesses:
		// No controller may use the new era before every store has it, or a later leap could land in it again.
		term = leap(first.term)
		fence := n.sign(&api.Mark{Term: term})
		e = n.survey(ctx, fence, api.Role_ROLE_STORE)
		if why := e.doubtWitnesses(names(e.memberList, api.Role_ROLE_STORE)); why != "" {
			return verdict{why: "the stores could not be fenced: " + why}
		}
		// The stores have the last word. One that lost its fence could be renewed by the old leader until the peers have it.
		peers := n.survey(ctx, fence, api.Role_ROLE_CONTROLLER).controllers
		e = n.survey(ctx, fence, api.Role_ROLE_STORE)
		e.controllers = peers
	default:
		return first
	}
	e.waited = witnessGrace
	v := n.judge(e)
	if v.why == "" && v.by != first.by && v.by != byEveryPeer && v.by != byMostPeers {
		v.why = "too few controllers could be fenced"
	}
	if v.term = max(v.term, term); v.floor.below(first.floor) && first.by == byMostPeers {
		v.floor = first.floor // the stores were not asked again
	}
	return v
}

// survey asks every server of these roles what it has, having first given it the fence if there is one.
func (n *Node) survey(ctx context.Context, fence *api.Signed, roles ...api.Role) evidence {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	e := evidence{self: n.name, memberList: n.id.MemberList(), stores: map[string]testimony{},
		controllers: map[string]*api.Standing{n.name: n.standing()}, marked: n.marked.Load()}
	type answer struct {
		from  *api.Node
		reply *api.GuardReply
	}
	answers, asked := make(chan answer, len(e.memberList.GetServers())), 0
	for _, server := range e.memberList.GetServers() {
		if server.Name != n.name && slices.Contains(roles, server.Role) {
			asked++
			go func() {
				reply, _ := n.link(server.Name, wire.Guard).call(ctx, &api.GuardCall{Probe: true, Mark: fence})
				answers <- answer{server, reply}
			}()
		}
	}
	for range asked {
		a := <-answers
		if a.reply.GetMemberListVersion() > n.id.MemberList().GetVersion() {
			continue // it knows of servers that this node does not, and its member list is on the way
		}
		if s := a.reply.GetStanding(); s != nil && a.from.Role == api.Role_ROLE_CONTROLLER {
			e.controllers[a.from.Name] = s
		} else if t, err := examine(n.id, a.reply.GetTestimony()); err == nil && a.from.Role == api.Role_ROLE_STORE {
			e.stores[a.from.Name] = t
			if markOf(e.marked).below(markOf(t.mark)) {
				e.marked = t.mark
				n.marked.Store(t.mark)
			}
		}
		if v := n.judge(e); v.by == byEveryPeer && v.why == "" && fence == nil {
			break
		}
	}
	e.memberList = n.id.MemberList() // a store that was learnt of meanwhile has not answered
	return e
}

// answer is the other side of survey.
func (n *Node) answer(ctx context.Context, call *api.GuardCall) (*api.GuardReply, error) {
	if call.Mark != nil {
		fence := new(api.Mark)
		if err := n.id.Open(call.Mark, fence); err != nil {
			return nil, err
		}
		if err := n.raiseTerm(ctx, fence.Term); err != nil {
			return nil, fmt.Errorf("raising the term: %w", err)
		}
	}
	return &api.GuardReply{Standing: n.standing()}, nil
}

func (n *Node) standing() *api.Standing {
	last := n.disk.last()
	s := &api.Standing{Term: n.disk.term.Load(), LastTerm: last.term, LastIndex: last.index,
		Stuck: n.disk.trouble() != nil}
	if r := n.replica.Load(); r != nil {
		s.Voters, s.Learners = r.members()
		s.Running, s.Sound, s.Led = true, !r.behind(), r.leader() != ""
	} else {
		s.Voters, s.Learners = split(*n.configuration.Load())
	}
	return s
}

// raiseTerm returns once the node will acknowledge nothing from a term before this one.
func (n *Node) raiseTerm(ctx context.Context, term uint64) error {
	if err := n.turn.take(ctx); err != nil {
		return err
	}
	r := n.replica.Load()
	if r == nil {
		defer n.turn.give()
		return n.disk.raiseTerm(ctx, term)
	}
	n.turn.give()
	return r.raiseTerm(ctx, term)
}

// Overrule lets a waiting controller start on an operator's word, with whatever the controllers that answer have. On a
// leader that cannot secure its decisions, it lets them be shown not durable for the rest of the term. Either can lose
// decisions that were confirmed.
func (n *Node) Overrule() error {
	if r := n.replica.Load(); r != nil {
		if t := r.term.Load(); t != nil && t.waive() {
			n.log.Warn("overruled: decisions count as durable for the rest of this term", "term", t.Number)
			return nil
		}
		return ErrNotWaiting
	}
	return n.order(func(e evidence) (verdict, error) {
		newest, term := e.newest()
		if genesis.below(lastOf(newest)) {
			return verdict{by: byOperator, floor: lastOf(newest), term: e.blindLeap(0)}, nil
		}
		if e.memberList.GetVersion() > 0 {
			return verdict{}, errors.New("no controller that answers has any data: start one that has, or restore a backup")
		}
		return verdict{by: byFounders, term: term}, nil
	})
}

// blindLeap returns a term beyond any that is known, and very likely beyond any that is not.
func (e evidence) blindLeap(known uint64) uint64 {
	_, term := e.newest()
	for _, t := range e.stores {
		term = max(term, t.fence)
	}
	return leap(max(term, known)) + (1+rand.Uint64N(maxErasOverruled))*eraTerms + rand.Uint64N(eraTerms/4)
}

func (n *Node) order(decide func(evidence) (verdict, error)) error {
	o := order{decide, make(chan error, 1)}
	for n.replica.Load() == nil {
		if err := n.disk.trouble(); err != nil {
			return err
		}
		select {
		case n.orders <- o:
			return <-o.done
		case <-time.After(retryEvery):
		case <-n.ctx.Done():
			return errClosed
		}
	}
	return ErrNotWaiting
}
