package state

import (
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// earlierBranches returns the branches of the services that one comes after, whose rollbacks it must be able to follow. A dry run has none.
func (s *State) earlierBranches(svc *Service) (earlier []*branch.Branch) {
	fleet.Reachable(svc.Spec.After, func(name string) []string {
		other := s.services[name]
		if other == nil {
			return nil
		}
		earlier = append(earlier, other.Branch)
		return other.Spec.After
	})
	return earlier
}
