package track

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// FormerHome returns the goal's fields of that name. They end once every stage has settings that keep nothing in a home.
func (tr *Track) FormerHome() (through uint64, user string) {
	mayUseIt := func(r *api.Release) bool { return r != nil && !leavesDataHome(r.Run) }
	if tr.FormerHomeThrough == 0 || leavesDataHome(tr.Spec.Run) && !slices.ContainsFunc([]*api.Release{tr.Stable(), tr.StableIn(tr.LastStage())}, mayUseIt) {
		return 0, ""
	}
	return tr.FormerHomeThrough, tr.FormerHomeUser
}
