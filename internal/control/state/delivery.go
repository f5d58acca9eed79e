package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/delivery"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says what counts in a service's daily sums. No decision rests on those.

func (s *State) addToSums(svc *Service, event *api.DeliverySums) {
	svc.Delivery = delivery.Add(svc.Delivery, s.data.Now.WallUnixMs, event)
}

// sumUpSuccess counts a success in the last stage, with the commits of every release that it has brought there.
func (s *State) sumUpSuccess(svc *Service, r *api.Rollout) {
	if int(r.StageIndex) < svc.lastStage() {
		return
	}
	brought := map[string]bool{}
	for _, earlier := range svc.Rollouts {
		if sequence := earlier.Release.Sequence; sequence > r.Previous.GetSequence() && sequence <= r.Release.Sequence {
			brought[earlier.Id] = true
		}
	}
	event := &api.DeliverySums{Deployments: 1}
	for _, c := range svc.Commits {
		if brought[c.ShippedIn] {
			event.LeadTime = delivery.With(event.LeadTime, fleet.ElapsedMs(c.Seen, s.data.Now))
		}
	}
	s.addToSums(svc, event)
}

// sumUpRollback counts a rollout that is rolled back. A verdict or an order is left to sumUpFailure.
func (s *State) sumUpRollback(svc *Service, cause api.Cause) {
	switch cause {
	case api.Cause_CAUSE_VERDICT, api.Cause_CAUSE_OPERATOR:
	case api.Cause_CAUSE_RUN_FAILED: // Its ending restores nothing.
		s.addToSums(svc, &api.DeliverySums{RolledBack: 1})
	default:
		s.addToSums(svc, &api.DeliverySums{Inconclusive: 1})
	}
}

// sumUpFailure counts one verdict or order, however many releases it takes back. It comes before they are removed. The fault began
// with the release that has this sequence.
func (s *State) sumUpFailure(svc *Service, sequence uint64) {
	event := &api.DeliverySums{RolledBack: 1}
	if sequence <= svc.StableIn(svc.lastStage()).GetSequence() {
		event = &api.DeliverySums{Withdrawn: 1}
	}
	reachedAHost := func(r *api.Rollout) bool { return r.Release.Sequence >= sequence && len(r.Waves) > 0 && !isUndone(r) }
	if first := at(svc.Rollouts, slices.IndexFunc(svc.Rollouts, reachedAHost)); first != nil {
		event.TimeToRestore = delivery.With(nil, fleet.ElapsedMs(first.Waves[0].Opened, s.data.Now))
	}
	s.addToSums(svc, event)
}
