package network

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// On separate machines an address is 240+machine/256.machine%256.segment.node. No real network uses that range.
var overlay = netip.MustParsePrefix("240.0.0.0/4")

const (
	firstOverlayByte = 240
	maxMachines      = 15 << 8
)

// A Plan spreads a fleet over separate machines. Each works it out for itself, from the scenario alone.
type Plan struct {
	// Machines has one for each rack, in the scenario's order, and then one for each server that is kept apart.
	Machines []Machine
	ips      map[string]netip.Addr
}

// A Machine runs one rack, and perhaps some servers of its region.
type Machine struct {
	Region string
	// Nodes are in the order of Fleet.Nodes, in which they must be attached.
	Nodes []scenario.Node
}

// NewPlan deals each region's controllers, stores and relays over its racks, unless the fleet keeps its servers apart.
// Builders go with the first store.
func NewPlan(f *scenario.Fleet) (*Plan, error) {
	p := &Plan{ips: map[string]netip.Addr{}}
	first, dealt := map[string]int{}, map[string]int{}
	for _, r := range f.Regions {
		if r.Racks == 0 {
			return nil, fmt.Errorf("the region %s has no rack, and so no machine for its servers", r.Name)
		}
		first[r.Name] = len(p.Machines)
		p.Machines = append(p.Machines, slices.Repeat([]Machine{{Region: r.Name}}, r.Racks)...)
	}
	for _, n := range f.Nodes() {
		index := first[n.Region] + n.Rack
		switch n.Role {
		case scenario.Host:
		case scenario.Builder:
			index = p.MachineOf(scenario.FirstStore)
		default:
			if f.ServersApart {
				index, p.Machines = len(p.Machines), append(p.Machines, Machine{Region: n.Region})
				break
			}
			index = first[n.Region] + dealt[n.Region]%f.Region(n.Region).Racks
			dealt[n.Region]++
		}
		p.place(n, index)
	}
	if len(p.Machines) > maxMachines {
		return nil, fmt.Errorf("there are addresses for %d machines, and the scenario needs %d", maxMachines, len(p.Machines))
	}
	return p, nil
}

// place gives a node the address that plugging it in will.
func (p *Plan) place(n scenario.Node, index int) {
	m, prefix := &p.Machines[index], prefixOf(index)
	segments, last := map[string]bool{}, netip.Addr{}
	for _, other := range m.Nodes {
		if segments[segmentOf(other)] = true; segmentOf(other) == segmentOf(n) {
			last = p.ips[other.Name]
		}
	}
	if !last.IsValid() {
		last = netip.AddrFrom4([4]byte{prefix[0], prefix[1], byte(len(segments)), 1})
	}
	m.Nodes, p.ips[n.Name] = append(m.Nodes, n), last.Next()
}

func prefixOf(index int) [2]byte { return [2]byte{firstOverlayByte + byte(index>>8), byte(index)} }

// machineAt is negative for an address outside the overlay.
func machineAt(ip [4]byte) int { return (int(ip[0])-firstOverlayByte)<<8 + int(ip[1]) }

// MachineOf is the index of the machine that runs a node.
func (p *Plan) MachineOf(node string) int { return machineAt(p.ips[node].As4()) }

// Address is where the fleet finds a node.
func (p *Plan) Address(node string) netip.AddrPort {
	return netip.AddrPortFrom(p.ips[node], firstOwnPort)
}

// Remote returns the planned network as the driver sees it. It knows the nodes' addresses, but can neither limit nor count
// traffic.
func (p *Plan) Remote() Network { return remote{plan: p} }

type remote struct {
	*loopback
	plan *Plan
}

func (a remote) Attach(n scenario.Node) (Endpoint, error) {
	return Endpoint{IP: a.plan.ips[n.Name]}, nil
}
func (remote) Port(i int) uint16 { return firstOwnPort + uint16(i) }
func (remote) Close()            {}
