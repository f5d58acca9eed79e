package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Resolution says how much of a large scenario is simulated. Zero picks a default. journal/simulator.md has what each
// setting does to the figures.
type Resolution struct {
	// RackHosts is the most hosts that a rack keeps. Every rack and region stays, so bytes have as many hops to make.
	RackHosts int
	// Pieces is the most pieces that a build is cut into.
	Pieces int
	// DeltaPieces is the same for a service whose builds all travel as deltas. Its time goes on disks, and not on hops.
	DeltaPieces int
	// Lag is how late a message from another rack may be. It lets the racks run side by side.
	Lag time.Duration
}

const (
	// A fleet of up to this many hosts is simulated as it is.
	exactHosts = 2000
	// A rack of eight is all doors, and so has the same links to other racks as any larger one.
	defaultRackHosts   = 8
	defaultPieces      = 1536
	defaultDeltaPieces = 192
	unlimited          = 1 << 30
)

func (r Resolution) orDefault(s *scenario.Scenario) Resolution {
	if len(s.Fleet.Hosts()) <= exactHosts {
		return Resolution{cmp.Or(r.RackHosts, unlimited), cmp.Or(r.Pieces, unlimited), cmp.Or(r.DeltaPieces, r.Pieces, unlimited), r.Lag}
	}
	return Resolution{
		cmp.Or(r.RackHosts, defaultRackHosts), cmp.Or(r.Pieces, defaultPieces), cmp.Or(r.DeltaPieces, defaultDeltaPieces), r.Lag,
	}
}

func (r Resolution) piecesOf(s *scenario.Scenario, service string) int {
	whole := func(c scenario.Content) bool { return c.Kind == scenario.Fresh || c.Kind == scenario.File }
	if slices.ContainsFunc(s.Steps, func(st scenario.Step) bool {
		_, name, _ := st.Head()
		return name == service && (st.Ship != nil && whole(st.Ship.Content) || st.Commits != nil && whole(st.Commits.Content))
	}) {
		return r.Pieces
	}
	return r.DeltaPieces
}

// fold returns the scenario with smaller racks. A fault strikes the same share of the hosts as before.
func (r Resolution) fold(s *scenario.Scenario) *scenario.Scenario {
	folded := *s
	folded.Fleet.Regions, folded.Faults = slices.Clone(s.Fleet.Regions), slices.Clone(s.Faults)
	for i, region := range s.Fleet.Regions {
		folded.Fleet.Regions[i].HostsPerRack = min(region.HostsPerRack, r.RackHosts)
	}
	kept, all := len(folded.Fleet.Hosts()), len(s.Fleet.Hosts())
	share := func(count int) int { return max((count*kept+all/2)/all, min(count, 1)) }
	for i, f := range s.Faults {
		folded.Faults[i].Count = share(f.Count)
		if f.Target.Role == scenario.Host || f.Target.Role == scenario.Agent {
			folded.Faults[i].Target.Count = share(f.Target.Count)
		}
	}
	return &folded
}

func (r Resolution) notes(s *scenario.Scenario) []string {
	if kept, all := len(r.fold(s).Fleet.Hosts()), len(s.Fleet.Hosts()); kept < all {
		return []string{fmt.Sprintf("each rack is represented by %d of its hosts: %d of %d are simulated, and counts of hosts are of those",
			r.RackHosts, kept, all)}
	}
	return nil
}
