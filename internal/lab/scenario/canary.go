package scenario

import (
	"fmt"
	"slices"
)

// PoolLabel is the label that tells a service's canaries from other hosts. Hosts have it only in a fleet with canaries.
const PoolLabel = "pool"

// SharedPool is the pool of the hosts that are no service's canaries.
const SharedPool = "shared"

// CanaryPool is the pool of the service's canaries.
func (s *Service) CanaryPool() string { return "canary-" + s.Name }

// HasCanaries reports whether any service has canaries.
func (f *Fleet) HasCanaries() bool { return len(f.canaries) > 0 }

// Labels returns those that a node is enrolled with.
func (f *Fleet) Labels(n Node) map[string]string {
	switch {
	case n.Role != Host || !f.HasCanaries():
		return nil
	case n.CanaryOf != "":
		return map[string]string{PoolLabel: (&Service{Name: n.CanaryOf}).CanaryPool()}
	}
	return map[string]string{PoolLabel: SharedPool}
}

// dealCanaries deals a service's canaries over its regions, and each region's over its racks.
func (f *Fleet) dealCanaries(s *Service) {
	regions := slices.DeleteFunc(slices.Clone(f.Regions), func(r Region) bool {
		return r.Racks == 0 || !slices.Contains(s.Regions, r.Name)
	})
	for i := 0; i < s.Canary.Groups*s.Canary.HostsPerGroup && len(regions) > 0; i++ {
		r, nth := regions[i%len(regions)], i/len(regions)
		n := Node{Role: Host, Region: r.Name, Rack: nth % r.Racks, CanaryOf: s.Name}
		n.Name = fmt.Sprintf("%s-%s-c%d", n.RackName(), s.Name, nth/r.Racks)
		f.canaries = append(f.canaries, n)
	}
}

// CanariesOf lists a service's canaries.
func (s *Scenario) CanariesOf(service string) []Node {
	return slices.DeleteFunc(slices.Clone(s.Fleet.canaries), func(n Node) bool { return n.CanaryOf != service })
}
