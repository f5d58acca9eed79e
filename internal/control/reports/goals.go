package reports

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says which goals the relays have. After a restore, those may be newer than any that the log has made.

// WithNewerGoal returns the name of a relay that has a goal of a service with a higher epoch than this one, or is empty.
func (r *Relays) WithNewerGoal(service string, epoch uint64) (relay string) {
	for _, report := range r.relays {
		if report.goalEpochs[service] > epoch {
			return report.name
		}
	}
	return ""
}

// An unrecordedGoal is a relay's goal of a service that the log lacks, or has as deleted.
type unrecordedGoal struct {
	epoch   uint64
	deleted bool
}

func (r *relayReport) noteUnrecorded(a *api.Aggregate) {
	if r.unrecorded == nil {
		r.unrecorded = map[string]unrecordedGoal{}
	}
	if len(r.unrecorded) < maxForgotten && fleet.CheckName("service", a.Service) == nil {
		r.unrecorded[a.Service] = unrecordedGoal{a.GoalEpoch, a.GoalDeleted}
	}
}

// MayHaveForgotten reports whether a relay has a goal, or a store keeps builds, of a service that the controllers have forgotten.
// Stores that have not said which builds they have may do so, if they are enough to have made a build ready.
func (s *Stores) MayHaveForgotten(service string) bool {
	for _, builds := range s.forgotten {
		if slices.ContainsFunc(builds, func(b *api.Build) bool { return b.Service == service }) {
			return true
		}
	}
	hasLostGoal := func(r *relayReport) bool { return r.unrecorded[service].epoch > s.replicated.LastEpoch(service) }
	silentRegions := map[string]bool{}
	for _, n := range s.replicated.MemberList().GetServers() {
		if n.Role == api.Role_ROLE_STORE && s.inventories[n.Name] == nil {
			silentRegions[n.Region] = true
		}
	}
	return slices.ContainsFunc(s.relays.relays, hasLostGoal) || len(silentRegions) >= branch.ReadyRegions || !s.AnyStoreConnected()
}

// LostServices names the services that the log lacks, and of which a relay has a goal that is not their deletion. Relays lose their goals
// in a restart, so the builds that stores keep count too.
func (s *Stores) LostServices() (names []string) {
	for _, builds := range s.forgotten {
		for _, b := range builds {
			deleted := slices.ContainsFunc(s.relays.relays, func(r *relayReport) bool { return r.unrecorded[b.Service].deleted })
			if s.replicated.AbsentSince(b.Service) == 0 && !deleted && fleet.CheckName("service", b.Service) == nil {
				names = append(names, b.Service)
			}
		}
	}
	for _, report := range s.relays.relays {
		for name, goal := range report.unrecorded {
			if _, err := s.replicated.Service(name); err != nil && goal.epoch > s.replicated.LastEpoch(name) && !goal.deleted {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
