package rollout

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// keepExtending is how long the log goes on allowing extended permits after the last request for one. That permit has expired by then.
const keepExtending = 2 * fleet.ExtendedPermitDrain

// An extension keeps the log's record of whether extended permits are in use. None is alive unless the log allows them, so in
// a fleet with no slow hosts a new leader need not outwait them.
type extension struct {
	// inherited means that an earlier leader's extended permits may have been alive when this term began.
	inherited bool
	// allowed is the record as this term has left it. The replicated state will not do: a deposed leader's may already have an
	// entry of the next leader, which does not outwait what this one grants.
	allowed bool
	// The log is to allow them until neededUntil.
	neededUntil time.Duration
	// slot is taken while a change of the record is on its way to the log.
	slot proposalSlot
}

func newExtension(s *state.State, begin *api.BeginTerm, now time.Duration) *extension {
	if s.ExtendsPermits() || begin.GetLostEntries() {
		return &extension{inherited: true, allowed: true, neededUntil: now + keepExtending}
	}
	return &extension{}
}

// request notes that a host needs an extended permit, and reports whether it may have one yet.
func (e *extension) request(now time.Duration) bool {
	e.neededUntil = now + keepExtending
	return e.allowed && !e.slot.inFlight
}

// step brings the record up to date.
func (e *extension) step(out *Effects, now *api.Stamp) {
	if needed := fleet.Millis(now.FleetMs) < e.neededUntil; needed != e.allowed {
		e.slot.propose(out, now, &Proposal{Command: &api.Command{Kind: &api.Command_ExtendPermits{ExtendPermits: needed}}})
	}
}
