package aggregate

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An agent from before 0.4.0 takes part in one service only, the one that upgrades it. For the others it gets no permit, so it keeps
// what it runs, and what it says counts for nothing. Such an agent returns if its package is still installed and its data folder is emptied,
// and it would then give programs empty folders. It is known by never saying finds_folders.

// isServed reports whether the host's agent may take part in a service.
func (h *Host) isServed(service string) bool { return h.findsFolders || service == fleet.AgentService }

// strikeUnserved leaves of a report on a service that the host may not take part in only what serves there, and gives the reason.
func (h *Host) strikeUnserved(report *api.Report) {
	for _, s := range report.Services {
		if !h.isServed(s.Service) {
			s.Facts = slices.DeleteFunc(s.Facts, func(f *api.Fact) bool { return f.Kind != api.Fact_KIND_SERVES })
			s.Flows, s.Trouble = nil, "its agent must be upgraded: "+fleet.TooOld
		}
	}
}
