package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// Keep-alives hold connections open, so that an election never waits for a handshake or discovers a dead
	// connection.
	keepAliveEvery = 500 * time.Millisecond
	maxSilence     = 3 * time.Second
	retryEvery     = 100 * time.Millisecond
	maxRedialWait  = 400 * time.Millisecond

	// A large call is sent in parts that are acknowledged one by one, so that a slow link is not mistaken for a dead
	// one.
	partBytes     = 64 << 10
	maxFrameBytes = 16 << 20 // a part and a member list
	maxCallBytes  = MaxStateBytes + partBytes
	maxOpenCalls  = 256
)

// A conn is the part of wire.Conn that is needed here. Send is safe for concurrent use.
type conn interface {
	Send(proto.Message) error
	Receive(m proto.Message, maxBytes int) error
	Close() error
}

type dialer func(ctx context.Context, to *api.Node, protocol string) (conn, error)

var errNotConnected = errors.New("not connected")

// A link keeps a connection to one server, and makes calls on it. While there is none, calls fail at once.
type link struct {
	to      *api.Node
	stop    context.CancelFunc
	session atomic.Pointer[session]
}

func (l *link) keep(ctx context.Context, id *identity.Identity, dial dialer, protocol string) {
	for pause := retryEvery; ; pause = min(2*pause, maxRedialWait) {
		dialing, cancel := context.WithTimeout(ctx, maxSilence)
		c, err := dial(dialing, l.to, protocol)
		cancel()
		if err == nil {
			s := newSession(ctx, c, id)
			l.session.Store(s)
			s.run()
			l.session.Store(nil)
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// start queues a call. Calls arrive in the order in which they were queued.
func (l *link) start(ctx context.Context, call *api.GuardCall) (*pendingCall, error) {
	if l == nil {
		return nil, errors.New("not in the member list")
	}
	s := l.session.Load()
	if s == nil {
		return nil, errNotConnected
	}
	f := &pendingCall{session: s, id: s.lastID.Add(1), call: call, reply: make(chan *api.GuardReply, 1)}
	select {
	case s.queue <- f:
		return f, nil
	case <-s.ctx.Done():
		return nil, errNotConnected
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *link) call(ctx context.Context, call *api.GuardCall) (*api.GuardReply, error) {
	f, err := l.start(ctx, call)
	if err != nil {
		return nil, err
	}
	return f.wait(ctx)
}

// A pendingCall is a call that awaits its reply.
type pendingCall struct {
	session *session
	id      uint64
	call    *api.GuardCall
	reply   chan *api.GuardReply
}

func (f *pendingCall) wait(ctx context.Context) (*api.GuardReply, error) {
	select {
	case reply := <-f.reply:
		if reply.Error != "" {
			return nil, errors.New(reply.Error)
		}
		return reply, nil
	case <-f.session.ctx.Done():
		return nil, errNotConnected
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// A session is the calling end of one connection.
type session struct {
	ctx     context.Context
	end     context.CancelFunc
	conn    conn
	gossip  gossip
	lastID  atomic.Uint64
	queue   chan *pendingCall
	pending sync.Map // by id, until the reply arrives; the server answers every call, even when it is busy
}

func newSession(ctx context.Context, c conn, id *identity.Identity) *session {
	s := &session{conn: c, gossip: gossip{id: id}, queue: make(chan *pendingCall, maxOpenCalls)}
	s.ctx, s.end = context.WithCancel(ctx)
	return s
}

func (s *session) run() {
	context.AfterFunc(s.ctx, func() { s.conn.Close() })
	defer s.end()
	go s.write()
	watchdog := time.AfterFunc(maxSilence, s.end)
	defer watchdog.Stop()
	for {
		reply := new(api.GuardReply)
		if s.conn.Receive(reply, maxFrameBytes) != nil {
			return
		}
		watchdog.Reset(maxSilence)
		s.gossip.receive(reply.MemberListVersion, reply.MemberList)
		if f, ok := s.pending.LoadAndDelete(reply.Id); ok {
			f.(*pendingCall).reply <- reply
		}
	}
}

func (s *session) write() {
	defer s.end()
	tick := time.NewTicker(keepAliveEvery)
	defer tick.Stop()
	for err := s.send(0, &api.GuardCall{}); err == nil; {
		select {
		case f := <-s.queue:
			s.pending.Store(f.id, f)
			err = s.send(f.id, f.call)
		case <-tick.C:
			err = s.send(0, &api.GuardCall{})
		case <-s.ctx.Done():
			return
		}
	}
}

// send writes a call, in parts if it is large. It does not modify the call, which may be going to several servers.
func (s *session) send(id uint64, call *api.GuardCall) error {
	body := call.Raft
	for ; len(body) > partBytes; body = body[partBytes:] {
		if err := s.conn.Send(&api.GuardCall{Raft: body[:partBytes]}); err != nil {
			return err
		}
	}
	frame := &api.GuardCall{Id: id, Raft: body, Probe: call.Probe, Mark: call.Mark, Nonce: call.Nonce}
	frame.MemberListVersion, frame.MemberList = s.gossip.outgoing()
	return s.conn.Send(frame)
}

// gossip exchanges member lists over a connection. Every message carries the version of the sender's list, and the list
// itself if the receiver's is older.
type gossip struct {
	id     *identity.Identity
	theirs atomic.Uint64 // the other end's version plus one, or zero before its first message
}

func (g *gossip) outgoing() (uint64, *api.Signed) {
	ours, theirs := g.id.MemberList().GetVersion(), g.theirs.Load()
	if theirs == 0 || theirs > ours {
		return ours, nil
	}
	return ours, g.id.SignedMemberList()
}

func (g *gossip) receive(version uint64, memberList *api.Signed) {
	if memberList != nil && version > g.id.MemberList().GetVersion() {
		_ = g.id.AdoptMemberList(memberList) // a forged one is ignored, and one that cannot be saved takes effect all the same
	}
	g.theirs.Store(max(g.theirs.Load(), version+1))
}

type handler func(context.Context, *api.GuardCall) (*api.GuardReply, error)

// serve answers the calls on a connection until it ends. Keep-alives never wait for a handler.
func serve(ctx context.Context, c conn, id *identity.Identity, inOrder bool, handle handler) {
	ctx, end := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { c.Close() })
	watchdog := time.AfterFunc(2*maxSilence, end)
	defer watchdog.Stop()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer end()

	gossip := gossip{id: id}
	send := func(id uint64, reply *api.GuardReply, err error) {
		if err != nil {
			reply = &api.GuardReply{Error: err.Error()}
		}
		reply.Id = id
		reply.MemberListVersion, reply.MemberList = gossip.outgoing()
		if c.Send(reply) != nil {
			end()
		}
	}
	var body []byte
	var open atomic.Int32
	var previous chan struct{}
	for {
		call := new(api.GuardCall)
		if c.Receive(call, maxFrameBytes) != nil || len(body)+len(call.Raft) > maxCallBytes {
			return
		}
		watchdog.Reset(2 * maxSilence)
		gossip.receive(call.MemberListVersion, call.MemberList)
		body = append(body, call.Raft...)
		if call.Id == 0 {
			send(0, &api.GuardReply{}, nil)
			continue
		}
		call.Raft, body = body, nil
		if open.Load() >= maxOpenCalls {
			send(call.Id, nil, fmt.Errorf("busy with %d calls", maxOpenCalls))
			continue
		}
		open.Add(1)
		before, done := previous, make(chan struct{})
		previous = done
		handlers.Go(func() {
			defer close(done)
			defer open.Add(-1)
			if inOrder && before != nil {
				<-before
			}
			reply, err := handle(ctx, call)
			send(call.Id, reply, err)
		})
	}
}
