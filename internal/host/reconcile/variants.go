package reconcile

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A Machine follows fleet.GoalFor, so the builds of its releases are this host's variants. This file has what must go by the bundles.

// NamesOf returns the ids under which the host reports on one of its builds.
func (rs *releases) NamesOf(build string) []string {
	return fleet.NamesOf(rs.goal, build, rs.Processor)
}

// isWithdrawn does not go by the variant, which a withdrawn bundle may share with a good one.
func (rs *releases) isWithdrawn(r *api.Release) bool {
	return slices.Contains(rs.goal.Withdrawn, fleet.NamedBuild(r))
}

// isForeign reports whether a build has no program for this host's processor. The host neither fetches nor starts it.
func (rs *releases) isForeign(build string) bool {
	return fleet.BuildFor(rs.goal.GetBundles(), build, rs.Processor) == ""
}

// refuseForeignBuilds has Holding say why such a build will not arrive.
func (rs *releases) refuseForeignBuilds() {
	onDisk := rs.Holding
	rs.Holding = func(build string) Holding {
		if rs.isForeign(build) {
			return Holding{Trouble: fmt.Errorf("it has no program for this host's processor, %s", rs.Processor)}
		}
		return onDisk(build)
	}
}
