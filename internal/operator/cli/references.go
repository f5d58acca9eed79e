package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkReferences refuses a file that names other services which would not be there for it once all of it has been applied.
func (a *app) checkReferences(ctx context.Context, services []*api.Service) error {
	if err := a.checkEarlierExist(ctx, services); err != nil {
		return err
	}
	return a.checkReads(ctx, services)
}

// checkReads holds each run.reads against the file's data services, and the fleet's others.
func (a *app) checkReads(ctx context.Context, services []*api.Service) error {
	if !slices.ContainsFunc(services, func(s *api.Service) bool { return len(s.Run.GetReads()) > 0 }) {
		return nil
	}
	list, err := a.client.ListServices(ctx, &api.ListServicesRequest{})
	if err != nil {
		return err
	}
	all, inFile := slices.Clone(services), map[string]bool{}
	for _, s := range services {
		inFile[s.Name] = true
	}
	for _, applied := range list.Services {
		if !inFile[applied.Service.Name] {
			all = append(all, applied.Service)
		}
	}
	seesAll := fleet.RoleFor(a.id.Node(), "") >= api.Role_ROLE_VIEW
	for _, s := range services {
		for _, name := range fleet.ReadNames(s.Run) {
			if err := fleet.CheckSourceOfRead(s.Name, name, s.Run.Reads[name], all); err != nil && (seesAll || !errors.Is(err, fleet.ErrDataNotApplied)) {
				return fmt.Errorf("%s: %w", s.Name, err)
			}
		}
	}
	return nil
}
