package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkMoveOfAddress refuses settings to which hosts could not switch, from a release that they run, without failing clients.
func (svc *Service) checkMoveOfAddress(next *api.Run) error {
	releases := []*api.Release{svc.Running().GetRelease()}
	for stage := range svc.Stages {
		releases = append(releases, svc.StableIn(stage))
	}
	for _, r := range releases {
		if r == nil || svc.Deleted || fleet.CheckMoveOfAddress(r.Run, svc.Spec.Run) != nil {
			continue // An earlier version may have accepted the move.
		}
		if err := fleet.CheckMoveOfAddress(r.Run, next); err != nil {
			return reject(Conflict, "%v", err)
		}
	}
	return nil
}
