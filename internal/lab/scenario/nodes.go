package scenario

import (
	"fmt"
	"slices"
)

// A Role is what a machine is for.
type Role string

const (
	Host       Role = "host"
	Controller Role = "controller"
	Store      Role = "store"
	Builder    Role = "builder"
	// Relay is Fleetwave's only other kind of server.
	Relay Role = "infra"
	// Agent is a target only: a host's agent, without its program.
	Agent Role = "agent"
	// Supervisor is a target only: the processes that run a host's programs, without the agent or those programs.
	Supervisor Role = "supervisor"
	// Program is a target only: the programs that a host is running, without its agent or supervisors.
	Program Role = "program"
)

const hostsPerRelay = 8000

// FirstStore is the store beside which the builders and whoever ships sit.
const FirstStore = "store-0"

// A Node is one machine.
type Node struct {
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	Region string `json:"region"`
	// Rack is an index from 0, and means something for hosts only.
	Rack int `json:"rack"`
	// CanaryOf names the service whose canary the host is. Such a host runs no other.
	CanaryOf string `json:"canary_of,omitempty"`
}

// RackName is the name of a host's rack.
func (n Node) RackName() string { return fmt.Sprintf("%s-r%d", n.Region, n.Rack) }

// Host returns the host at a place. An index beyond the rack's size names a host that joins later.
func (r Region) Host(rack, index int) Node {
	return Node{Name: fmt.Sprintf("%s-r%d-h%d", r.Name, rack, index), Role: Host, Region: r.Name, Rack: rack}
}

// Joiner returns the nth host, from 0, to join the region. Joiners are dealt over its racks.
func (r Region) Joiner(n int) Node {
	racks := max(r.Racks, 1)
	return r.Host(n%racks, r.HostsPerRack+n/racks)
}

// Nodes lists the machines that the fleet starts with: controllers, stores, relays, builders, hosts, canaries.
func (f *Fleet) Nodes() []Node {
	var nodes []Node
	for i, region := range f.Controllers {
		nodes = append(nodes, Node{Name: fmt.Sprintf("controller-%d", i), Role: Controller, Region: region})
	}
	for i, region := range f.Stores {
		nodes = append(nodes, Node{Name: fmt.Sprintf("store-%d", i), Role: Store, Region: region})
	}
	for _, r := range f.Regions {
		relays := f.RelaysPerRegion
		if relays == 0 {
			relays = max(2, 1+(r.Racks*r.HostsPerRack+hostsPerRelay-1)/hostsPerRelay)
		}
		for i := range relays {
			nodes = append(nodes, Node{Name: fmt.Sprintf("%s-relay-%d", r.Name, i), Role: Relay, Region: r.Name})
		}
	}
	for i := range *f.Builders {
		nodes = append(nodes, Node{Name: fmt.Sprintf("builder-%d", i), Role: Builder, Region: f.Stores[0]})
	}
	return slices.Concat(nodes, f.Hosts(), f.canaries)
}

// Hosts lists the hosts that the fleet starts with, but for canaries.
func (f *Fleet) Hosts() []Node {
	var hosts []Node
	for _, r := range f.Regions {
		for rack := range r.Racks {
			for i := range r.HostsPerRack {
				hosts = append(hosts, r.Host(rack, i))
			}
		}
	}
	return hosts
}

// Region returns the region of that name, or nil.
func (f *Fleet) Region(name string) *Region {
	if i := slices.IndexFunc(f.Regions, func(r Region) bool { return r.Name == name }); i >= 0 {
		return &f.Regions[i]
	}
	return nil
}

// Link returns the link between two regions.
func (f *Fleet) Link(a, b string) Link {
	link := f.WAN
	for _, o := range f.WANOverrides {
		if slices.Contains(o.Between, a) && slices.Contains(o.Between, b) {
			override(&link.Mbit, o.Mbit)
			override(&link.RTTMs, o.RTTMs)
			override(&link.LossPercent, o.LossPercent)
		}
	}
	return link
}

func override(field, with *float64) {
	if with != nil {
		*field = *with
	}
}

// Includes reports whether the node runs the service.
func (s *Service) Includes(n Node) bool {
	return n.Role == Host && slices.Contains(s.Regions, n.Region) && (n.CanaryOf == "" || n.CanaryOf == s.Name)
}

// HostsOf lists the hosts that a service starts with, but for its canaries.
func (s *Scenario) HostsOf(service string) []Node {
	svc := s.Service(service)
	return slices.DeleteFunc(s.Fleet.Hosts(), func(n Node) bool { return !svc.Includes(n) })
}

// Quorum is 99.5% of a number of hosts, rounded up.
func Quorum(hosts int) int { return hosts - hosts/200 }
