package diagnosis

import "github.com/fleetwave/fleetwave/api"

func failedAudit(s *api.ServiceStatus) []Problem {
	if s.AuditFailure == "" {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Title: "Incremental builds of " + s.Service + " are off, and clean ones replace them",
		Detail: sentences("The reason: "+s.AuditFailure, "Either the build reads a file that its tool does not track, or no two builds have the same bytes"),
		Next:   "mend the build, or list that file in source.clean_on; any change to source turns them on again",
	}}
}
