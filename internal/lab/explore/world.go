package explore

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

const ms = time.Millisecond

// A world is one run: virtual time, the machines, and the network between them.
type world struct {
	rng     *rand.Rand
	entropy *rand.ChaCha8
	now     time.Duration
	events  eventQueue
	posted  uint64

	log    *log
	stores []*store
	relays []*relay
	hosts  []*host
	people *people
	judge  *judge

	storming     bool
	activeFaults int
	calmSince    time.Duration

	trace      io.Writer
	digest     hash.Hash64
	counts     Counts
	violations []string
}

func newWorld(seed uint64, trace io.Writer) *world {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	entropy := rand.NewChaCha8(key)
	return &world{rng: rand.New(entropy), entropy: entropy, trace: trace, digest: fnv.New64a()}
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(d time.Duration, run func()) {
	w.posted++
	heap.Push(&w.events, event{w.now + max(d, 0), w.posted, run})
}

func (w *world) every(d time.Duration, run func()) {
	w.after(d, func() { run(); w.every(d, run) })
}

// runUntil reports whether done came true in time. It asks once a second, and stops at the first violation.
func (w *world) runUntil(end time.Duration, done func() bool) bool {
	for w.now < end && len(w.violations) == 0 {
		second := w.now + time.Second
		for len(w.events) > 0 && w.events[0].at <= second && len(w.violations) == 0 {
			e := heap.Pop(&w.events).(event)
			w.now = e.at
			e.run()
		}
		w.now = second
		w.judge.watch()
		if done() {
			return true
		}
	}
	return false
}

func (w *world) pass(d time.Duration) { w.runUntil(w.now+d, func() bool { return false }) }

func (w *world) note(format string, args ...any) {
	line := fmt.Appendf(fmt.Appendf(nil, "%9.3f  ", w.now.Seconds()), format+"\n", args...)
	w.digest.Write(line)
	if w.trace != nil {
		w.trace.Write(line)
	}
}

func (w *world) violate(promise, format string, args ...any) {
	w.violations = append(w.violations, fmt.Sprintf("%s at %.3f s: %s", promise, w.now.Seconds(), fmt.Sprintf(format, args...)))
	w.note("VIOLATION %s", w.violations[len(w.violations)-1])
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, from []T) T { return from[w.rng.IntN(len(from))] }

// A machine is what faults happen to.
type machine struct {
	w    *world
	name string

	down bool
	// life counts the times that it has stopped. What an earlier life had planned never happens.
	life    int
	frozen  bool
	backlog []func()

	// Machines on different sides cannot reach each other.
	side       int
	mute, deaf bool
	// lag is added to the time that each message takes, to it or from it.
	lag time.Duration

	// Its clock runs up to 1% fast or slow.
	rate     float64
	bootedAt time.Duration
}

func (w *world) newMachine(name string) *machine {
	return &machine{w: w, name: name, rate: 0.991 + 0.018*w.rng.Float64()}
}

// boot reads the machine's boot clock.
func (m *machine) boot() time.Duration {
	return time.Second + time.Duration(float64(m.w.now-m.bootedAt)*m.rate)
}

// until is how much true time passes before the boot clock reads at.
func (m *machine) until(at time.Duration) time.Duration {
	return time.Duration(float64(at-m.boot())/m.rate) + time.Microsecond
}

func (m *machine) running() bool { return !m.down && !m.frozen }

// after runs something on the machine, when it thaws if it is frozen, and never if it stops first.
func (m *machine) after(d time.Duration, run func()) {
	life := m.life
	m.w.after(d, func() {
		switch {
		case m.down || m.life != life:
		case m.frozen:
			m.backlog = append(m.backlog, run)
		default:
			run()
		}
	})
}

// while runs something again and again for as long as it returns true.
func (m *machine) while(gap time.Duration, run func() bool) {
	m.after(gap, func() {
		if run() {
			m.while(gap, run)
		}
	})
}

func (m *machine) stop() { m.down, m.life, m.backlog = true, m.life+1, nil }

func (m *machine) powerOn() { m.down, m.bootedAt = false, m.w.now }

func (m *machine) thaw() {
	backlog := m.backlog
	m.frozen, m.backlog = false, nil
	for _, run := range backlog {
		run()
	}
}

func reaches(from, to *machine) bool { return from.side == to.side && !from.mute && !to.deaf }

func talk(a, b *machine) bool {
	return a.running() && b.running() && (a == b || reaches(a, b) && reaches(b, a))
}

// A pipe is one direction of a connection. Like TCP it keeps the order, and what cannot get through arrives late
// rather than never, unless the receiver has hung up.
type pipe struct {
	from, to *machine
	life     int
	queue    []func()
	closed   bool
	// lagging counts the messages that a slow link is holding back, and laggingUntil is when it lets the last one go.
	lagging      int
	laggingUntil time.Duration
	// heardAt is when something last came through.
	heardAt time.Duration
}

func newPipe(from, to *machine) *pipe {
	return &pipe{from: from, to: to, life: to.life, heardAt: from.w.now}
}

func (p *pipe) send(deliver func()) {
	w, lag := p.from.w, p.from.lag+p.to.lag
	if lag == 0 && p.lagging == 0 {
		p.enqueue(deliver)
		return
	}
	p.lagging++
	p.laggingUntil = max(p.laggingUntil, w.now+lag)
	w.after(p.laggingUntil-w.now, func() {
		p.lagging--
		p.enqueue(deliver)
	})
}

func (p *pipe) enqueue(deliver func()) {
	if p.queue = append(p.queue, deliver); len(p.queue) == 1 {
		p.carry()
	}
}

func (p *pipe) carry() {
	w := p.from.w
	delay := w.between(ms, 80*ms)
	if w.storming && w.chance(0.005) {
		delay = w.between(0, 3*time.Second)
	}
	p.to.after(delay, func() {
		if p.to.life != p.life || p.closed {
			return
		}
		if !reaches(p.from, p.to) {
			w.after(200*ms, p.carry)
			return
		}
		arrived := p.queue
		p.queue, p.heardAt = nil, w.now
		for _, deliver := range arrived {
			if !p.closed {
				deliver()
			}
		}
	})
}

func (p *pipe) silentFor() time.Duration { return p.from.w.now - p.heardAt }

// Nobody here forges a signature, so there is none. A hostile relay can still replay whatever it has seen.
func sign(m proto.Message) *api.Signed {
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err)
	}
	return &api.Signed{Body: body}
}

func open(signed *api.Signed, into proto.Message) error {
	return proto.Unmarshal(signed.GetBody(), into)
}
