package aggregate

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An agent that is too old takes part in one service only, the one that upgrades it. For the others it gets no permit, so it keeps
// what it runs, and what it says counts for nothing.

func isFromOldAgent(report *api.Report) bool {
	return slices.ContainsFunc(report.Facts, func(f *api.Fact) bool {
		return f.Kind == api.Fact_KIND_AGENT_VERSION && fleet.IsTooOld(f.Subject)
	})
}

// isServed reports whether the host's agent may take part in a service.
func (h *Host) isServed(service string) bool { return !h.tooOld || service == fleet.AgentService }

// strikeUnserved leaves of a report on a service that the host may not take part in only what serves there, and gives the reason.
func (h *Host) strikeUnserved(report *api.Report) {
	for _, s := range report.Services {
		if !h.isServed(s.Service) {
			s.Facts = slices.DeleteFunc(s.Facts, func(f *api.Fact) bool { return f.Kind != api.Fact_KIND_SERVES })
			s.Flows, s.Trouble = nil, "its agent must be upgraded: "+fleet.TooOld
		}
	}
}

// A rolled-out agent is kept in its host's data folder. If that is emptied, the installed agent runs again, and one of version 0.3.0 would give
// programs empty folders. It has then forgotten what it has started, and so starts nothing without a permit.

// upgradesFirst reports whether a host gets no permit for a service until it runs the agent that it is assigned. The report is nil on a spare connection.
func (r *Relay) upgradesFirst(h *Host, report *api.Report, service string) bool {
	agents := r.serviceNamed[fleet.AgentService]
	if h.findsFolders || agents == nil || service == fleet.AgentService {
		return false
	}
	agent := fleet.Assign(agents.goal, h.node).Release
	if agent == nil {
		return false
	}
	for _, s := range report.GetServices() {
		if s.Service == fleet.AgentService && strings.HasPrefix(s.Trouble, "cannot fetch build") { // as version 0.3.0 words it
			return false
		}
		for _, f := range s.Facts {
			hasRunHere := s.Service == service && (f.Kind == api.Fact_KIND_STARTED || f.Kind == api.Fact_KIND_SERVES || f.Kind == api.Fact_KIND_HEALTHY)
			cannotUpgrade := s.Service == fleet.AgentService && f.Kind == api.Fact_KIND_FAILURES && f.Subject == agent.Rollout
			if hasRunHere || cannotUpgrade {
				return false
			}
		}
	}
	if running := agents.sum.facts[fact{kind: api.Fact_KIND_SERVES, subject: agent.Id}]; running != nil {
		for numbers := running.Iterator(); numbers.HasNext(); {
			if other := r.hosts[numbers.Next()]; other != nil && !other.findsFolders {
				return false // That agent would do no better.
			}
		}
	}
	return true
}

func (r *Relay) explainUpgradeFirst(h *Host, report *api.Report) {
	for _, s := range report.Services {
		if strings.HasPrefix(s.Trouble, "waiting for a permit") && r.upgradesFirst(h, report, s.Service) {
			s.Trouble = "its agent must upgrade itself first, or it might miss the program's files: see `fleetwave status " + fleet.AgentService + "`"
		}
	}
}
