package reconcile

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// adoptRestarted takes the programs of a restart that is over here for programs of the release that was restarted, so that its end
// replaces none of them. The supervisor goes on calling them what it did, so this must follow each of its states, and each new assignment.
func (s *situation) adoptRestarted() {
	isOver := func(p *api.Program) bool { return p.Release.GetRestartOf() != "" && !runs(p, s.assigned.Release) }
	if !slices.ContainsFunc(s.supervisor.GetPrograms(), isOver) {
		return
	}
	s.supervisor = proto.CloneOf(s.supervisor)
	for _, p := range s.supervisor.Programs {
		if !isOver(p) {
			continue
		}
		copied := p.Release
		if p.Release = fleet.Restarted(copied); p.Phase == api.Program_PHASE_SERVING {
			s.supervisor.Traffic = renameTraffic(s.supervisor.Traffic, copied, p.Release)
		}
	}
}

// renameTraffic puts the requests of one release in the place of another's.
func renameTraffic(all []*api.ReleaseTraffic, from, to *api.Release) []*api.ReleaseTraffic {
	all = slices.DeleteFunc(all, func(t *api.ReleaseTraffic) bool { return t.Release == to.Id && t.Rollout == to.Rollout })
	for _, t := range all {
		if t.Release == from.Id {
			t.Release, t.Rollout = to.Id, to.Rollout
		}
	}
	return all
}
