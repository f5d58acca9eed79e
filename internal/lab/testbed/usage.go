package testbed

import (
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Usage returns the CPU time of all Fleetwave's processes so far, shippers included, and the highest peak memory of any
// agent.
func (b *Bed) Usage() machine.Usage {
	cpu, peak := b.usage()
	return machine.Usage{CPU: cpu.Total(), PeakRSSBytes: peak}
}

// CPUTimes returns the CPU time of each node so far, and that of the shippers.
func (b *Bed) CPUTimes() result.CPUTimes {
	cpu, _ := b.usage()
	return cpu
}

func (b *Bed) usage() (cpu result.CPUTimes, agentPeakBytes int64) {
	cpu = result.CPUTimes{}
	Each(b.Nodes(), func(n *Node) error {
		u := n.Usage()
		b.mu.Lock()
		defer b.mu.Unlock()
		cpu[n.Name] = u.CPU
		if n.Role == scenario.Host {
			agentPeakBytes = max(agentPeakBytes, u.PeakRSSBytes)
		}
		return nil
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	cpu[result.Shippers] = b.shipCPU
	for pid := range b.shippers {
		cpu[result.Shippers] += machine.CPU(pid)
	}
	return cpu, agentPeakBytes
}
