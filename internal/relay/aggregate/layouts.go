package aggregate

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// layouts has a swarm for each set of hosts that need the same bytes, so that no gateway is expected to import what it does not run.
type layouts struct {
	byProcessor bool
	// swarms are by processor, or else there is one under "".
	swarms map[string]*swarm.Layout
}

// layOut arranges some of a goal's hosts. If any regions are given, only the places of their hosts are right.
func (s *Survey) layOut(goal *api.Goal, hosts *roaring.Bitmap, regions map[string]bool) *layouts {
	l := &layouts{fleet.VariesByProcessor(goal), map[string]*swarm.Layout{}}
	alike := map[string][]*api.Node{}
	if nodes := s.nodes(hosts); l.byProcessor {
		for _, n := range nodes {
			alike[n.Processor] = append(alike[n.Processor], n)
		}
	} else {
		alike[""] = nodes
	}
	for processor, nodes := range alike {
		if regions != nil {
			nodes = swarm.SeenFrom(regions, nodes)
		}
		l.swarms[processor] = swarm.NewLayout(goal.Service, nodes, s.stores)
	}
	return l
}

// Neighbourhood returns a host's place in the one swarm that has it, or nil.
func (l *layouts) Neighbourhood(name string) *api.Neighbourhood {
	for _, layout := range l.swarms {
		if n := layout.Neighbourhood(name); n != nil {
			return n
		}
	}
	return nil
}
