package aggregate

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (r *Relay) adoptGoal(signed *api.Signed) error {
	goal := &api.Goal{}
	if err := r.open(signed, goal); err != nil {
		return fmt.Errorf("goal: %w", err)
	}
	s, known := r.serviceNamed[goal.Service]
	if !known {
		s = &service{sum: newSum()}
		r.services = append(r.services, s)
		r.serviceNamed[goal.Service] = s
	} else if goal.Epoch <= s.goal.Epoch {
		return nil
	}
	reselect := !known || goal.Deleted != s.goal.Deleted || !proto.Equal(goal.Hosts, s.goal.Hosts)
	wave, err := fleet.DecodeHosts(goal.WaveHosts)
	if err != nil {
		wave = roaring.New() // as hosts read it
	}
	if !known || !s.widenedBy(goal, wave) {
		s.widenedFrom = goal.Epoch
	}
	s.goal, s.signed, s.wave = goal, signed, wave

	for h := range r.eachHost {
		if reselect {
			r.enlist(h, s)
		}
		if !known {
			r.count(h, h.report) // what it said of this service has been left out so far
		}
		if p := h.part(s); p != nil && h.needsGoal(p) {
			r.wake(h)
		}
	}
	r.fleet.unplanned = r.fleet.unplanned || reselect
	return nil
}

// widenedBy reports whether the next goal does nothing but open an early wave, or add hosts to one.
func (s *service) widenedBy(next *api.Goal, wave *roaring.Bitmap) bool {
	widened := proto.CloneOf(s.goal)
	widened.Epoch, widened.WaveHosts = next.Epoch, next.WaveHosts
	if widened.Candidate == nil {
		widened.Candidate = next.Candidate
	}
	return !wave.Equals(s.wave) && roaring.AndNot(s.wave, wave).IsEmpty() && proto.Equal(widened, next)
}

// needsGoal spares a host the goals that only add others to a wave. They are the large ones, with a bit for every host in
// the fleet, and to this host they say what the last one did. Nothing unsafe can come of it: any goal may be late.
func (h *Host) needsGoal(p *part) bool {
	s := p.service
	switch {
	case p.sentEpoch == s.goal.Epoch:
		return false
	case !p.member: // A host that a goal leaves out needs it too, if it still goes by an older one.
		return p.said != nil && p.said.Epoch < s.goal.Epoch
	case h.asks > 0: // A permit is good under the newest goal only.
		return true
	case p.said.GetEpoch() > p.sentEpoch: // It has a goal from another relay, which could say anything.
		return true
	}
	return p.sentEpoch < s.widenedFrom || p.sentInWave != s.wave.Contains(h.node.Number)
}
