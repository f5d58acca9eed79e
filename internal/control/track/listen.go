package track

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkMoveOfAddress refuses settings to which hosts could not switch, from a release that they run, without failing clients.
func (tr *Track) checkMoveOfAddress(next *api.Run) error {
	releases := append(tr.PinnedReleases(), tr.Running().GetRelease())
	for stage := range tr.Stages {
		releases = append(releases, tr.StableIn(stage))
	}
	for _, r := range releases {
		if r == nil || tr.Deleted || fleet.CheckMoveOfAddress(r.Run, tr.Spec.Run) != nil {
			continue // An earlier version may have accepted the move.
		}
		if err := fleet.CheckMoveOfAddress(r.Run, next); err != nil {
			return rejection.Conflictf("%v", err)
		}
	}
	return nil
}
