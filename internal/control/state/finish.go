package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// UpgradeIsFinished reports whether nodes and commands before a series of releases are refused.
func (s *State) UpgradeIsFinished(series string) bool {
	return !fleet.IsNewer(series, s.data.MemberList.GetLeastSeries())
}

// finishUpgrade has them refused. The least series only ever rises, and a restore gets it back from the member lists that nodes have kept.
func (s *State) finishUpgrade(by, series string) {
	if !s.UpgradeIsFinished(series) {
		s.reissueMemberList(func(r *api.MemberList) { r.LeastSeries = series })
		s.record(by, "finished the upgrade to Fleetwave %s, so that earlier versions are refused", series)
	}
}
