package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (s nodeEffects) StoppedMostlyBy(hosts *roaring.Bitmap) (names []string) {
	for _, svc := range s.Services() {
		if svc.IsMostlyDrainedWith(hosts) || svc.Name() != fleet.AgentService && svc.BreaksFloor(hosts) {
			names = append(names, svc.Name())
		}
	}
	return names
}

// CheckNoLossOn is needed because such hosts get no goal, and `keep` would then undo the order.
func (s nodeEffects) CheckNoLossOn(hosts *roaring.Bitmap) error {
	for _, svc := range s.Services() {
		if svc.Loss != nil && !svc.Deleted && svc.Name() != fleet.AgentService && svc.Members().Intersects(hosts) {
			return rejection.Conflictf("the controllers may have lost decisions about %s: first say what its hosts are to run, with `fleetwave keep %[1]s`", svc.Name())
		}
	}
	return nil
}

// changeServiceAndDrains is changeService, and then has the orders to drain follow whatever a keep has found. A dry run may not do that,
// since it shares the nodes.
func (s *State) changeServiceAndDrains(cmd *api.Command) Result {
	svc := s.services[cmd.Service]
	if svc == nil || cmd.GetKeep() == nil {
		return s.changeService(cmd)
	}
	before := fleet.Hosts(svc.DrainedHosts)
	result := s.changeService(cmd)
	if after := fleet.Hosts(svc.DrainedHosts); result.Err == nil && !svc.Deleted {
		back := roaring.AndNot(before, after)
		if !back.IsEmpty() {
			back.AndNot(nodeEffects{s}.KeptDrained())
		}
		s.editMembers().AdoptDrains(after, back)
	}
	return result
}

func (s nodeEffects) KeptDrained() *roaring.Bitmap {
	hosts := roaring.New()
	for _, svc := range s.servicesInOrder() {
		if svc.Loss == nil && svc.DrainedHosts != nil {
			hosts.Or(fleet.Hosts(svc.DrainedHosts))
		}
	}
	return hosts
}
