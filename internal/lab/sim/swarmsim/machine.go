package swarmsim

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/swarm"
)

// storeTime is how long a piece takes to be checked and written.
const storeTime = 300 * time.Microsecond

// A Build has no bytes, only sizes.
type Build struct {
	ID, Base           string
	Pieces, ChunkBytes int
	// DeltaBytes, if set, is the size of each piece for a machine that holds the base.
	DeltaBytes func(base string, piece int) int
}

// Bytes is the build's plain size.
func (b *Build) Bytes() int64 { return int64(b.Pieces) * int64(b.ChunkBytes) }

// A Machine is a host or a store. It stands where package transfer does in the product.
type Machine struct {
	Node *api.Node
	// Lies makes every piece that it sends wrong.
	Lies bool

	fleet         *Fleet
	clock         *Clock
	link, uplink  *duplex
	disk, encoder wire
	copies        map[string]*copyOf // its disk
	bases         map[string]string  // against which each build is wanted

	core     *swarm.Node // nil while it is dead
	links    []*link
	alarmAt  swarm.Time
	unlinked bool // some neighbour may be
	frozen   bool
	backlog  []func() // what came while it was frozen
}

type copyOf struct {
	have  []bool
	lacks int
	// deltasAgainst is the base of the deltas that it came as, and encodedAt is when a store had made others.
	deltasAgainst string
	encodedAt     map[encoding]time.Duration
}

// A link is one end of the pair of connections between two machines.
type link struct {
	owner         *Machine
	peer          *swarm.Peer // nil once this end knows that it is closed
	other         *link
	control, data *stream
	answeredAt    time.Duration // when the last answer was, or will be, ready
}

// Start runs the machine on whatever its disk holds. It has forgotten its places and its wants.
func (m *Machine) Start() {
	core := swarm.NewNode(m.Node)
	m.core, m.alarmAt, m.unlinked = core, swarm.Never, true
	for _, id := range slices.Sorted(maps.Keys(m.copies)) {
		m.open(m.fleet.builds[id])
	}
	var tend func()
	tend = func() {
		if m.core == core {
			if m.unlinked || m.alarmAt != swarm.Never {
				m.do(m.callNeighbours)
			}
			m.clock.After(tendEvery, tend)
		}
	}
	m.clock.After(0, tend)
}

// Kill ends the process. Its peers soon find their connections closed.
func (m *Machine) Kill() {
	for _, l := range m.links {
		l.peer = nil
		l.data.unsent = nil
		l.control.send(1, func() { l.other.do(l.other.close) })
	}
	m.core, m.links, m.frozen, m.backlog = nil, nil, false, nil
}

// Wipe empties the disk of a machine that is dead.
func (m *Machine) Wipe() { clear(m.copies) }

// Freeze stops or resumes the process. Its connections stay open.
func (m *Machine) Freeze(frozen bool) {
	backlog := m.backlog
	m.frozen, m.backlog = frozen, nil
	for _, event := range backlog {
		m.do(event)
	}
}

// SetRate changes the speed of the machine's link.
func (m *Machine) SetRate(mbit float64) { m.link.in.rate, m.link.out.rate = mbit*1e6/8, mbit*1e6/8 }

// Isolate cuts or restores the machine's link.
func (m *Machine) Isolate(cut bool) { m.link.in.cut, m.link.out.cut = cut, cut }

// RackTraffic is the bytes that have entered a host's rack.
func (m *Machine) RackTraffic() int64 { return m.uplink.in.carried }

// Traffic is the bytes that have crossed the machine's link.
func (m *Machine) Traffic() (in, out int64) { return m.link.in.carried, m.link.out.carried }

// SetNeighbourhood is as in package transfer.
func (m *Machine) SetNeighbourhood(place *api.Neighbourhood) {
	m.do(func() { m.core.SetNeighbourhood(m.clock.now, place); m.unlinked = true })
}

// SetLimits is as in package transfer, but uploads are not throttled.
func (m *Machine) SetLimits(limits *api.Limits) {
	m.do(func() { m.core.SetLimits(m.clock.now, limits) })
}

// Want is as in package transfer.
func (m *Machine) Want(service string, builds ...*Build) {
	var stages []*api.Stage
	for _, b := range builds {
		m.fleet.builds[b.ID] = b
		stages = append(stages, &api.Stage{Build: b.ID, SizeBytes: b.Bytes(), Base: b.Base})
	}
	m.WantStages(service, stages)
}

// WantStages is Want for builds that have been published.
func (m *Machine) WantStages(service string, stages []*api.Stage) {
	m.do(func() {
		m.core.Want(m.clock.now, service, stages)
		for _, s := range stages {
			if m.bases[s.Build] != s.Base {
				m.bases[s.Build] = s.Base
				m.rebase(s.Build)
			}
		}
	})
}

// rebase tells the core afresh what an unfinished build can be decoded against.
func (m *Machine) rebase(id string) {
	if m.copies[id] != nil && !m.Holds(id) {
		m.open(m.fleet.builds[id])
	}
}

// Flow is as in package transfer.
func (m *Machine) Flow(id string) *api.Flow {
	flow := m.core.Flow(id)
	if b := m.fleet.builds[id]; flow != nil {
		flow.DoneBytes = int64(b.Pieces-m.Lacks(b)) * int64(b.ChunkBytes)
	}
	return flow
}

// Put stores the pieces from first up to end, as an upload does.
func (m *Machine) Put(b *Build, first, end int) {
	if m.fleet.builds[b.ID] == nil {
		m.fleet.Publish(b)
	}
	m.do(func() {
		if m.copies[b.ID] == nil {
			m.open(b)
		}
		for piece := first; piece < end; piece++ {
			m.set(b, piece, true)
		}
	})
}

// Damage drops a piece, as the depot does on finding it changed.
func (m *Machine) Damage(b *Build, piece int) { m.do(func() { m.set(b, piece, false) }) }

// Lacks is how many of the build's pieces are not on the disk.
func (m *Machine) Lacks(b *Build) int {
	if c := m.copies[b.ID]; c != nil {
		return c.lacks
	}
	return b.Pieces
}

// do makes a change if the machine runs, and carries out what its core then decides.
func (m *Machine) do(change func()) {
	if m.frozen {
		m.backlog = append(m.backlog, change)
	}
	if m.core == nil || m.frozen {
		return
	}
	change()
	now := m.clock.now
	effects := m.core.Step(now)
	for _, s := range effects.Sends {
		s.To.Link.(*link).sendNotes(slices.Clone(s.Notes))
	}
	for _, u := range effects.Uploads {
		u.To.Link.(*link).answer(u)
	}
	if at := effects.Wake; at < m.alarmAt {
		m.alarmAt = at
		m.clock.After(at-now, func() {
			if m.alarmAt == at {
				m.do(func() { m.alarmAt = swarm.Never })
			}
		})
	}
}

func (m *Machine) callNeighbours() {
	f := m.fleet
	m.core.SetStores(nodesOf(f.Stores))
	m.unlinked = false
	for _, neighbour := range m.core.Neighbours() {
		o := f.machines[neighbour.Name]
		switch {
		case m.isLinkedTo(o):
			continue
		case o.clock == m.clock:
			m.call(o)
		default:
			m.clock.Send(f.Clock, 0, func() { m.do(func() { m.call(o) }) })
		}
		m.unlinked = true
	}
}

func (m *Machine) call(o *Machine) {
	if f := m.fleet; o.core != nil && !o.frozen && !m.isLinkedTo(o) && !o.isLinkedTo(m) {
		near := &link{owner: m, control: f.stream(m, o), data: f.stream(m, o)}
		near.other = &link{owner: o, control: f.stream(o, m), data: f.stream(o, m), other: near}
		near.control.isControl, near.other.control.isControl = true, true
		near.open()
		o.do(near.other.open)
	}
}

func (m *Machine) isLinkedTo(o *Machine) bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.other.owner == o })
}

func (m *Machine) open(b *Build) {
	if m.copies[b.ID] == nil {
		m.copies[b.ID] = &copyOf{have: make([]bool, b.Pieces), lacks: b.Pieces}
	}
	base := ""
	if m.Holds(m.bases[b.ID]) {
		base = m.bases[b.ID]
	}
	m.core.Described(m.clock.now, b.ID, b.Pieces, b.ChunkBytes)
	m.core.Opened(m.clock.now, b.ID, base, m.copies[b.ID].have)
}

func (m *Machine) set(b *Build, piece int, held bool) {
	c := m.copies[b.ID]
	if c == nil || c.have[piece] == held {
		return
	}
	c.have[piece] = held
	m.core.Holds(m.clock.now, b.ID, piece, held)
	if !held {
		c.lacks++
	} else if c.lacks--; c.lacks == 0 {
		for _, id := range slices.Sorted(maps.Keys(m.bases)) {
			if m.bases[id] == b.ID {
				m.rebase(id)
			}
		}
		if m.fleet.OnWhole != nil {
			m.clock.After(0, func() { m.fleet.OnWhole(m, b) })
		}
	}
}

func (l *link) open() {
	l.peer = l.owner.core.Connected(l.owner.clock.now, l.other.owner.Node)
	l.peer.Link = l
	l.peer.Measured(l.control.roundTrip)
	l.owner.links = append(l.owner.links, l)
}

func (l *link) close() {
	l.owner.core.Disconnected(l.owner.clock.now, l.peer)
	l.owner.links = slices.DeleteFunc(l.owner.links, func(o *link) bool { return o == l })
	l.peer, l.owner.unlinked = nil, true
}

// do is the owner's do, for as long as the link is open.
func (l *link) do(change func()) {
	l.owner.do(func() {
		if l.peer != nil {
			change()
		}
	})
}

func (l *link) sendNotes(notes []swarm.Note) {
	to := l.other
	l.control.send(len(notes)*swarm.NoteBytes, func() {
		to.do(func() {
			for _, note := range notes {
				if err := to.owner.core.Receive(to.owner.clock.now, to.peer, note); err != nil {
					panic("swarmsim: " + l.owner.Node.Name + " broke the protocol: " + err.Error())
				}
			}
		})
	})
}

func (l *link) answer(u swarm.Upload) {
	m, to := l.owner, l.other
	b, c := m.fleet.builds[u.Build], m.copies[u.Build]
	outcome, bytes, written, readyAt := swarm.Stored, 0, 0, time.Duration(0)
	switch {
	case c == nil || u.Piece != swarm.Manifest && !c.have[u.Piece]:
		outcome = swarm.Refused
	case u.Piece == swarm.Manifest:
		bytes = 32 * b.Pieces
	default:
		written = b.ChunkBytes
		bytes, readyAt = m.delta(b, u.Piece, u.Base)
	}
	if m.Lies && outcome == swarm.Stored {
		outcome = swarm.Wrong
	}
	arrive := func() {
		if outcome == swarm.Stored && u.Piece == swarm.Manifest {
			to.owner.open(b)
		} else if outcome == swarm.Stored {
			if c := to.owner.copies[b.ID]; c != nil && bytes < written {
				c.deltasAgainst = u.Base
			}
			to.owner.set(b, u.Piece, true)
		}
		to.owner.core.Answered(to.owner.clock.now, to.peer, outcome, bytes)
	}
	store := func() { to.owner.clock.After(storeTime+to.owner.Write(written), func() { to.do(arrive) }) }
	if l.answeredAt = max(l.answeredAt, readyAt); l.answeredAt < m.clock.now {
		l.data.send(4+bytes, store)
	} else {
		m.clock.After(l.answeredAt-m.clock.now, func() { l.data.send(4+bytes, store) })
	}
}
