package leader

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// An extension keeps the log's record of whether permits of a longer life are in use. None is alive unless the log allows them, so in
// a fleet with no slow hosts a new leader need not outwait them. There is one for extended permits, and one for long ones.
type extension struct {
	// drain is how long after its grant such a permit has surely expired.
	drain time.Duration
	// record returns the command that changes the log's record.
	record func(allowed bool) *api.Command
	// inherited means that such permits of an earlier leader may have been alive when this term began.
	inherited bool
	// allowed is the record as this term has left it. The replicated state will not do: a deposed leader's may already have an
	// entry of the next leader, which does not outwait what this one grants.
	allowed bool
	// The log is to allow them until neededUntil.
	neededUntil time.Duration
	// slot is taken while a change of the record is on its way to the log.
	slot proposalSlot
}

func newExtensions(s *state.State, begin *api.BeginTerm, now time.Duration) (extended, long *extension) {
	extended = &extension{drain: fleet.ExtendedPermitDrain, record: func(allowed bool) *api.Command {
		return &api.Command{Kind: &api.Command_ExtendPermits{ExtendPermits: allowed}}
	}}
	long = &extension{drain: fleet.LongPermitDrain, record: func(allowed bool) *api.Command {
		return &api.Command{Kind: &api.Command_GrantLongPermits{GrantLongPermits: allowed}}
	}}
	if s.ExtendsPermits() || begin.GetLostEntries() {
		extended.inherit(now)
	}
	if s.GrantsLongPermits() || begin.GetLostEntries() {
		long.inherit(now)
	}
	return extended, long
}

func (e *extension) inherit(now time.Duration) {
	e.inherited, e.allowed = true, true
	e.request(now)
}

// request notes that a host needs such a permit, and reports whether it may have one yet. The log goes on allowing them until well
// after that one has expired.
func (e *extension) request(now time.Duration) bool {
	e.neededUntil = now + 2*e.drain
	return e.allowed && !e.slot.inFlight
}

// step brings the record up to date.
func (e *extension) step(out *Effects, now *api.Stamp) {
	if needed := fleet.Millis(now.FleetMs) < e.neededUntil; needed != e.allowed {
		e.slot.propose(out, now, &Proposal{Command: e.record(needed)})
	}
}
