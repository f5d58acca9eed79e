package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A rollback takes effect with the entry that decides it, but its ending is provisional, and is shown to nobody, until a second entry
// settles it. Under an intent, that entry confirms the ending, and cannot be lost. If the deadline comes first, the ending gives way to
// the one that any later leader would repeat. So whichever is shown stays.

// Provisional reports whether a rollout has an ending that may yet give way.
func (s *State) Provisional(r *api.Rollout) bool {
	svc := s.services[r.GetService()]
	return svc != nil && slices.Contains(svc.ProvisionalEndings, r.Id)
}

// AcceptedAfter reports whether a rollout is its service's newest, and was accepted after the command with this number.
func (s *State) AcceptedAfter(r *api.Rollout, index uint64) bool {
	svc := s.services[r.GetService()]
	return svc != nil && svc.Latest().GetId() == r.Id && svc.AcceptedIndex > index
}

func (s *State) settleEnding(svc *Service, settle *api.SettleEnding) error {
	r := svc.Rollout(settle.Rollout)
	switch {
	case !s.Provisional(r):
		return reject(Conflict, "rollout %s has no provisional ending", settle.Rollout)
	case !settle.GivesWay:
		svc.makeFinal(r)
	case s.now() < GiveUpAt(r):
		return reject(Conflict, "rollout %s is not out of time", r.Id)
	default:
		s.giveWay(svc, r)
	}
	svc.EndedIndex = s.data.Index
	return nil
}

func (svc *Service) makeFinal(r *api.Rollout) {
	svc.ProvisionalEndings = slices.DeleteFunc(svc.ProvisionalEndings, func(id string) bool { return id == r.Id })
}

// giveWay replaces a provisional ending with the repeatable one. What else the rollback did, such as a bar, stands.
func (s *State) giveWay(svc *Service, r *api.Rollout) {
	// No later leader would repeat a rollback with another cause, nor anything that has been ordered since the rollback.
	if r.Ending.Cause != api.Cause_CAUSE_DEADLINE || svc.ChangedIndex > svc.EndedIndex {
		svc.GaveWayIndex = max(svc.EndedIndex, svc.ChangedIndex)
	}
	r.Ending = repeatableEnding(r)
	svc.makeFinal(r)
	if svc.GaveWayMs == nil {
		svc.GaveWayMs = map[string]int64{}
	}
	svc.GaveWayMs[r.Id] = s.data.Now.FleetMs
}

// GaveWayAt reports whether a rollout has the repeatable ending, and the fleet time by which its hosts had been told to leave its build.
func (svc *Service) GaveWayAt(r *api.Rollout) (at time.Duration, gaveWay bool) {
	if e := r.Ending; !fleet.TimedOut(e.GetCause()) || e.Ended.FleetMs != r.Accepted.FleetMs {
		return 0, false
	}
	if ms, recorded := svc.GaveWayMs[r.Id]; recorded {
		return fleet.Millis(ms), true
	}
	return fleet.Millis(r.Accepted.FleetMs + r.Policy.DeadlineMs), true
}

// Unsettled returns the rollouts that are running or have a provisional ending, oldest first.
func (svc *Service) Unsettled() (rollouts []*api.Rollout) {
	for _, id := range svc.ProvisionalEndings {
		rollouts = append(rollouts, svc.Rollout(id))
	}
	if r := svc.Running(); r != nil {
		rollouts = append(rollouts, r)
	}
	return rollouts
}

// repeatableEnding is the rollback that a bare majority gives at the deadline, and which claims no cause. It may be shown and then lost, so it follows from
// the rollout's acceptance alone, and the next leader repeats it exactly. That leader's fleet clock may have gone back as far as
// the acceptance, so only the wall clock's part of the stamps tells when the time ran out.
func repeatableEnding(r *api.Rollout) *api.Ending {
	allowed := fleet.TimeAllowed(r.Policy)
	after := func(d time.Duration) *api.Stamp {
		return &api.Stamp{FleetMs: r.Accepted.FleetMs, WallUnixMs: r.Accepted.WallUnixMs + d.Milliseconds()}
	}
	return &api.Ending{
		Outcome: api.Outcome_OUTCOME_ROLLED_BACK, Cause: api.Cause_CAUSE_UNCONFIRMED, Decided: after(allowed), Ended: after(allowed + fleet.PermitDrain),
		Reason: fmt.Sprintf("unconfirmed: a bare majority of controllers could not rule out that its %v had passed, "+
			"or that it had been rolled back already", allowed),
	}
}
