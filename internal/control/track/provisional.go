package track

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A rollback takes effect with the entry that decides it, but its ending is provisional, and is shown to nobody, until a second entry
// settles it. Under an intent, that entry confirms the ending, and cannot be lost. If the deadline comes first, the ending gives way to
// the one that any later leader would repeat. So whichever is shown stays.

// SettleEnding confirms a provisional ending, or has it give way.
func (tr Editor) SettleEnding(settle *api.SettleEnding) error {
	r := tr.Rollout(settle.Rollout)
	switch {
	case r == nil || !slices.Contains(tr.ProvisionalEndings, r.Id):
		return rejection.Conflictf("rollout %s has no provisional ending", settle.Rollout)
	case !settle.GivesWay:
		tr.makeFinal(r)
	case tr.registry.FleetTime() < GiveUpAt(r):
		return rejection.Conflictf("rollout %s is not out of time", r.Id)
	default:
		tr.giveWay(r)
	}
	tr.Owner(r.Id).EndedIndex = tr.registry.Index()
	return nil
}

func (tr Editor) makeFinal(r *api.Rollout) {
	tr.ProvisionalEndings = slices.DeleteFunc(tr.ProvisionalEndings, func(id string) bool { return id == r.Id })
}

// giveWay replaces a provisional ending with the repeatable one. What else the rollback did, such as a bar, stands.
func (tr Editor) giveWay(r *api.Rollout) {
	// No later leader would repeat a rollback with another cause, nor anything that has been ordered since the rollback.
	if r.Ending.Cause != api.Cause_CAUSE_DEADLINE || tr.ChangedIndex > tr.EndedIndex {
		tr.GaveWayIndex = max(tr.EndedIndex, tr.ChangedIndex)
	}
	r.Ending = repeatableEnding(r)
	tr.makeFinal(r)
	if tr.GaveWayMs == nil {
		tr.GaveWayMs = map[string]int64{}
	}
	tr.GaveWayMs[r.Id] = tr.registry.Now().FleetMs
}

// GaveWayAt reports whether a rollout has the repeatable ending, and the fleet time by which its hosts had been told to leave its build.
func (tr *Track) GaveWayAt(r *api.Rollout) (at time.Duration, gaveWay bool) {
	if e := r.Ending; !fleet.TimedOut(e.GetCause()) || e.Ended.FleetMs != r.Accepted.FleetMs {
		return 0, false
	}
	if ms, recorded := tr.GaveWayMs[r.Id]; recorded {
		return fleet.Millis(ms), true
	}
	return fleet.Millis(r.Accepted.FleetMs + r.Policy.DeadlineMs), true
}

// Unsettled returns the rollouts that are running or have a provisional ending, on any of the service's tracks.
func (tr *Track) Unsettled() (rollouts []*api.Rollout) {
	for _, id := range tr.ProvisionalEndings {
		rollouts = append(rollouts, tr.Rollout(id))
	}
	if r := tr.Running(); r != nil {
		rollouts = append(rollouts, r)
	}
	for _, t := range tr.Tryouts {
		if isRunning(t) {
			rollouts = append(rollouts, rolloutOf(t))
		}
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

// GiveUp gives a rollout the ending that a lost leader may have shown at its deadline.
func (tr Editor) GiveUp(r *api.Rollout) {
	if t := tr.Tryout(r.Id); t != nil {
		tr.stopTryout(t, nil, api.Cause_CAUSE_DEADLINE, "")
	} else if r.Ending == nil {
		tr.EndRolledBack(tr.registry.Now(), api.Cause_CAUSE_DEADLINE, "")
	}
	tr.giveWay(r)
	tr.Owner(r.Id).EndedIndex = tr.registry.Index()
}
