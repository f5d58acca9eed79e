package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// Family returns the data services that one for_each has declared, in the order of their values.
func (s *State) Family(name string) (members []*Service) {
	members = s.family(name)
	slices.SortFunc(members, func(a, b *Service) int {
		return cmp.Or(len(a.Name())-len(b.Name()), strings.Compare(a.Name(), b.Name()))
	})
	return members
}

// LastShipments returns the last shipment of each member of a family that has had one.
func (s nodeEffects) LastShipments(family string) (shipments []*api.Shipment) {
	for _, member := range s.family(family) {
		if last := cmp.Or(member.LastShipped().GetRelease().GetShipment(), member.Stable().GetShipment()); last != nil {
			shipments = append(shipments, last)
		}
	}
	return shipments
}

// DescribeFamily answers a request about a family that has these members.
func (s *State) DescribeFamily(members []*Service, req *api.GetFamilyRequest) (*api.GetFamilyResponse, error) {
	if len(members) == 0 {
		return nil, rejection.NotFoundf("no data service has been declared as %s with for_each: `fleetwave status` lists the services", req.Name)
	}
	described := &api.GetFamilyResponse{}
	for _, member := range members {
		described.Members = append(described.Members, &api.GetFamilyResponse_Member{Service: member.Name(), Family: member.Spec.Family})
	}
	if !req.ForRollback {
		return described, nil
	}
	target, shipment, err := s.shipmentToUndo(members, req)
	if err != nil {
		return nil, err
	}
	described.Rollout = target.Id
	for i, member := range members {
		r, whyNot := member.ToUndo(shipment)
		described.Members[i].RolloutToUndo, described.Members[i].LeftAloneBecause = r.GetId(), whyNot
	}
	return described, nil
}

// shipmentToUndo returns the shipment that a request means, with one of its rollouts. The last shipment stays the last once it has been
// undone, so a repeat goes no further back.
func (s *State) shipmentToUndo(members []*Service, req *api.GetFamilyRequest) (target *api.Rollout, shipment string, err error) {
	var owner *Service
	for _, member := range members {
		if err := s.keeper(member).CheckNoLoss(&api.Command{Service: member.Name(), Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}}); err != nil {
			return nil, "", err // Its record may lack the last shipment.
		}
		if r := member.LastShipped(); r != nil && (target == nil || isShippedLater(r, target)) {
			owner, target = member, r
		}
	}
	if req.Rollout != "" {
		if owner, target, err = s.FindRollout(req.Rollout); err != nil || !slices.Contains(members, owner) {
			return nil, "", rejection.NotFoundf("%s has no rollout %s in any of its services: see `fleetwave history`", req.Name, req.Rollout)
		}
	}
	if target == nil {
		return nil, "", rejection.Conflictf("%s has had no rollout yet: start one with `fleetwave ship %[1]s PATH --each`", req.Name)
	}
	if shipment = owner.ShipmentOf(target); shipment == "" {
		return nil, "", rejection.Conflictf("it is not on record what was shipped together with rollout %s: "+
			"roll back each service that has the bad data, as in `fleetwave rollback %s`", target.Id, owner.Name())
	}
	return target, shipment, nil
}

func isShippedLater(a, b *api.Rollout) bool {
	return cmp.Or(cmp.Compare(a.Release.Shipment.GetNumber(), b.Release.Shipment.GetNumber()), cmp.Compare(a.Accepted.GetFleetMs(), b.Accepted.GetFleetMs())) > 0
}
