package swarmsim

import (
	"math"
	"sync"
	"time"
)

// The constants of the model, which are those of Linux with an MTU of 9000.
const (
	packetBytes = 8948
	// wireFactor adds the headers of Ethernet, IP, TCP and TLS, and the acknowledgements of traffic going the other way.
	wireFactor  = 1.012
	headerBytes = 88
	hopDelay    = 30 * time.Microsecond
	firstWindow = 10 * packetBytes
	// socketBytes is the most that a connection has in flight: what fits in Linux's largest default send buffer.
	socketBytes = 4_000_000
	minRTO      = 200 * time.Millisecond
	// burstBytes is the most that a socket puts on a link at once. A longer segment models a series of such bursts.
	burstBytes = 128 << 10
	// horizon is how far ahead a wire fixes departure times: see holdsBack.
	horizon = 2 * time.Second
	// A real queue longer than queueLimit would drop packets. Here the sender slows down as if it had.
	queueLimit = 40 * time.Millisecond
)

// A wire is one direction of a link: a queue that drains at a fixed rate, and then a delay.
type wire struct {
	clock  *Clock  // of its near end
	rate   float64 // bytes a second
	delay  time.Duration
	loss   float64
	cut    bool
	freeAt time.Duration
	held   []*segment // segments whose departure lies beyond the horizon
	// carried counts bytes as a kernel would.
	carried int64
}

func newWire(clock *Clock, mbit float64, delay time.Duration) wire {
	return wire{clock: clock, rate: mbit * 1e6 / 8, delay: delay}
}

// holdsBack defers a segment whose departure lies beyond the horizon, and reports whether it did. If departure times
// were fixed at once, a slow link that was repaired would still send its whole queue at the old rate.
func (w *wire) holdsBack(g *segment) bool {
	if len(w.held) > 0 && w.held[0] == g {
		w.held = w.held[1:]
		return false
	}
	if len(w.held) == 0 && w.freeAt-w.clock.now <= horizon {
		return false
	}
	if w.held = append(w.held, g); len(w.held) == 1 {
		w.admit()
	}
	return true
}

func (w *wire) admit() {
	w.clock.After(w.freeAt-w.clock.now-horizon, func() {
		next, more := w.held[0], len(w.held) > 1
		if next.run(); more {
			w.admit()
		}
	})
}

// carry queues bytes, and returns how long they wait, and how long it is until they have left.
func (w *wire) carry(now time.Duration, bytes int) (wait, left time.Duration) {
	wait = max(w.freeAt-now, 0)
	left = wait + time.Duration(float64(bytes)/w.rate*float64(time.Second))
	w.freeAt, w.carried = now+left, w.carried+int64(bytes)
	return wait, left
}

// A stream models one direction of a TCP connection. It has slow start (also after an idle period), a congestion window
// that loss and long queues reduce and the socket's buffer limits, and Linux's TCP Small Queues, which make sockets share
// their machine's link fairly.
type stream struct {
	fleet *Fleet
	clock *Clock
	*route
	lanes           *laneSet // the set that it belongs to, if any
	unsent          payloadQueue
	unsentBytes     int
	inFlight, local int
	stalled         bool
	// isControl marks a stream of short messages. They never fill a window, so the model does not acknowledge them.
	isControl bool
	leftAt    time.Duration // when the last of them left its machine

	window, threshold int
	sentAt, slowedAt  time.Duration
}

// A route is the wires from one machine to another.
type route struct {
	hops      int
	path      [5]*wire
	roundTrip time.Duration
	// lossWindow is the largest congestion window that the path's loss rate allows.
	lossWindow int
}

func newRoute(path []*wire) (r route) {
	r.hops, r.lossWindow = copy(r.path[:], path), math.MaxInt
	for _, w := range path {
		if r.roundTrip += 2 * w.delay; w.loss > 0 {
			r.lossWindow = min(r.lossWindow, int(1.22*packetBytes/math.Sqrt(w.loss))) // Mathis and others, 1997
		}
	}
	return r
}

// send queues so many bytes, and delivers p when the last of them arrives.
func (s *stream) send(bytes int, p *payload) {
	if idle := s.clock.now - s.sentAt; s.inFlight == 0 && !s.isControl {
		s.window = max(min(s.window, firstWindow), s.window>>min(30, idle/(minRTO+s.roundTrip)))
	}
	p.unsentBytes = bytes
	s.unsentBytes += bytes
	s.unsent.push(p)
	s.pump()
}

func (s *stream) pump() {
	for s.unsent.first != nil && (s.isControl || s.local < 2 && s.inFlight < s.window) && s.isOpen() {
		g, room := segments.Get().(*segment), s.fleet.SegmentBytes
		*g = segment{stream: s, route: s.route, isControl: s.isControl}
		if !s.isControl {
			room = min(room, max(s.window-s.inFlight, packetBytes))
		}
		for p := s.unsent.first; p != nil && g.bytes < room; p = s.unsent.first {
			part := min(p.unsentBytes, room-g.bytes)
			g.bytes += part
			s.unsentBytes -= part
			if p.unsentBytes -= part; p.unsentBytes == 0 {
				g.completes.push(s.unsent.pop())
			}
		}
		if !s.isControl {
			s.inFlight, s.local, s.sentAt = s.inFlight+g.bytes, s.local+1, s.clock.now
		}
		g.run()
	}
	if s.lanes != nil {
		s.lanes.feed()
	}
}

// isOpen reports whether no wire on the path is cut. If one is, the stream tries again after a second, like a
// retransmission.
func (s *stream) isOpen() bool {
	for _, w := range s.path[:s.hops] {
		if s.fleet.everCut && w.cut && !s.stalled {
			s.stalled = true
			s.clock.After(time.Second, func() { s.stalled = false; s.pump() })
		}
	}
	return !s.stalled
}

// A segment is what crosses a link as one event.
type segment struct {
	*route
	stream               *stream
	bytes, hop           int
	completes            payloadQueue
	isControl, congested bool
	endsAt               time.Duration // when its last byte will have made the hops so far
}

var segments = sync.Pool{New: func() any { return &segment{} }}

func (g *segment) run() {
	switch {
	case g.hop < g.hops:
		g.cross(g.path[g.hop])
	case g.hop == g.hops:
		arrived := g.completes
		if g.hop++; g.isControl {
			segments.Put(g)
		} else {
			g.path[g.hops-1].clock.send(g.path[0].clock, g.roundTrip/2, g)
		}
		for arrived.first != nil {
			arrived.pop().arrive()
		}
	default:
		g.stream.acknowledged(g)
		segments.Put(g)
	}
}

func (g *segment) cross(w *wire) {
	now, s, hop := w.clock.now, g.stream, g.hop
	if w.holdsBack(g) {
		return
	}
	wait, left := w.carry(now, int(float64(g.bytes)*wireFactor)+headerBytes)
	met := wait
	if hop == 0 && s.fleet.SegmentBytes > burstBytes {
		// On the sender's own link, a socket queues only one burst at a time.
		met = wait * burstBytes / time.Duration(s.fleet.SegmentBytes)
	}
	if g.congested = g.congested || met > queueLimit; g.isControl && hop == 0 {
		wait, left = met, max(left-wait+met, s.leftAt-now)
		s.leftAt = now + left
	}
	g.hop++
	next, delay := g.path[min(g.hop, g.hops-1)].clock, g.timeOnWire(w, wait, left)+w.delay
	w.clock.send(next, delay, g)
	// The socket may send more once the segment is on its second wire. If that wire is in another partition, as for a
	// store, the release is scheduled in advance.
	switch {
	case hop > 1 || s.isControl:
	case hop == 0 && next != s.clock:
		s.clock.After(delay, s.release)
	case hop == 1 && w.clock == s.clock:
		s.release()
	}
}

func (s *stream) release() {
	s.local--
	s.pump()
}

// timeOnWire returns how long until the segment reaches the next wire. The first burst of a long segment moves on while
// the rest is still being sent.
func (g *segment) timeOnWire(w *wire, wait, left time.Duration) time.Duration {
	ends := max(g.endsAt-w.clock.now, left)
	if g.endsAt = w.clock.now + ends + w.delay; g.bytes <= burstBytes || g.hop == g.hops || g.isControl {
		return ends
	}
	return wait + (left-wait)*burstBytes/time.Duration(g.bytes)
}

func (s *stream) acknowledged(g *segment) {
	switch limited := 2*s.inFlight > s.window; {
	case g.congested && s.clock.now-s.slowedAt > s.roundTrip+queueLimit:
		s.window, s.slowedAt = max(s.window*7/10, 2*packetBytes), s.clock.now
		s.threshold = s.window
	case limited && s.window < s.threshold:
		s.window += g.bytes
	case limited:
		s.window += g.bytes * packetBytes / s.window
	}
	s.window, s.inFlight = min(s.window, s.lossWindow, socketBytes), s.inFlight-g.bytes
	s.pump()
}
