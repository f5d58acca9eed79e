// Package restore answers the question: what did a restore lose? After a restore or an overrule, a service's record may be older than what
// its hosts run. The package makes the service wait, and then rebuilds its record from the last goal that hosts and relays have kept.
//
// It resumes no rollout, and starts no build that the last goal shows to be barred. Start at loss.go.
package restore

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

// A Keeper has the rules for one service. It holds nothing itself, so make one for each use.
type Keeper struct {
	track.Editor
	registry *members.Registry
	service  Service
}

// Service is what a Keeper may need done to its service as a whole.
type Service interface {
	// Delete deletes it, on this command.
	Delete(cmd *api.Command)
	// ReissueGoal has its goal signed and sent anew.
	ReissueGoal()
}

// NewKeeper returns the Keeper of a service, which has this track.
func NewKeeper(tr *track.Track, registry *members.Registry, service Service) Keeper {
	return Keeper{track.Editor{Track: tr}, registry, service}
}

func (k Keeper) editBranch() branch.Editor { return branch.Editor{Branch: k.Branch} }
