package testbed

import (
	"context"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// longestFallback is how long a host may stay on its fallback after it has first given up on the stable release. It waits for a minute,
// and then watches that release for up to ten before it gives it the traffic.
const longestFallback = 11 * time.Minute

// onlyFallbacksRemain reports whether the service is at rest, but for hosts that serve their fallback because their goal has failed there.
func (s *Service) onlyFallbacksRemain(ctx context.Context) bool {
	service, err := s.bed.API.GetService(ctx, &api.GetServiceRequest{Service: s.Name})
	if err != nil || service.ActiveRollout != "" {
		return false
	}
	troubled, err := s.bed.API.ListHosts(ctx, &api.ListHostsRequest{Service: s.Name, OnlyTroubled: true})
	return err == nil && haveAllFallenBack(troubled.Hosts, s.Name)
}

func haveAllFallenBack(hosts []*api.HostStatus, service string) bool {
	hasFallenBack := func(s *api.HostService) bool {
		return s.Service == service && s.Failures > 0 && s.ServingBuild != "" && s.ServingBuild != s.GoalBuild
	}
	return len(hosts) > 0 && !slices.ContainsFunc(hosts, func(h *api.HostStatus) bool {
		return !h.Present || !slices.ContainsFunc(h.Services, hasFallenBack)
	})
}
