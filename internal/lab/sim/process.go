package sim

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

// localLatency is one way, inside a region.
const localLatency = 200 * time.Microsecond

// A process is what faults happen to.
type process struct {
	scenario.Node
	w     *world
	clock *swarmsim.Clock
	// bytes is its part in the swarm, if it has one.
	bytes *swarmsim.Machine
	// start begins a life, and gained hears of a build that has become whole.
	start  func()
	gained func(*build)

	// life counts its deaths. What an earlier life had planned never happens.
	life int
	// Faults overlap, so these count them.
	killed, paused, isolated, lying int
	backlog                         []func()
}

func (w *world) newProcess(n scenario.Node) *process {
	return &process{Node: n, w: w, clock: w.swarm.ClockOf(n), bytes: w.swarm.Machine(n.Name), start: func() {}}
}

func (p *process) now() time.Duration { return p.clock.Now() }

func (p *process) running() bool { return p.killed == 0 && p.paused == 0 }

// run runs something now, when the process resumes if it is paused, and never if that life is over.
func (p *process) run(life int, do func()) {
	switch {
	case p.killed > 0 || p.life != life:
	case p.paused > 0:
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

func (p *process) after(d time.Duration, do func()) {
	life := p.life
	p.clock.After(d, func() { p.run(life, do) })
}

// while runs something again and again, for as long as it returns true.
func (p *process) while(gap time.Duration, do func() bool) {
	var again func()
	again = func() {
		if do() {
			p.after(gap, again)
		}
	}
	p.after(gap, again)
}

// reaches says whether a connection between the two carries anything. TCP needs both directions.
func (p *process) reaches(o *process) bool {
	return p == o || p.isolated == 0 && o.isolated == 0 && p.w.partitions[[2]string{p.Region, o.Region}] == 0
}

func (p *process) talks(o *process) bool { return p.running() && o.running() && p.reaches(o) }

// send has do run in the other process, unless the way is cut.
func (p *process) send(to *process, do func()) {
	if life := to.life; p.reaches(to) {
		p.clock.Send(to.clock, p.w.latency(p.Region, to.Region), func() { to.run(life, do) })
	}
}

func (w *world) latency(from, to string) time.Duration {
	if from == to {
		return localLatency
	}
	return time.Duration(w.Fleet.Link(from, to).RTTMs / 2 * float64(ms))
}

// A connection keeps the order, and what cannot get through arrives late rather than never. The director opens and
// closes it.
type connection struct {
	up, down pipe
	closed   bool
	talkedAt time.Duration
}

type pipe struct {
	conn     *connection
	from, to *process
	life     int // of to
	held     []func()
}

func connect(client, server *process) *connection {
	c := &connection{talkedAt: client.now()}
	c.up = pipe{conn: c, from: client, to: server, life: server.life}
	c.down = pipe{conn: c, from: server, to: client, life: client.life}
	return c
}

func (p *pipe) send(deliver func()) {
	if p.held = append(p.held, deliver); !p.from.reaches(p.to) {
		return
	}
	all := p.held
	p.held = nil
	p.from.send(p.to, func() {
		for _, deliver := range all {
			if !p.conn.closed && p.to.life == p.life {
				deliver()
			}
		}
	})
}

// broken says whether one end has died, or been silent for too long.
func (c *connection) broken(patience time.Duration) bool {
	client, server := c.up.from, c.up.to
	if client.talks(server) {
		c.talkedAt = client.now()
	}
	return client.life != c.down.life || server.life != c.up.life || client.now()-c.talkedAt > patience
}
