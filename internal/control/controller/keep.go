package controller

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Keep believes the goal in the request only by the fleet's signature, since it has come from a host or a relay.
func (c control) Keep(ctx context.Context, req *api.KeepRequest) (*api.GetServiceResponse, error) {
	cmd := &api.Command{By: caller(ctx).GetName(), Key: req.Key, Service: req.Service, Kind: &api.Command_Keep{Keep: req}}
	if req.LastGoal != nil {
		cmd.LastGoal = &api.Goal{}
		if err := c.Identity.Open(req.LastGoal, cmd.LastGoal); err != nil {
			return nil, wire.Refusal(connect.CodeInvalidArgument, err)
		}
		if cmd.LastGoal.Service != req.Service {
			return nil, wire.Refusal(connect.CodeInvalidArgument, fmt.Errorf("the goal is of %s, and not of %.128s", cmd.LastGoal.Service, req.Service))
		}
		for _, a := range cmd.LastGoal.Assignments {
			if _, err := fleet.DecodeHosts(a.Hosts); err != nil {
				return nil, wire.Refusal(connect.CodeInvalidArgument, err)
			}
		}
		req.LastGoal = nil // A repeat of the order may bring a newer one.
	}
	if err := termOf(ctx).checkLastGoal(ctx, cmd); err != nil {
		return nil, refusal(err)
	}
	return orderThenRead(ctx, cmd, func(t *term, _ state.Result) (*api.GetServiceResponse, uint64, error) {
		svc, err := t.state.Service(req.Service)
		if err != nil {
			return &api.GetServiceResponse{Goal: &api.GoalView{Service: req.Service, Deleted: true}}, 0, nil
		}
		return describeService(ctx, t, svc), restsOn(t, svc), nil
	})
}

// checkLastGoal first gives the stores time to connect to a new leader, since they may have the chosen build, or bars that the goal lacks.
func (t *term) checkLastGoal(ctx context.Context, keep *api.Command) (refused error) {
	err := t.awaitDurable(ctx, func() bool {
		refused = t.leader.CheckLastGoal(keep)
		return !t.leader.IsNew() || t.leader.AnyStoreConnected()
	})
	return cmp.Or(err, refused)
}

func (t *term) mayHaveLost(service string) bool {
	t.machine.Lock()
	defer t.machine.Unlock()
	return t.leader.MayHaveLost(service)
}

// errLostService stands in for "not found", on which a balancer would drop the hosts of a service that still serves.
func errLostService(service string) error {
	return wire.Refusal(connect.CodeFailedPrecondition, fmt.Errorf("%s is not on record, but a restore may have lost it: "+
		"if so, apply its file, and run `fleetwave keep %[1]s`", service))
}

// keepLabels comes before a host's certificate is renewed. If a restore has lost a change of its labels, it makes that change again, so
// that the host stays in its services.
func (t *term) keepLabels(host *api.Node) error {
	t.machine.Lock()
	change := t.state.LostLabels(host)
	t.machine.Unlock()
	if change == nil {
		return nil
	}
	if out := t.submit(&api.Command{By: t.Identity.Node().Name, Kind: &api.Command_ChangeNode{ChangeNode: change}}); out.Err != nil {
		return connect.NewError(connect.CodeUnavailable, out.Err)
	}
	return nil
}
