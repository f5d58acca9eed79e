package state

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file holds every order to the target that it names. lookup.go finds one for an operator. See journal/orders-name-their-targets.md.

// CheckNamesTarget refuses an order that lacks its target, unless its key has an answer. It is called before the order reaches the log, so
// that the key stays free for the complete order.
func (s *State) CheckNamesTarget(cmd *api.Command) error {
	field := fleet.MissingTarget(orders.TargetedOrder(cmd))
	if field == "" {
		return nil
	}
	if _, answered := s.Answered(cmd); answered {
		return nil
	}
	return rejection.Invalidf("this order must name its target in the field %s, so that a repeat cannot hit another: "+
		"look it up with the call FindTarget, or use a current `fleetwave`, which does that", field)
}

// FindTarget returns what an order would act on at a fleet time. It changes nothing.
func (s *State) FindTarget(cmd *api.Command, now time.Duration) (*api.FindTargetResponse, error) {
	order := orders.TargetedOrder(cmd)
	found := &api.FindTargetResponse{Target: fleet.TargetOf(order), Named: fleet.MissingTarget(order) == ""}
	if first, repeats := s.Receipt(cmd); first != nil {
		if found.KeyUsed = true; repeats {
			proto.Merge(found.Target, orders.TargetOfReceipt(first, cmd))
		}
		return found, nil
	}
	svc, err := s.Service(cmd.Service)
	if err == nil {
		err = s.keeper(svc).CheckNoLoss(cmd)
	}
	if err != nil {
		return nil, err
	}
	found.Description, err = svc.CompleteTarget(cmd, now, found.Target)
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Aim gives a command its present target, as the command line does before it sends an order. Other kinds of command stay as they are.
func (s *State) Aim(cmd *api.Command, now time.Duration) error {
	order := orders.TargetedOrder(cmd)
	if fleet.MissingTarget(order) == "" {
		return nil
	}
	found, err := s.FindTarget(cmd, now)
	fleet.FillTarget(order, found.GetTarget())
	return err
}
