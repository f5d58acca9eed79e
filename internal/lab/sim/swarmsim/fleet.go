// Package swarmsim runs the real decision code of package swarm over a model of a scenario's network, in virtual time.
// It is deterministic: the same calls give the same run.
//
// A link is a queue that drains at its rate, a connection is a simplified TCP, and a disk is a queue of writes. Hashing,
// encoding, patching and writing take their time on a machine's cores (costs.go). Connecting takes no time.
package swarmsim

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// redialEvery is how often a machine dials the neighbours that it is not connected to.
const redialEvery = 500 * time.Millisecond

// A Fleet is the hosts and stores of a scenario, and the network between them.
type Fleet struct {
	*Clock
	Hosts, Stores []*Machine
	// SegmentBytes is the most that crosses a link as one event. Set it before any time passes.
	SegmentBytes int
	// OnWhole, if set, is called when a machine has gained the last piece of a build.
	OnWhole func(*Machine, *Build)

	spec     *scenario.Fleet
	machines map[string]*Machine
	builds   map[string]*Build
	uplinks  map[[2]string]*duplex // by region and rack
	wan      map[[2]string]*wire   // by the regions from and to
	everCut  bool
}

type duplex struct{ out, in wire }

func newDuplex(clock *Clock, mbit float64) duplex {
	return duplex{newWire(clock, mbit, hopDelay), newWire(clock, mbit, hopDelay)}
}

// New builds the fleet, with its stores connected to each other and its hosts in no service.
func New(clock *Clock, spec *scenario.Fleet) *Fleet {
	f := &Fleet{
		Clock: clock, SegmentBytes: 32 << 10, spec: spec, machines: map[string]*Machine{}, builds: map[string]*Build{},
		uplinks: map[[2]string]*duplex{}, wan: map[[2]string]*wire{},
	}
	for _, n := range spec.Nodes() {
		if n.Role == scenario.Host || n.Role == scenario.Store {
			f.Add(n)
		}
	}
	return f
}

// Add starts a new, empty host or store.
func (f *Fleet) Add(n scenario.Node) *Machine {
	m := &Machine{
		fleet: f, clock: f.ClockOf(n), Node: &api.Node{Name: n.Name, Region: n.Region},
		copies: map[string]*copyOf{}, bases: map[string]string{},
		cores: Processors{Cores: f.spec.Cores.Host}, receivers: Processors{Cores: swarmThreads},
	}
	m.SetDiskRate(f.spec.DiskMBPerS)
	if n.Role == scenario.Store {
		m.Node.Role, m.link = api.Role_ROLE_STORE, newDuplex(m.clock, f.spec.StoreMbit)
		m.cores.Cores = f.spec.Cores.Store
		f.Stores = append(f.Stores, m)
	} else {
		region, rack := f.spec.Region(n.Region), [2]string{n.Region, n.RackName()}
		if f.uplinks[rack] == nil {
			f.uplinks[rack] = new(newDuplex(m.clock, region.RackUplinkMbit))
		}
		m.Node.Role, m.Node.Rack, m.Node.Labels = api.Role_ROLE_HOST, n.RackName(), f.spec.Labels(n)
		m.link, m.uplink = newDuplex(m.clock, region.HostMbit), f.uplinks[rack]
		f.Hosts = append(f.Hosts, m)
	}
	f.machines[n.Name] = m
	m.Start()
	return m
}

// ClockOf returns the clock on which things happen to a node.
func (f *Fleet) ClockOf(n scenario.Node) *Clock {
	switch n.Role {
	case scenario.Host:
		return f.Of(n.Region, n.RackName())
	case scenario.Relay:
		return f.Of(n.Region, n.Name)
	}
	return f.Of(n.Region, "")
}

// Publish makes a build known, so that machines can be told to want it by name.
func (f *Fleet) Publish(b *Build) { f.builds[b.ID] = b }

// Machine returns the host or store of that name, or nil.
func (f *Fleet) Machine(name string) *Machine { return f.machines[name] }

// Arrange gives the hosts their places in a service, as relays do.
func (f *Fleet) Arrange(service string, hosts []*Machine) {
	layout := swarm.NewLayout(service, nodesOf(hosts), nodesOf(f.Stores))
	for _, h := range hosts {
		h.SetNeighbourhood(layout.Neighbourhood(h.Node.Name))
	}
}

// Cut stops or restores what one region sends to another.
func (f *Fleet) Cut(from, to string, cut bool) { f.wanWire(from, to).cut, f.everCut = cut, true }

// Cross queues bytes that are not the swarm's on the link between two regions, and returns how long it is until they have left.
// Both regions must have a store.
func (f *Fleet) Cross(from, to string, bytes int) time.Duration {
	w := f.wan[[2]string{from, to}]
	if w == nil {
		return 0
	}
	_, left := w.carry(w.clock.now, bytes)
	return left
}

// WANBytes is all that has passed between regions.
func (f *Fleet) WANBytes() (sum int64) {
	for _, w := range f.wan {
		sum += w.carried
	}
	return sum
}

// BytesBetween is all that one region has sent to another.
func (f *Fleet) BytesBetween(from, to string) int64 { return f.wanWire(from, to).carried }

// RackBytes is all that has entered each rack.
func (f *Fleet) RackBytes() (each []int64) {
	for _, rack := range slices.SortedFunc(maps.Keys(f.uplinks), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		each = append(each, f.uplinks[rack].in.carried)
	}
	return each
}

func (f *Fleet) wanWire(from, to string) *wire {
	key := [2]string{from, to}
	if f.wan[key] == nil {
		link := f.spec.Link(from, to)
		f.wan[key] = new(newWire(f.Of(from, ""), link.Mbit, time.Duration(link.RTTMs/2*float64(time.Millisecond))))
		f.wan[key].loss = link.LossPercent / 100
	}
	return f.wan[key]
}

func (f *Fleet) route(from, to *Machine) route {
	path := []*wire{&from.link.out}
	if from.uplink != to.uplink && from.uplink != nil {
		path = append(path, &from.uplink.out)
	}
	if from.Node.Region != to.Node.Region {
		path = append(path, f.wanWire(from.Node.Region, to.Node.Region))
	}
	if from.uplink != to.uplink && to.uplink != nil {
		path = append(path, &to.uplink.in)
	}
	return newRoute(append(path, &to.link.in))
}

func nodesOf(machines []*Machine) []*api.Node {
	nodes := make([]*api.Node, len(machines))
	for i, m := range machines {
		nodes[i] = m.Node
	}
	return nodes
}
