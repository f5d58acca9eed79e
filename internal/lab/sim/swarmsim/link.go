package swarmsim

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
)

// storeTime is what any answer takes, whatever its size.
const storeTime = 300 * time.Microsecond

// A link is one end of the connections between two machines.
type link struct {
	owner, to  *Machine
	peer       *swarm.Peer // nil once this end knows that it is closed
	other      *link
	answeredAt time.Duration // when the last answer was, or will be, ready
	route
	control, data stream
	lanes         *laneSet // nil if the peer is too near for the link to have more than one data connection
}

func newLink(from, to *Machine) *link {
	l := &link{owner: from, to: to, route: from.fleet.route(from, to)}
	l.data = stream{fleet: from.fleet, clock: from.clock, route: &l.route, window: firstWindow, threshold: math.MaxInt}
	l.control = l.data
	l.control.isControl = true
	return l
}

func (l *link) open() {
	l.peer = l.owner.core.Connected(l.owner.clock.now, l.to.Node)
	l.peer.Link = l
	l.peer.Measured(l.roundTrip)
	l.owner.links = append(l.owner.links, l)
	if l.peer.Lanes(math.MaxInt) > 1 {
		l.lanes = newLaneSet(l)
	}
}

func (l *link) close() {
	l.owner.core.Disconnected(l.owner.clock.now, l.peer)
	l.owner.links = slices.DeleteFunc(l.owner.links, func(o *link) bool { return o == l })
	l.peer, l.owner.unlinked = nil, true
}

// A payload is one write on a link. A large run has billions, so they are pooled.
type payload struct {
	next        *payload
	to          *Machine
	by          *link // the receiver's end
	kind        contents
	outcome     swarm.Outcome
	unsentBytes int

	messages []swarm.Message
	// These describe an answer to a request.
	number                uint32
	build                 *Build
	base                  string
	piece, bytes, written int
}

type contents uint8

const (
	messages contents = iota
	answer
	hangUp
)

var payloadPool = sync.Pool{New: func() any { return &payload{} }}

func (l *link) newPayload(kind contents) *payload {
	p := payloadPool.Get().(*payload)
	*p = payload{to: l.to, by: l.other, kind: kind, messages: p.messages[:0]}
	return p
}

// A payloadQueue is a first-in, first-out list.
type payloadQueue struct{ first, last *payload }

func (q *payloadQueue) push(p *payload) {
	if p.next = nil; q.first == nil {
		q.first = p
	} else {
		q.last.next = p
	}
	q.last = p
}

func (q *payloadQueue) pop() *payload {
	p := q.first
	q.first = p.next
	return p
}

func (l *link) sendMessages(all []swarm.Message) {
	p := l.newPayload(messages)
	p.messages = append(p.messages, all...)
	l.control.send(len(all)*swarm.MessageBytes, p)
}

func (l *link) answer(u swarm.Upload) {
	m, p := l.owner, l.newPayload(answer)
	c, readyAt := m.copies[u.Build], time.Duration(0)
	switch p.number, p.base, p.piece = u.Number, u.Base, u.Piece; {
	case c == nil || u.Piece != swarm.Manifest && !c.has(u.Piece):
		p.outcome = swarm.Refused
	case u.Piece == swarm.Manifest:
		p.build, p.bytes = m.fleet.builds[u.Build], 32*c.Pieces
	default:
		p.build, p.written = m.fleet.builds[u.Build], c.ChunkBytes
		p.bytes, readyAt = m.delta(c, u.Piece, u.Base)
	}
	if m.Lies && p.outcome == swarm.Stored {
		p.outcome = swarm.Wrong
	}
	if l.answeredAt = max(l.answeredAt, readyAt); l.answeredAt < m.clock.now {
		l.sendAnswer(p)
	} else {
		m.clock.After(l.answeredAt-m.clock.now, func() { l.sendAnswer(p) })
	}
}

func (l *link) sendAnswer(p *payload) {
	if l.lanes != nil {
		l.lanes.send(4+p.bytes, p)
	} else {
		l.data.send(4+p.bytes, p)
	}
}

// arrive is called when the last byte has been received. An answer is delivered only once it has been written to disk.
func (p *payload) arrive() {
	switch m := p.to; {
	case p.kind != answer:
		p.run()
	case p.written == 0:
		m.clock.after(storeTime, p)
	default:
		took, work := m.accept(p.build, p.base, 1, p.bytes)
		m.clock.after(max(storeTime, took, m.receivers.Run(m.clock.now, work)), p)
	}
}

func (p *payload) run() {
	switch m := p.to; {
	case m.frozen:
		m.do(p.deliver)
	case m.core != nil:
		p.deliver()
		m.step()
	}
}

// deliver passes the contents to the receiver's swarm.Node.
func (p *payload) deliver() {
	m, l := p.to, p.by
	switch now := m.clock.now; {
	case l.peer == nil:
	case p.kind == hangUp:
		l.close()
	case p.kind == messages:
		for _, msg := range p.messages {
			if err := m.core.Receive(now, l.peer, msg); err != nil {
				panic("swarmsim: " + l.to.Node.Name + " broke the protocol: " + err.Error())
			}
		}
	default:
		if p.outcome == swarm.Stored && p.piece == swarm.Manifest {
			m.open(p.build)
		} else if c := m.copyOf(p.build); p.outcome == swarm.Stored && c != nil {
			m.set(c, p.piece, true)
		}
		m.core.Answered(now, l.peer, p.number, p.outcome, p.bytes)
	}
	payloadPool.Put(p)
}
