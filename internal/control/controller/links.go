package controller

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// maxOpenAsks is how many batches of asks one relay may have waiting for the majority to be confirmed. Hosts ask again.
	maxOpenAsks = 512
	// maxAskBytes has room for some thousands of releases in one batch.
	maxAskBytes = 128 << 10
	// maxDirectoryPerMessage lets beats and goals through while a new relay is sent a large fleet.
	maxDirectoryPerMessage = 5000
	maxQueuedForHosts      = 1024
)

// A link is the connection from one relay or store. It carries only beats until this controller leads.
type link struct {
	conn *wire.Conn
	wake chan struct{}
	asks chan struct{}

	// The rest is under the machine's lock.
	term       *term
	summary    *api.Summary // all that has come since the last step
	edition    uint64
	memberList *api.Signed
	directory  uint64
	hostsLeft  []*api.Node
	grants     []*api.GrantReply
	challenges []*api.Challenge
}

func (l *link) name() string  { return l.conn.Peer().Name }
func (l *link) isRelay() bool { return l.conn.Peer().Role == api.Role_ROLE_RELAY }

func (c *controller) acceptLinks(ctx context.Context, listener *wire.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	// One connection for each peer bounds the messages that it can have in memory here.
	latest := map[string]*wire.Conn{}
	for {
		conn, err := listener.AcceptConn()
		if err != nil {
			return
		}
		if old := latest[conn.Peer().Name]; old != nil {
			old.Close()
		}
		latest[conn.Peer().Name] = conn
		running.Go(func() {
			l := &link{conn: conn, wake: make(chan struct{}, 1), asks: make(chan struct{}, maxOpenAsks)}
			err := c.serveLink(ctx, l)
			c.Log.Debug("a link ended", "peer", l.name(), "err", err)
		})
	}
}

func (c *controller) serveLink(ctx context.Context, l *link) error {
	defer l.conn.Close()
	if err := c.hear(l); err != nil {
		return err
	}
	ctx, hangUp := context.WithCancelCause(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		for ctx.Err() == nil {
			if err := c.hear(l); err != nil {
				hangUp(err)
			}
		}
	})
	hangUp(c.tell(ctx, l))
	l.conn.Close()
	listening.Wait()

	c.machine.Lock()
	defer c.machine.Unlock()
	if l.term != nil {
		l.term.detach(l)
	}
	return context.Cause(ctx)
}

// tell sends news, or a beat, until the link or the term that it has joined is over.
func (c *controller) tell(ctx context.Context, l *link) error {
	beat := time.NewTimer(0)
	defer beat.Stop()
	for {
		t, changed := c.currentTerm()
		c.machine.Lock()
		m, err := l.nextMessage(t)
		c.machine.Unlock()
		if err != nil {
			return err
		}
		l.conn.SetWriteDeadline(time.Now().Add(fleet.LinkTimeout))
		if err := l.conn.Send(m); err != nil {
			return err
		}

		if t != nil && m.Term == 0 {
			// The term is about to begin.
			beat.Reset(10 * time.Millisecond)
		} else {
			beat.Reset(fleet.HeartbeatEvery)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		case <-l.wake:
		case <-beat.C:
		}
	}
}

func (l *link) nextMessage(t *term) (*api.FromLeader, error) {
	switch {
	case l.term != nil && (l.term != t || t.ctx.Err() != nil):
		return nil, errors.New("the term is over")
	case t == nil || t.bulletin.edition == 0:
		return &api.FromLeader{}, nil
	case l.term == nil:
		t.attach(l)
	}

	m := &api.FromLeader{Term: t.raft.Number, Grants: l.grants, Challenges: l.challenges}
	if memberList := t.Identity.SignedMemberList(); memberList != l.memberList {
		m.MemberList, l.memberList = memberList, memberList
	}
	if l.isRelay() {
		t.bulletin.forRelay(m, l.edition)
		m.Directory = l.nextHosts(t)
	} else {
		t.bulletin.forStore(m, l.edition)
	}
	l.edition, l.grants, l.challenges = t.bulletin.edition, nil, nil
	return m, nil
}

func (l *link) nextHosts(t *term) []*api.Node {
	if len(l.hostsLeft) == 0 {
		l.hostsLeft, l.directory = t.state.HostsSince(l.directory), t.state.Serial()
	}
	hosts := l.hostsLeft[:min(len(l.hostsLeft), maxDirectoryPerMessage)]
	if l.hostsLeft = l.hostsLeft[len(hosts):]; len(l.hostsLeft) > 0 {
		wait.Nudge(l.wake)
	}
	return hosts
}

// queueForHosts needs the lock, and reports whether there is now something to send.
func (l *link) queueForHosts(effects rollout.Effects) bool {
	if !l.isRelay() || len(l.challenges) >= maxQueuedForHosts {
		return false
	}
	l.challenges = append(l.challenges, effects.Challenges...)
	return len(effects.Challenges) > 0
}

// attach needs the lock. A peer's new connection replaces its old one.
func (t *term) attach(l *link) {
	if old := t.links[l.name()]; old != nil {
		t.detach(old)
		old.conn.Close()
	}
	l.term, t.links[l.name()] = t, l
}

// detach needs the lock.
func (t *term) detach(l *link) {
	if t.links[l.name()] != l {
		return
	}
	delete(t.links, l.name())
	if l.isRelay() {
		t.leader.RelayLost(l.name())
	} else {
		t.leader.StoreLost(l.name())
	}
	wait.Nudge(t.step)
}

// hear takes one message. A relay is heard on hosts and a store on builds, and neither on anything else.
func (c *controller) hear(l *link) error {
	m := &api.ToLeader{}
	l.conn.SetReadDeadline(time.Now().Add(fleet.LinkTimeout))
	if err := l.conn.Receive(m, fleet.MaxToLeaderBytes); err != nil {
		return err
	}

	c.machine.Lock()
	defer c.machine.Unlock()
	t := l.term
	if t == nil && m.Greeting != nil {
		l.directory = m.Greeting.DirectoryVersion
	}
	if t == nil || t.links[l.name()] != l {
		return nil
	}
	if !l.isRelay() {
		if m.Inventory != nil {
			t.leader.Inventory(l.name(), m.Inventory)
			wait.Nudge(t.step)
		}
		return nil
	}

	if m.Asks != nil && proto.Size(m.Asks) <= maxAskBytes && len(m.Asks.Root) == sha256.Size {
		select {
		case l.asks <- struct{}{}:
			go t.grant(l, m.Asks)
		default:
		}
	}
	for _, batch := range m.Proofs {
		t.leader.Proofs(batch)
		wait.Nudge(t.step)
	}
	if m.Summary != nil {
		if l.summary = overlay(l.summary, m.Summary); proto.Size(l.summary) > fleet.MaxToLeaderBytes {
			l.summary = nil
			return errors.New("its summaries add up to more than an honest relay has to say")
		}
		wait.Nudge(t.step)
	}
	return nil
}

// overlay returns one summary that says as much as two in a row. A busy leader thus skips what has been overtaken, and
// asks do not queue behind it.
func overlay(old, next *api.Summary) *api.Summary {
	if old == nil {
		return next
	}
	if next.PresentHosts == nil {
		next.PresentHosts = old.PresentHosts
	}
	replaced := map[string]bool{}
	for _, aggregate := range next.Aggregates {
		replaced[aggregate.Service] = true
	}
	next.Aggregates = append(slices.DeleteFunc(old.Aggregates, func(t *api.Aggregate) bool { return replaced[t.Service] }), next.Aggregates...)
	return next
}

// takeSummaries needs the lock.
func (t *term) takeSummaries() {
	for name, l := range t.links {
		if l.summary == nil {
			continue
		}
		if err := t.leader.Summary(name, l.summary); err != nil {
			t.Log.Warn("hanging up on a relay that sent a bad summary", "relay", name, "err", err)
			t.detach(l)
			l.conn.Close()
		}
		l.summary = nil
	}
}

// grant answers a batch of asks, if a majority still backs this leader after they were made.
func (t *term) grant(l *link, asks *api.AskBatch) {
	defer func() { <-l.asks }()
	if t.raft.Confirm(t.ctx) != nil {
		return
	}
	t.machine.Lock()
	defer t.machine.Unlock()
	grant := t.leader.Grant(t.machine.now(), asks)
	t.granted += uint64(len(grant.Allowed))
	t.heldBack += uint64(max(len(asks.Wanted)-len(grant.Allowed), 0))
	if len(l.grants) < maxOpenAsks {
		l.grants = append(l.grants, &api.GrantReply{Root: asks.Root, Grant: t.Identity.Authority().Sign(grant)})
	}
	wait.Nudge(l.wake)
}
