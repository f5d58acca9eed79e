package restore

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// adoptDrainsAndDeferral keeps hosts drained as the last goal has them. Package state then makes the orders agree. The hosts that wait
// for a turn, in that goal or on record, go on waiting.
func (k Keeper) adoptDrainsAndDeferral(last *api.Goal) {
	if last == nil {
		return
	}
	k.DrainedHosts = nil
	for _, a := range last.Assignments {
		if a.Group == fleet.DrainedGroup {
			k.DrainedHosts = a.Hosts
		}
	}
	var covered []*api.Release
	for _, id := range last.Deferral.GetReleases() {
		if !slices.Contains(k.ReleasesDeferralsCover(), id) {
			covered = append(covered, &api.Release{Id: id})
		}
	}
	k.Defer(fleet.Hosts(last.Deferral.GetHosts()), covered...)
}
