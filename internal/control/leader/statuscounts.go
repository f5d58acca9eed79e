package leader

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// This file spares a large fleet's statuses work whose result is known.

// presenceVersionFor is zero while all of a service's hosts report, and no rollout counts others. Other hosts then mean nothing to its status.
func (s statusReader) presenceVersionFor(svc *state.Service) uint64 {
	if members := svc.Members(); svc.Running() == nil && members.AndCardinality(s.Reports.Present()) == members.GetCardinality() {
		return 0
	}
	return 1 + s.Reports.VersionOfPresence()
}

// within counts the hosts of each set that are in one part of the fleet. The counts of a larger part may be given, since what is true of all
// hosts there, or of none, needs no counting.
func (sets hostSets) within(part *roaring.Bitmap, larger *api.Counts) *api.Counts {
	hosts := uint32(part.AndCardinality(sets.hosts))
	n := func(subset *roaring.Bitmap, inLarger uint32) uint32 {
		switch {
		case larger != nil && inLarger == 0:
			return 0
		case larger != nil && inLarger == larger.Hosts:
			return hosts
		}
		return uint32(part.AndCardinality(subset))
	}
	return &api.Counts{
		Hosts: hosts, Assigned: uint32(part.AndCardinality(sets.assigned)),
		Present: n(sets.present, larger.GetPresent()), Holding: n(sets.holding, larger.GetHolding()),
		Serving: n(sets.serving, larger.GetServing()), Healthy: n(sets.healthy, larger.GetHealthy()), Faltered: n(sets.failed, larger.GetFaltered()),
	}
}
