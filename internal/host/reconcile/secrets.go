package reconcile

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host treats a release's secrets like a part of its build. It does not start the release, or stop another one for it,
// until it has them, and their absence never counts against the release.

// SecretWants lists the secrets that a host must fetch and keep for one service.
type SecretWants struct {
	// Needed are those of the releases that the host may have to start at any moment.
	Needed []*api.SecretRef
	// Upcoming are those of settings that the host has not been assigned yet. There is no hurry to fetch them.
	Upcoming []*api.SecretRef
	// Complete is set if all other secrets may be removed.
	Complete bool
}

// Equal reports whether two lists ask for the same.
func (w SecretWants) Equal(other SecretWants) bool {
	same := func(a, b *api.SecretRef) bool { return a.Id == b.Id }
	return w.Complete == other.Complete && slices.EqualFunc(w.Needed, other.Needed, same) &&
		slices.EqualFunc(w.Upcoming, other.Upcoming, same)
}

// SecretWants returns the secrets that the host should hold now.
func (m *Machine) SecretWants() SecretWants {
	wants := SecretWants{Complete: m.goalIsSaved()}
	if !fleet.Member(m.goal, m.Host) {
		return wants
	}
	for _, r := range append([]*api.Release{m.assigned.Release, m.assigned.Fallback, m.goal.Fallback}, m.memory.Good...) {
		wants.Needed = append(wants.Needed, fleet.SecretsOn(r.GetRun(), m.Host)...)
	}
	wants.Upcoming = fleet.SecretsOn(m.goal.UpcomingSecrets, m.Host)
	return wants
}

// secretTrouble says why the host lacks one of the release's secrets, or is nil if it has them all.
func (rs *releases) secretTrouble(r *api.Release) error {
	if refs := fleet.SecretsOn(r.GetRun(), rs.Host); len(refs) > 0 {
		return rs.MissingSecret(refs)
	}
	return nil
}
