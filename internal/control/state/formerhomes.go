package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// storeFormerHomes notes the services whose programs have had a lasting home unasked. A host that has not run them under version 0.4.0,
// or has forgotten that, can learn it only from the goal.
func (s *State) storeFormerHomes() {
	for _, svc := range s.Services() {
		run := cmp.Or(svc.Stable().GetRun(), svc.Spec.GetRun())
		if svc.LastSequence == 0 || svc.Goal == nil || svc.Name() == fleet.AgentService || !fleet.HasHome(run) {
			continue
		}
		svc.FormerHomeThrough, svc.FormerHomeUser = svc.LastSequence, run.GetUser()
		goal := proto.CloneOf(svc.Goal)
		goal.FormerHomeThrough, goal.FormerHomeUser = svc.FormerHome()
		goal.Epoch, goal.UnchangedSince = s.Serial(), nil
		svc.Goal = goal
	}
}
