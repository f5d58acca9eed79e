package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Resolution says how much of a large scenario is simulated. Zero picks a default, from the scenario alone.
// journal/simulator.md has what each setting does to the figures.
type Resolution struct {
	// Lag is how late a message to or from a rack may be, so that the racks can run side by side. It costs a little time.
	Lag time.Duration
	// Pieces is the most pieces that a build is cut into. Larger pieces cost time at every hop.
	Pieces int
	// DeltaPieces is the same for a build that differs little from the last. Its time goes on disks, and not on hops.
	DeltaPieces int
	// RackHosts is the most hosts that a rack keeps. That can flatter, so it is a default only where memory demands it.
	RackHosts int
}

// NoLag is the Lag with which every message is on time. Then only regions run side by side.
const NoLag = -1

// A transfer is one piece reaching one host.
const (
	// A scenario with no more hosts and transfers than this is simulated as it is, in some minutes.
	exactHosts, exactTransfers = 5000, 15_000_000
	// A larger one has as many pieces as these allow, which takes about a quarter of an hour on 32 cores.
	wholeTransfers, deltaTransfers = 1_150_000_000, 80_000_000

	defaultLag = 8 * time.Millisecond
	// With fewer pieces than these a run says little. More than mostDeltaPieces change nothing.
	leastPieces, leastDeltaPieces, mostDeltaPieces = 512, 64, 192
	// mostHosts take about 40 GB.
	mostHosts = 160_000
	// wholePercent is the least edit whose time goes on links.
	wholePercent = 5
	unlimited    = 1 << 30
)

func (r Resolution) orDefault(s *scenario.Scenario) Resolution {
	if hosts, racks := len(s.Fleet.Hosts()), racksOf(s); hosts > mostHosts {
		r.RackHosts = cmp.Or(r.RackHosts, max(1, mostHosts/racks))
	}
	r.RackHosts = cmp.Or(r.RackHosts, unlimited)
	s = r.fold(s)

	whole, deltas, transfers := 1, 1, 0
	for i, st := range s.Steps {
		content, builds := travels(s, i)
		if builds == 0 {
			continue
		}
		_, name, _ := st.Head()
		copies := builds * len(s.HostsOf(name))
		if transfers += copies * min(truePieces(s.Service(name).SizeBytes()), cmp.Or(r.Pieces, unlimited)); isWhole(content) {
			whole += copies
		} else {
			deltas += copies
		}
	}
	if len(s.Fleet.Hosts()) <= exactHosts && transfers <= exactTransfers {
		r.Pieces = cmp.Or(r.Pieces, unlimited)
		return Resolution{cmp.Or(r.Lag, NoLag), r.Pieces, cmp.Or(r.DeltaPieces, r.Pieces), r.RackHosts}
	}
	r.Pieces = cmp.Or(r.Pieces, max(wholeTransfers/whole, leastPieces))
	r.DeltaPieces = cmp.Or(r.DeltaPieces, min(max(deltaTransfers/deltas, leastDeltaPieces), mostDeltaPieces, r.Pieces))
	r.Lag = cmp.Or(r.Lag, defaultLag)
	return r
}

// travels says what a step brings to the hosts, and about how many builds of it.
func travels(s *scenario.Scenario, step int) (_ scenario.Content, builds int) {
	switch st := s.Steps[step]; {
	case st.Ship != nil:
		return st.Ship.Content, 1
	case st.Commits != nil:
		// Only the builds that leave as trains travel. The search for a culprit takes a few more.
		c := st.Commits
		rollout := max((s.CommitsFloor(c)-s.Service(c.Service).Build).Duration()/2, 10*time.Second)
		return c.Content, min(c.Count, int(s.MergeTimes(step + 1)[c.Count-1]/rollout)+2+2*len(c.Bad))
	}
	return scenario.Content{}, 0
}

func isWhole(c scenario.Content) bool {
	return c.Kind == scenario.Fresh || c.Kind == scenario.File || c.Percent >= wholePercent
}

func truePieces(size int64) int {
	chunk := int64(artifact.ChunkBytesFor(size))
	return int(max(1, (size+chunk-1)/chunk))
}

func racksOf(s *scenario.Scenario) (racks int) {
	for _, r := range s.Fleet.Regions {
		racks += r.Racks
	}
	return racks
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

// grain is how late the leader may be with a step. Where every bake is long, fewer steps save half of a run's time, and change its
// figures by less than 1%. Otherwise it is zero.
func grain(s *scenario.Scenario) time.Duration {
	const longBake, coarse = 30, 100 * time.Millisecond
	if slices.ContainsFunc(s.Services, func(svc scenario.Service) bool { return svc.Bake < longBake }) {
		return 0
	}
	return coarse
}

func (r Resolution) notes(s *scenario.Scenario) (notes []string) {
	if r.Lag > 0 {
		notes = append(notes, fmt.Sprintf("messages to and from a rack are up to %v late", r.Lag))
	}
	if kept, all := len(r.fold(s).Fleet.Hosts()), len(s.Fleet.Hosts()); kept < all {
		notes = append(notes, fmt.Sprintf("each rack is represented by %d of its hosts, which can flatter: "+
			"%d of %d are simulated, and counts of hosts are of those", r.RackHosts, kept, all))
	}
	return notes
}
