package scenario

import (
	"math"
	"slices"
)

// ShipFloor is the least time in which a payload can reach 99.5% of a service's hosts: its size over the narrowest cut
// between the shipper and the slowest of those hosts.
func (s *Scenario) ShipFloor(service string, sizeBytes int64) Seconds {
	svc := s.Service(service)
	var mbit []float64
	for i, r := range s.Fleet.Regions {
		if slices.Contains(svc.Regions, r.Name) {
			cut := min(s.Fleet.StoreMbit, s.flowTo(svc, i), r.RackUplinkMbit, r.HostMbit)
			mbit = append(mbit, slices.Repeat([]float64{cut}, r.Racks*r.HostsPerRack)...)
		}
	}
	slices.Sort(mbit)
	return Seconds(float64(sizeBytes) * 8 / 1e6 / mbit[len(mbit)-Quorum(len(mbit))])
}

// CommitsFloor is the least time from merge to healthy that a stream of commits can be promised: the build, the canary run,
// and two rollouts, since a commit can just miss a train.
func (s *Scenario) CommitsFloor(c *Commits) Seconds {
	svc := s.Service(c.Service)
	bakes := 2*len(svc.WavesPercent) + min(svc.Canary.Groups, 1)
	return svc.Build + Seconds(bakes)*(svc.Bake+svc.StartOf(c.Behaviour))
}

// flowTo is the greatest rate from the first store's region into another. Routers carry no transit, so a region passes
// on no more than its own stores and hosts of the service can take in and send out. Region i is two vertices: bytes
// arrive at 2i and leave from 2i+1.
func (s *Scenario) flowTo(svc *Service, target int) float64 {
	f := &s.Fleet
	source := slices.IndexFunc(f.Regions, func(r Region) bool { return r.Name == f.Stores[0] })
	if source == target {
		return math.Inf(1)
	}
	capacity := make([][]float64, 2*len(f.Regions))
	for i := range capacity {
		capacity[i] = make([]float64, len(capacity))
	}
	for i, r := range f.Regions {
		if slices.Contains(svc.Regions, r.Name) {
			capacity[2*i][2*i+1] = float64(r.Racks) * min(r.RackUplinkMbit, float64(r.HostsPerRack)*r.HostMbit)
		}
		for _, region := range f.Stores {
			if region == r.Name {
				capacity[2*i][2*i+1] += f.StoreMbit
			}
		}
		for j, other := range f.Regions {
			if i != j {
				capacity[2*i+1][2*j] = f.Link(r.Name, other.Name).Mbit
			}
		}
	}
	return maxFlow(capacity, 2*source+1, 2*target)
}

// maxFlow is Edmonds and Karp's method. It leaves the residual capacities behind.
func maxFlow(capacity [][]float64, source, sink int) (total float64) {
	for {
		from := slices.Repeat([]int{-1}, len(capacity))
		from[source] = source
		for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
			for v, c := range capacity[queue[0]] {
				if c > 1e-9 && from[v] < 0 {
					from[v] = queue[0]
					queue = append(queue, v)
				}
			}
		}
		if from[sink] < 0 {
			return total
		}
		flow := math.Inf(1)
		for v := sink; v != source; v = from[v] {
			flow = min(flow, capacity[from[v]][v])
		}
		for v := sink; v != source; v = from[v] {
			capacity[from[v]][v] -= flow
			capacity[v][from[v]] += flow
		}
		total += flow
	}
}
