package reconcile

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// Traffic returns the requests of the release that is serving, or nil unless the goal asks for them.
func (m *Machine) Traffic() *api.HostTraffic {
	if m.goal.GetTraffic() == nil {
		return nil
	}
	serving := m.serving().GetRelease()
	for _, t := range m.supervisor.GetTraffic() {
		if serving != nil && t.Release == serving.Id && t.Rollout == serving.Rollout {
			return &api.HostTraffic{
				Service: m.goal.Service, Release: t.Release, Rollout: t.Rollout, Total: t.Total, Past: m.pastTraffic(),
			}
		}
	}
	return nil
}

// pastTraffic returns the recent requests of the newest good release that has served enough of them here, or nil. A
// candidate's never count, since a bad one would make the next look good.
func (m *Machine) pastTraffic() *api.RequestCounts {
	for _, good := range slices.Concat([]*api.Release{m.stable()}, m.memory.Good) {
		for _, t := range slices.Backward(m.supervisor.GetTraffic()) {
			if t.Release == good.GetId() && traffic.Requests(t.Recent) >= traffic.MinPast {
				return t.Recent
			}
		}
	}
	return nil
}

func (m *Machine) trafficIsWorse(rollout string) bool {
	t := m.Traffic()
	return t != nil && t.Rollout == rollout && traffic.Worse(t.Past, t.Total)
}
