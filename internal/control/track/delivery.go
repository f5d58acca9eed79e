package track

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/delivery"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file says what counts in a service's daily sums. No decision rests on those. Only a new build counts, on either side: settings,
// secrets and restarts deliver no commit.

func (tr Editor) addToSums(event *api.DeliverySums) {
	tr.Delivery = delivery.Add(tr.Delivery, tr.registry.Now().WallUnixMs, event)
}

// SumUpEnding follows the command that has ended a rollout. A verdict or an order is left to sumUpFailure.
func (tr Editor) SumUpEnding(r *api.Rollout) {
	switch cause := r.Ending.Cause; {
	case r.Release.Build == r.Previous.GetBuild():
	case r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		if int(r.StageIndex) == tr.LastStage() {
			tr.sumUpDeployment(r)
		}
	case cause != api.Cause_CAUSE_VERDICT && cause != api.Cause_CAUSE_OPERATOR:
		tr.addToSums(&api.DeliverySums{Inconclusive: 1})
	}
}

// sumUpDeployment counts a success in the last stage, with the commits of every release that it has brought there.
func (tr Editor) sumUpDeployment(r *api.Rollout) {
	brought := map[string]bool{}
	for _, earlier := range tr.Rollouts {
		if sequence := earlier.Release.Sequence; sequence > r.Previous.GetSequence() && sequence <= r.Release.Sequence {
			brought[earlier.Id] = true
		}
	}
	event := &api.DeliverySums{Deployments: 1}
	for _, c := range tr.Commits {
		if brought[c.ShippedIn] {
			event.LeadTime = delivery.With(event.LeadTime, fleet.ElapsedMs(c.Seen, tr.registry.Now()))
		}
	}
	tr.addToSums(event)
}

// sumUpFailure counts one verdict or order, however many releases it takes back. It comes before they are removed.
func (tr Editor) sumUpFailure(f fault) {
	sequence := f.origin.Sequence
	event := &api.DeliverySums{RolledBack: 1}
	if sequence <= tr.StableIn(tr.LastStage()).GetSequence() {
		event = &api.DeliverySums{Withdrawn: 1}
	}
	reachedAHost := func(r *api.Rollout) bool { return r.Release.Sequence >= sequence && len(r.Waves) > 0 && !isUndone(r) }
	if first := lists.At(tr.Rollouts, slices.IndexFunc(tr.Rollouts, reachedAHost)); first != nil {
		event.TimeToRestore = delivery.With(nil, fleet.ElapsedMs(first.Waves[0].Opened, tr.registry.Now()))
	}
	if f.newBuild {
		tr.addToSums(event)
	}
}
