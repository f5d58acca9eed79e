package swarmsim

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
)

// A Build is a simulated build, which has sizes but no contents.
type Build struct {
	ID, Base           string
	Pieces, ChunkBytes int
	// DeltaBytes, if set, is the size of each piece for a machine that holds the base.
	DeltaBytes func(base string, piece int) int
	// Effort, if set, is what those deltas cost.
	Effort func(base string) Effort
}

// Bytes is the build's plain size.
func (b *Build) Bytes() int64 { return int64(b.Pieces) * int64(b.ChunkBytes) }

// A Machine is a simulated host or store. It drives a swarm.Node, as package transfer does in the product.
type Machine struct {
	Node *api.Node
	// Lies makes every piece that it sends wrong.
	Lies bool

	fleet  *Fleet
	clock  *Clock
	link   duplex
	uplink *duplex
	disk   wire
	// receivers are those of the cores that may work on the swarm's pieces.
	cores, receivers Processors
	copies           map[string]*copyOf // its disk
	bases            map[string]string  // by build: the delta base with which it is wanted

	core     *swarm.Node // nil while it is dead
	links    []*link
	alarmAt  swarm.Time
	unlinked bool // some neighbour may not be connected
	frozen   bool
	backlog  []func() // the events that arrived while it was frozen
}

// A copyOf is a machine's copy of a build, which may be partial.
type copyOf struct {
	*Build
	have  []uint64 // a bit for each piece
	lacks int
	// deltasAgainst is the base of the deltas that this copy was received as, and encodings has a store's own, by base.
	deltasAgainst string
	encodings     map[string]*encoding
	// file is the one core at a time that can write to the build's file.
	file Processors

	// restsOn is the base of a link, or nil. A host has the files of a link in memory.
	restsOn  *copyOf
	inMemory bool
	// begun is set once the copy's form has been chosen, and preparing once it is being made fit to be a base.
	begun, preparing bool
}

func (c *copyOf) has(piece int) bool { return c.have[piece/64]>>(piece%64)&1 == 1 }

func (m *Machine) copyOf(b *Build) *copyOf {
	if b == nil {
		return nil
	}
	return m.copies[b.ID]
}

// Start runs the machine with whatever its disk holds. Its neighbourhoods and wanted builds must be set again.
func (m *Machine) Start() {
	core := swarm.NewNode(m.Node)
	m.core, m.alarmAt, m.unlinked = core, swarm.Never, true
	for _, id := range slices.Sorted(maps.Keys(m.copies)) {
		m.open(m.fleet.builds[id])
	}
	var redial func()
	redial = func() {
		if m.core == core {
			if m.unlinked || m.alarmAt != swarm.Never {
				m.do(m.dialNeighbours)
			}
			m.clock.After(redialEvery, redial)
		}
	}
	m.clock.After(0, redial)
}

// Kill ends the process. Its peers soon find their connections closed.
func (m *Machine) Kill() {
	for _, l := range m.links {
		l.peer = nil
		l.data.unsent, l.data.unsentBytes = payloadQueue{}, 0
		l.control.send(1, l.newPayload(hangUp))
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
func (m *Machine) Isolate(cut bool) { m.link.in.cut, m.link.out.cut, m.fleet.everCut = cut, cut, true }

// RackTraffic is the bytes that have entered a host's rack.
func (m *Machine) RackTraffic() int64 { return m.uplink.in.carried }

// Traffic is the bytes that have crossed the machine's link.
func (m *Machine) Traffic() (in, out int64) { return m.link.in.carried, m.link.out.carried }

// SetNeighbourhood gives a host its place in a service's swarm.
func (m *Machine) SetNeighbourhood(place *api.Neighbourhood) {
	m.do(func() { m.core.SetNeighbourhood(m.clock.now, place); m.unlinked = true })
}

// SetLimits applies the operator's caps to requests. Unlike in package transfer, uploads are not throttled.
func (m *Machine) SetLimits(limits *api.Limits) {
	m.do(func() { m.core.SetLimits(m.clock.now, limits) })
}

// Want publishes the builds, and makes them the ones to fetch for a service, most urgent first.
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

// rebase tells the swarm.Node again which base an unfinished build can be decoded against.
func (m *Machine) rebase(id string) {
	if m.copies[id] != nil && !m.Holds(id) {
		m.open(m.fleet.builds[id])
	}
}

// Flow says how much of a build is here, and where it came from.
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
			m.set(m.copies[b.ID], piece, true)
		}
	})
}

// Has says whether a piece is on the disk.
func (m *Machine) Has(b *Build, piece int) bool {
	return m.copies[b.ID] != nil && m.copies[b.ID].has(piece)
}

// Damage drops a piece, as the cache does on finding it changed.
func (m *Machine) Damage(b *Build, piece int) { m.do(func() { m.set(m.copies[b.ID], piece, false) }) }

// Lacks is how many of the build's pieces are not on the disk.
func (m *Machine) Lacks(b *Build) int {
	if c := m.copies[b.ID]; c != nil {
		return c.lacks
	}
	return b.Pieces
}

// do applies a change if the machine is running, and carries out what its swarm.Node then decides.
func (m *Machine) do(change func()) {
	if m.frozen {
		m.backlog = append(m.backlog, change)
	}
	if m.core == nil || m.frozen {
		return
	}
	change()
	m.step()
}

func (m *Machine) step() {
	effects := m.core.Step(m.clock.now)
	for _, s := range effects.Sends {
		s.To.Link.(*link).sendMessages(s.Messages)
	}
	for _, u := range effects.Uploads {
		u.To.Link.(*link).answer(u)
	}
	if at := effects.Wake; at < m.alarmAt {
		m.alarmAt = at
		m.clock.after(at-m.clock.now, (*alarm)(m))
	}
}

type alarm Machine

func (a *alarm) run() {
	if m := (*Machine)(a); m.alarmAt <= m.clock.now {
		m.do(func() { m.alarmAt = swarm.Never })
	}
}

func (m *Machine) dialNeighbours() {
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
	if o.core != nil && !o.frozen && !m.isLinkedTo(o) && !o.isLinkedTo(m) {
		near, far := newLink(m, o), newLink(o, m)
		near.other, far.other = far, near
		near.open()
		o.do(far.open)
	}
}

func (m *Machine) isLinkedTo(o *Machine) bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.to == o })
}

func (m *Machine) open(b *Build) {
	if m.copies[b.ID] == nil {
		m.copies[b.ID] = &copyOf{Build: b, have: make([]uint64, (b.Pieces+63)/64), lacks: b.Pieces, file: Processors{Cores: 1}}
	}
	base := ""
	if m.Holds(m.bases[b.ID]) {
		base = m.bases[b.ID]
	}
	m.core.Described(m.clock.now, b.ID, b.Pieces, b.ChunkBytes)
	var have []bool
	if c := m.copies[b.ID]; c.lacks < b.Pieces {
		have = make([]bool, b.Pieces)
		for piece := range have {
			have[piece] = c.has(piece)
		}
	}
	m.core.Opened(m.clock.now, b.ID, base, have)
}

func (m *Machine) set(c *copyOf, piece int, held bool) {
	if c == nil || c.has(piece) == held {
		return
	}
	b := c.Build
	c.have[piece/64] ^= 1 << (piece % 64)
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
