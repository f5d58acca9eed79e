package rollout

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A dryRun is what a command would take away from hosts. A command waits for many steps until its permits have run out, and each
// dry run copies and judges all the waiting commits. So one is repeated only if the service changes, and when the wait is over.
type dryRun struct {
	command      *api.Command
	changedIndex uint64
	until        time.Duration

	revoked   []fleet.Scope
	withdrawn []string
}

// takesAway is State.TakesAway. It suspends the permits that the command revokes.
func (s *service) takesAway(svc *state.Service, cmd *api.Command) (revoked []fleet.Scope, withdrawn []string) {
	timeless := fleet.ShallowCopy(cmd)
	timeless.At, timeless.Decided = nil, nil
	s.dryRuns = slices.DeleteFunc(s.dryRuns, func(run dryRun) bool { return run.changedIndex != svc.ChangedIndex || s.now() >= run.until })
	for _, run := range s.dryRuns {
		if proto.Equal(run.command, timeless) {
			return run.revoked, run.withdrawn
		}
	}
	revoked, withdrawn = s.state.TakesAway(cmd)
	s.dryRuns = append(s.dryRuns, dryRun{timeless, svc.ChangedIndex, s.permits.suspend(svc.Goal, revoked), revoked, withdrawn})
	return revoked, withdrawn
}
