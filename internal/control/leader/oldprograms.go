package leader

import (
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// oldPrograms says what has become of the programs that hosts have told to stop. It returns nil if there is nothing to say.
func (s statusReader) oldPrograms(svc *state.Service) *api.OldPrograms {
	reporting := func(kind api.Fact_Kind) *api.SomeHosts {
		hosts := s.Reports.HostsWithAny(svc.Name(), kind)
		if hosts.IsEmpty() {
			return nil
		}
		return &api.SomeHosts{Count: uint32(fleet.Count(hosts)), Names: s.SomeNames(hosts)}
	}
	old := &api.OldPrograms{
		Killed: reporting(api.Fact_KIND_KILLED), Awaited: reporting(api.Fact_KIND_AWAITS_EXIT), PiledUp: reporting(api.Fact_KIND_DRAINING),
		FailedToStop: reporting(api.Fact_KIND_FAILED_TO_STOP), KeepData: fleet.KeepsData(svc.Spec.Run) || svc.HomeIsData(),
	}
	if old.Killed == nil && old.Awaited == nil && old.PiledUp == nil && old.FailedToStop == nil {
		return nil
	}
	present := func(string) *roaring.Bitmap { return s.Reports.Present() }
	for subject := range s.Reports.SubjectsAmong(present, svc.Name(), api.Fact_KIND_DRAINING) {
		if number, err := strconv.ParseUint(subject, 10, 16); err == nil {
			old.MostDraining = max(old.MostDraining, uint32(number))
		}
	}
	return old
}

// leftOfDeleted returns nil unless a program of a deleted service has outlasted its drain.
func (s statusReader) leftOfDeleted(svc *state.Service) *api.ServiceHealth {
	if awaited := s.oldPrograms(svc).GetAwaited(); awaited != nil {
		return &api.ServiceHealth{OldPrograms: &api.OldPrograms{Awaited: awaited}}
	}
	return nil
}
