package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Stores keep the builds that the state lists, so it is the state that must give some up when they run short of room.
// It never gives up a build that a goal, a rollback, a trial, an upload or the next train needs.

// keptWhenShort replaces both keptQueuedBuilds and keptSpareBuilds while room is short.
const keptWhenShort = 3

// DispensableBuilds returns the builds that the service can do without. Those that no builder can make again, because an operator or a team's own CI
// has uploaded them, are among them only as a last resort.
func (s *State) DispensableBuilds(svc *Service, lastResort bool) (builds []string) {
	if len(svc.Builds) <= keptWhenShort {
		return nil
	}
	needed := s.neededBuilds(svc, keptWhenShort, keptWhenShort)
	for _, b := range svc.Builds {
		if !needed[b.Id] && (s.madeByBuilder(b) || lastResort) {
			builds = append(builds, b.Id)
		}
	}
	return builds
}

func (s *State) madeByBuilder(b *api.Build) bool {
	return s.Node(b.RegisteredBy).GetRole() == api.Role_ROLE_BUILDER
}

// giveUpBuilds forgets the dispensable builds. A commit whose build is needed later is then built again.
func (s *State) giveUpBuilds(svc *Service, by string, lastResort bool) {
	dispensable := s.DispensableBuilds(svc, lastResort)
	svc.Builds = slices.DeleteFunc(svc.Builds, func(b *api.Build) bool {
		givenUp := slices.Contains(dispensable, b.Id)
		if givenUp && !s.madeByBuilder(b) {
			s.record(by, "gave up build %s of %s, since the stores are full", fleet.Short(b.Id), svc.Name())
		}
		return givenUp
	})
}
