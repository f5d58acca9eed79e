package members

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// UpgradeIsFinished reports whether nodes and commands before a series of releases are refused.
func (reg *Registry) UpgradeIsFinished(series string) bool {
	return !fleet.IsNewer(series, reg.MemberList().GetLeastSeries())
}

// finishUpgrade has them refused. The least series only ever rises, and a restore gets it back from the member lists that nodes have kept.
func (reg Editor) finishUpgrade(by, series string) {
	if !reg.UpgradeIsFinished(series) {
		reg.ReissueMemberList(func(r *api.MemberList) { r.LeastSeries = series })
		reg.Record(by, "finished the upgrade to Fleetwave %s, so that earlier versions are refused", series)
	}
}
