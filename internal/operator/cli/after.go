package cli

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkOrder says why the controllers would refuse the order between a file's services and the fleet's. It passes a service that comes
// after one which the operator may not see.
func (a *app) checkOrder(ctx context.Context, services []*api.Service) error {
	list, err := a.client.ListServices(ctx, &api.ListServicesRequest{})
	if err != nil {
		return err
	}
	all := map[string]*api.Service{}
	for _, present := range list.Services {
		all[present.Service.GetName()] = present.Service
	}
	for _, next := range services {
		all[next.Name] = next
	}
	for _, next := range services {
		if err := fleet.CheckOrder(next, all); err != nil && !a.followsHiddenService(ctx, next) {
			return err
		}
	}
	return nil
}

func (a *app) followsHiddenService(ctx context.Context, service *api.Service) bool {
	for _, name := range service.After {
		if _, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: name}); connect.CodeOf(err) == connect.CodePermissionDenied {
			return true
		}
	}
	return false
}

// printLaterServices says which services a rollback takes with it.
func (a *app) printLaterServices(now *api.GetServiceResponse) {
	if later := now.GetFollowingRollback(); len(later) > 0 {
		a.printf("Whatever the services after it (%s) have built on that goes back first, and ships again once %s has its fix or its revert.",
			strings.Join(later, ", "), now.Service.GetName())
	}
}
