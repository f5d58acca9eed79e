package fault

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// addSupport adds what a fault needs to a node's FaultSupport.
func addSupport(g testbed.FaultSupport, f scenario.Fault) testbed.FaultSupport {
	switch f.Do {
	case scenario.PowerLoss, scenario.SlowDisk, scenario.DiskFull:
		g.Disk = true
	case scenario.OldDisk:
		g.SnapshotAge = max(g.SnapshotAge, f.Age.Duration())
	case scenario.ClockSkew:
		g.Clock = true
	case scenario.Lie:
		g.Tamper = true
	}
	return g
}

// Predrawn returns the nodes for one firing of a scenario's fault, if they are chosen before the run. They are when the
// fault needs FaultSupport and its target depends only on the seed, so that the other nodes can run without that cost.
func Predrawn(s *scenario.Scenario, index, firing int) (nodes []scenario.Node, ok bool) {
	f := s.Faults[index]
	t := f.Target
	if addSupport(testbed.FaultSupport{}, f) == (testbed.FaultSupport{}) || t.Leader != nil || t.Busiest || t.Count == 0 && t.Percent == 0 {
		return nil, false
	}
	return t.Draw(s.Fleet.Nodes(), scenario.Situation{}, s.Rand("fault", index, firing)), true
}

// SupportFor says what each node needs for the faults of a scenario.
func SupportFor(s *scenario.Scenario) func(scenario.Node) testbed.FaultSupport {
	mayHit := make([]func(scenario.Node) bool, len(s.Faults))
	for i, f := range s.Faults {
		mayHit[i] = f.Target.Matches
		var all []scenario.Node
		for firing := range f.When.Times {
			if nodes, ok := Predrawn(s, i, firing); ok {
				all = append(all, nodes...)
				mayHit[i] = func(n scenario.Node) bool { return slices.Contains(all, n) }
			}
		}
	}
	return func(n scenario.Node) (g testbed.FaultSupport) {
		// Only a disk of its own shows what the memory saves a host.
		g.Disk = n.Role == scenario.Host && s.Fleet.HostMemoryMB > 0
		for i, f := range s.Faults {
			if mayHit[i](n) {
				g = addSupport(g, f)
			}
		}
		return g
	}
}

// Damages reports whether a fault can leave wrong bytes on a disk.
func Damages(f scenario.Fault) bool {
	return slices.Contains([]string{
		scenario.PowerLoss, scenario.OldDisk, scenario.DiskFull, scenario.Corrupt, scenario.Lie,
	}, f.Do)
}
