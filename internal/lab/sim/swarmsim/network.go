package swarmsim

import (
	"math"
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
	minRTO      = 200 * time.Millisecond
	// burstBytes is the most that a socket puts on a link at once. A longer segment stands for a train of such bursts.
	burstBytes = 128 << 10
	// horizon is how far ahead a link commits itself.
	horizon = 2 * time.Second
	// A queue that is longer than this would drop packets. Here the sender slows down as if it had.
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
	held   []*segment // that wait beyond the horizon
	// carried counts bytes as a kernel would.
	carried int64
}

func newWire(clock *Clock, mbit float64, delay time.Duration) *wire {
	return &wire{clock: clock, rate: mbit * 1e6 / 8, delay: delay}
}

// holdsBack keeps a segment whose turn is beyond the horizon, and sends it on when that nears. If its time were fixed
// now, a crawling link that is mended would go on crawling through all that it had been given.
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
		if next.travel(); more {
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

// A stream is one direction of a TCP connection. It has slow start, also after a pause; a window that loss and full
// queues hold down; and Linux's small queues, by which sockets take turns on their own machine's link.
type stream struct {
	clock     *Clock
	path      []*wire
	roundTrip time.Duration
	// segmentBytes is the most that travels as one event. More is faster to simulate, and less true.
	segmentBytes int
	isControl    bool // it has only short messages

	unsent            []message
	window, threshold int
	inFlight, local   int
	sentAt, slowedAt  time.Duration
	stalled           bool
}

type message struct {
	bytes   int
	deliver func()
}

func newStream(clock *Clock, path []*wire, segmentBytes int) *stream {
	s := &stream{clock: clock, path: path, segmentBytes: segmentBytes, window: firstWindow, threshold: math.MaxInt}
	for _, w := range path {
		s.roundTrip += 2 * w.delay
	}
	return s
}

// send calls deliver when the last of the bytes has arrived.
func (s *stream) send(bytes int, deliver func()) {
	if idle := s.clock.now - s.sentAt; s.inFlight == 0 {
		s.window = max(min(s.window, firstWindow), s.window>>min(30, idle/(minRTO+s.roundTrip)))
	}
	s.unsent = append(s.unsent, message{bytes, deliver})
	s.pump()
}

func (s *stream) pump() {
	for len(s.unsent) > 0 && s.local < 2 && s.inFlight < s.window && s.isOpen() {
		g := &segment{stream: s}
		for room := min(s.segmentBytes, max(s.window-s.inFlight, packetBytes)); len(s.unsent) > 0 && g.bytes < room; {
			m := &s.unsent[0]
			part := min(m.bytes, room-g.bytes)
			g.bytes += part
			if m.bytes -= part; m.bytes == 0 {
				g.completes = append(g.completes, m.deliver)
				s.unsent = s.unsent[1:]
			}
		}
		s.inFlight, s.local, s.sentAt = s.inFlight+g.bytes, s.local+1, s.clock.now
		g.next = g.travel
		g.travel()
	}
}

// isOpen says whether the path is whole. If not, the stream looks again after a while, as a retransmission would.
func (s *stream) isOpen() bool {
	for _, w := range s.path {
		if w.cut && !s.stalled {
			s.stalled = true
			s.clock.After(time.Second, func() { s.stalled = false; s.pump() })
		}
	}
	return !s.stalled
}

type segment struct {
	*stream
	bytes     int
	completes []func()
	hop       int
	congested bool
	endsAt    time.Duration // when its last byte will have made the hops so far
	next      func()        // travel, bound once
}

func (g *segment) travel() {
	switch hop := g.hop; {
	case hop < len(g.path):
		w := g.path[hop]
		if w.holdsBack(g) {
			return
		}
		wait, left := w.carry(w.clock.now, int(float64(g.bytes)*wireFactor)+headerBytes)
		met := wait
		if hop == 0 && g.segmentBytes > burstBytes {
			// Its own machine queues only a burst of each train.
			met = wait * burstBytes / time.Duration(g.segmentBytes)
		}
		if g.congested = g.congested || met > queueLimit; g.isControl {
			wait, left = met, left-wait+met
		}
		g.hop++
		w.clock.Send(g.path[min(hop+1, len(g.path)-1)].clock, g.movesOn(w, wait, left)+w.delay, g.next)
		if hop == 1 {
			g.local--
			g.pump()
		}
	case hop == len(g.path):
		g.hop++
		g.path[hop-1].clock.Send(g.clock, g.roundTrip/2, g.next)
		for _, deliver := range g.completes {
			deliver()
		}
	default:
		g.acknowledged()
	}
}

// movesOn is how long the segment stays on a wire. The front of a train goes on to the next while the rest follows.
func (g *segment) movesOn(w *wire, wait, left time.Duration) time.Duration {
	ends := max(g.endsAt-w.clock.now, left)
	if g.endsAt = w.clock.now + ends + w.delay; g.bytes <= burstBytes || g.hop == len(g.path) {
		return ends
	}
	return wait + (left-wait)*burstBytes/time.Duration(g.bytes)
}

func (g *segment) acknowledged() {
	s := g.stream
	switch limited := 2*s.inFlight > s.window; {
	case g.congested && s.clock.now-s.slowedAt > s.roundTrip+queueLimit:
		s.window, s.slowedAt = max(s.window*7/10, 2*packetBytes), s.clock.now
		s.threshold = s.window
	case limited && s.window < s.threshold:
		s.window += g.bytes
	case limited:
		s.window += g.bytes * packetBytes / s.window
	}
	for _, w := range s.path {
		if w.loss > 0 {
			s.window = min(s.window, int(1.22*packetBytes/math.Sqrt(w.loss))) // Mathis and others, 1997
		}
	}
	s.inFlight -= g.bytes
	s.pump()
}
