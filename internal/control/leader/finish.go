package leader

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// LeftToUpgrade says what must be done on a host before nodes of earlier releases may be refused.
func (l *Leader) LeftToUpgrade(host *api.Node) []string {
	isOlder := func(version string) bool { return !fleet.IsOfSeries(version, fleet.ReleaseSeries) }
	status, left := l.HostStatus(host, nil), l.Relays.SubjectsOn(host.Number, api.Fact_KIND_LEFT_TO_UPGRADE)
	switch {
	case !status.Present:
		return []string{"bring the silent host back, or exclude it"}
	case isOlder(status.AgentVersion):
		return []string{"install the new package"}
	case slices.ContainsFunc(status.SupervisorVersions, isOlder):
		return append(left, "wait for the supervisors to be replaced, or drain the host")
	}
	return left
}
