package leader

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

// The log takes commands in order, so whatever the leader has proposed stands before a rollback that comes later. One commit can give a
// thousand services something to propose at once. So the leader's ordinary commands wait here, where a rollback can pass them.

// maxOrdinaryInFlight bounds the ordinary commands that are on their way to the log. Even across an ocean, that many for each round trip are
// more than a leader can decide.
const maxOrdinaryInFlight = 128

// A backlog has the proposals that services have made, and that the driver has yet to be given.
type backlog struct {
	waiting, inFlight []*Proposal
}

// forgetResolved must come before any service is examined, which may fill its slot again.
func (b *backlog) forgetResolved() {
	b.inFlight = slices.DeleteFunc(b.inFlight, func(p *Proposal) bool { return !p.slot.inFlight })
}

// release adds new proposals, and returns those that may go to the log now: every one that is urgent, and then the oldest of the others.
func (b *backlog) release(added []*Proposal, isUrgent func(*Proposal) bool) (released []*Proposal) {
	b.waiting = slices.DeleteFunc(append(b.waiting, added...), func(p *Proposal) bool {
		urgent := isUrgent(p)
		if urgent {
			released = append(released, p)
		}
		return urgent
	})
	room := min(len(b.waiting), maxOrdinaryInFlight-len(b.inFlight))
	released, b.inFlight = append(released, b.waiting[:room]...), append(b.inFlight, b.waiting[:room]...)
	b.waiting = slices.Delete(b.waiting, 0, room)
	return released
}

// mustNotWait reports whether a proposal of this service is an order, is part of a rollback, or keeps an order or a rollback from its slot.
func (s *service) mustNotWait(p *Proposal) bool {
	isOrderOrSettlesAnEnding := p.decidedOn == 0
	return isOrderOrSettlesAnEnding || track.RollsBack(p.Command) || s.record.TurnsBack(p.Command) || len(s.orders) > 0 || s.mayHaveToRollBack()
}

// mayHaveToRollBack reports whether the running rollout has failed on some host, or is out of time.
func (s *service) mayHaveToRollBack() bool {
	r := s.record.Running()
	return r != nil && (s.Now() >= track.GiveUpAt(r) || !s.Reports.Hosts(r.Service, api.Fact_KIND_FAILED, r.Id).IsEmpty())
}
