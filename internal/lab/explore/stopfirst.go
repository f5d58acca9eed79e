package explore

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// FirstStopFirstSeed is the first of the seeds in which the service is run stop-first, most of the time.
const FirstStopFirstSeed = 1_000_000_000

// keepChangingReplace has an operator turn stop-first on and off, so that releases of both kinds meet.
func (w *run) keepChangingReplace(service *api.Service) {
	w.after(w.between(0, 30*time.Second), func() {
		if w.storming {
			changed := proto.CloneOf(service)
			if w.chance(0.7) {
				changed.Run.Replace = api.Run_REPLACE_STOP_FIRST
			}
			w.people.order(&api.Command{Kind: &api.Command_ApplyService{ApplyService: changed}})
		}
		w.keepChangingReplace(service)
	})
}

func mustRunApart(a, b *api.Release) bool {
	return slices.Contains([]api.Run_Replace{a.Run.Replace, b.Run.Replace}, api.Run_REPLACE_STOP_FIRST)
}

// checkAlone requires that a stop-first program never runs beside another.
func (c *checker) checkAlone(s *world.Supervisor, started *world.Program) {
	for _, p := range s.Programs {
		if p != started && p.Phase != api.Program_PHASE_ENDED && mustRunApart(p.Release, started.Release) {
			c.w.violate("P3", "%s started build %s beside build %s, and one of them is stop-first",
				s.Host.Name, fleet.Short(started.Release.Build), fleet.Short(p.Release.Build))
		}
	}
}

// checkMakingWay looks at a stop for the sake of a successor, as it happens. The committed goal must assign one that
// the host holds and that cannot run beside the old program, unless the host is cut off with nothing healthy.
func (c *checker) checkMakingWay(h *host, old *api.Program, cutOff bool) {
	c.w.counts.StopsFirst++
	succeeds := func(r *api.Release) bool {
		return r != nil && h.disk.find(r.Build) != nil && mustRunApart(old.Release, r) && (r.Id != old.Release.Id || !old.Healthy)
	}
	if !cutOff && !slices.ContainsFunc(allowed(c.w.service().Goal, h), succeeds) {
		c.w.violate("P3", "%s stopped the program that was serving, with no successor that needed that", h.Name)
	}
}
