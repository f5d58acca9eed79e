package branch

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Stores keep the builds that the state lists, so it is the state that must give some up when they run short of room.
// It never gives up a build that a goal, a rollback, a trial, an upload or the next train needs, nor a published one
// that has yet to have its run under run.once.

// keptWhenShort replaces both History.QueuedBuilds and keptSpareBuilds while room is short.
const keptWhenShort = 3

// DispensableBuilds returns the builds that the service can do without. Those that no builder can make again, because an operator or a team's own CI
// has uploaded them, are among them only as a last resort.
func (br *Branch) DispensableBuilds(lastResort bool) (builds []string) {
	if len(br.Builds) <= keptWhenShort {
		return nil
	}
	needed := br.neededBuilds(keptWhenShort, keptWhenShort, br.mustRunAsPublished)
	for _, b := range br.Builds {
		if !needed[b.Id] && (br.madeByBuilder(b) || lastResort) {
			builds = append(builds, b.Id)
		}
	}
	return builds
}

func (br *Branch) madeByBuilder(b *api.Build) bool {
	return br.registry.Node(b.RegisteredBy).GetRole() == api.Role_ROLE_BUILDER
}

// giveUpBuilds forgets the dispensable builds. A commit whose build is needed later is then built again.
func (br Editor) giveUpBuilds(by string, lastResort bool) {
	dispensable := br.DispensableBuilds(lastResort)
	br.Builds = slices.DeleteFunc(br.Builds, func(b *api.Build) bool {
		givenUp := slices.Contains(dispensable, b.Id)
		if givenUp && !br.madeByBuilder(b) {
			br.registry.Record(by, "gave up build %s of %s, since the stores are full", fleet.Short(b.Id), br.Name())
		}
		return givenUp
	})
}
