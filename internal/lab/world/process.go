package world

import (
	"math/rand/v2"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

// AnySide is the Side of a process that no partition by sides affects.
const AnySide = -1

// retransmitEvery is how often a connection tries again to send what a fault has stopped.
const retransmitEvery = 200 * ms

// A Machine is the network interface and the clock that a node's processes share.
type Machine struct {
	// Machines on different sides cannot reach each other. A mute one cannot send, and a deaf one cannot receive.
	Side       int
	Mute, Deaf bool
	// Lag is added to the time of each message on a connection to or from the machine.
	Lag time.Duration
	// ClockRate is how fast its boot clock runs. A true clock has the rate 1.
	ClockRate float64

	bootedAt   time.Duration
	poweredOff bool
}

// A Process is what timers belong to, and what faults happen to.
type Process struct {
	*api.Node
	*Machine
	World *World
	Clock *swarmsim.Clock
	// Random may be shared with other processes on the same clock.
	Random *rand.Rand

	// onStart and onStop are the role's. Unless the power has gone, onStop closes the process's connections.
	onStart, onStop func()

	// life counts the times that the process has stopped. What an earlier life had planned never happens.
	life         int
	down, frozen bool
	// backlog is what has come due while the process was frozen.
	backlog []func()
}

// NewProcess returns a running process on a machine of its own. It has no role until it is added to the world.
func (w *World) NewProcess(n *api.Node, clock *swarmsim.Clock, random *rand.Rand) *Process {
	return &Process{
		Node: n, Machine: &Machine{ClockRate: 1, bootedAt: clock.Now()}, World: w, Clock: clock, Random: random,
		onStart: func() {}, onStop: func() {},
	}
}

// Now is the true time.
func (p *Process) Now() time.Duration { return p.Clock.Now() }

// boot reads the machine's boot clock. That starts at a second, since the product takes a time of zero for never.
func (p *Process) boot() time.Duration {
	return time.Second + time.Duration(float64(p.Now()-p.bootedAt)*p.ClockRate)
}

// until is how much true time passes before the boot clock reads at.
func (p *Process) until(at time.Duration) time.Duration {
	return time.Duration(float64(at-p.boot())/p.ClockRate) + time.Microsecond
}

func (p *Process) delay(op Operation) time.Duration { return p.World.Model.Delay(p, op) }

// Life changes whenever the process stops.
func (p *Process) Life() int { return p.life }

// Down reports whether the process has stopped, and not been started again.
func (p *Process) Down() bool { return p.down }

// Running reports whether the process is neither down nor frozen.
func (p *Process) Running() bool { return !p.down && !p.frozen }

// Kill stops the process. Its peers find out, since the machine closes its connections.
func (p *Process) Kill() {
	if !p.down {
		p.onStop()
		p.down, p.backlog = true, nil
		p.life++
	}
}

// PowerOff stops the process and its machine. Its peers hear only silence.
func (p *Process) PowerOff() {
	p.poweredOff = true
	p.Kill()
}

// Start starts a process that is down, and boots its machine if that is off.
func (p *Process) Start() {
	if p.poweredOff {
		p.poweredOff, p.bootedAt = false, p.Now()
	}
	if p.down {
		p.down = false
		p.onStart()
	}
}

// Freeze freezes the process, or lets it go on with all that has come due meanwhile.
func (p *Process) Freeze(frozen bool) {
	backlog := p.backlog
	p.frozen, p.backlog = frozen, nil
	for _, do := range backlog {
		p.run(p.life, do)
	}
}

// run runs something now, later if the process is frozen, and never if that life is over.
func (p *Process) run(life int, do func()) {
	switch {
	case p.down || p.life != life:
	case p.frozen:
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

// After sets a timer for this life of the process.
func (p *Process) After(d time.Duration, do func()) {
	life := p.life
	p.Clock.After(d, func() { p.run(life, do) })
}

// While runs something after every gap, for as long as it returns true.
func (p *Process) While(gap time.Duration, do func() bool) {
	var again func()
	again = func() {
		if do() {
			p.After(gap, again)
		}
	}
	p.After(gap, again)
}

// reaches reports whether a packet from p would arrive at another process's machine.
func (p *Process) reaches(to *Process) bool {
	sameSide := p.Side == to.Side || p.Side == AnySide || to.Side == AnySide
	return p == to || sameSide && !p.Mute && !to.Deaf && p.World.Cuts[[2]string{p.Region, to.Region}] == 0
}

// Talks reports whether both processes are running, and each can reach the other.
func (p *Process) Talks(other *Process) bool {
	return p.Running() && other.Running() && p.reaches(other) && other.reaches(p)
}

// Send has something run in another process, as one message that is lost if the way is cut.
func (p *Process) Send(to *Process, do func()) {
	if life := to.life; p.reaches(to) {
		p.Clock.Send(to.Clock, p.World.Model.Latency(p, to), func() { to.run(life, do) })
	}
}

func (p *Process) latencyWithLag(to *Process) time.Duration {
	return p.World.Model.Latency(p, to) + p.Lag + to.Lag
}

// A pipe is one direction of a connection. Like TCP it keeps the order, and what cannot get through arrives late rather
// than never, unless the receiver has closed it or stopped.
type pipe struct {
	from, to *Process
	life     int // of the receiver

	// These belong to the sender's clock: the messages that a fault is holding up, and when the last one sent will arrive.
	held        []func()
	lastArrival time.Duration

	// These belong to the receiver's.
	closed  bool
	heardAt time.Duration
}

func newPipe(from, to *Process, now time.Duration) *pipe {
	return &pipe{from: from, to: to, life: to.life, heardAt: now}
}

func (p *pipe) send(deliver func()) {
	p.held = append(p.held, deliver)
	if len(p.held) == 1 {
		p.transmit()
	}
}

func (p *pipe) transmit() {
	if p.to.life != p.life {
		p.held = nil
		return
	}
	if !p.from.reaches(p.to) {
		p.from.Clock.After(retransmitEvery, p.transmit)
		return
	}
	messages, now := p.held, p.from.Now()
	p.held = nil
	p.lastArrival = max(p.lastArrival, now+p.from.latencyWithLag(p.to))
	p.from.Clock.Send(p.to.Clock, p.lastArrival-now, func() { p.to.run(p.life, func() { p.arrive(messages) }) })
}

func (p *pipe) arrive(messages []func()) {
	p.heardAt = p.to.Now()
	for _, deliver := range messages {
		if !p.closed {
			deliver()
		}
	}
}

func (p *pipe) silentFor() time.Duration { return p.to.Now() - p.heardAt }
