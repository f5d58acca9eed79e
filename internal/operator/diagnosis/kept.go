package diagnosis

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// blockedRollback names the hosts that keep a healthy program although it was rolled back.
func blockedRollback(s *api.ServiceStatus) []Problem {
	kept := s.Health.GetKept()
	if kept == nil {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Grave: true,
		Title: fmt.Sprintf("The previous build of %s does not start beside the one that was rolled back, on %s",
			s.Service, list(kept.Hosts.GetNames(), kept.Hosts.GetCount())),
		Detail: sentences("The healthy program goes on serving until the previous build starts beside it, or an order stops it",
			"Unless the file says otherwise, one host stops it at half of the rollback's deadline, and the others follow if that helps", kept.Error),
		Next: fmt.Sprintf("if the program holds something that the previous build needs, `fleetwave rollback %s --rollout %s --stop-first`; "+
			"if that build no longer works, as after a migration, ship a fix", s.Service, kept.Rollout),
	}}
}
