package explore

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file checks that what an operator has ordered outlasts every event that does not name it.

// checkStandingOrders follows each command that has been carried out.
func (c *checker) checkStandingOrders() {
	w, svc := c.w, c.w.service()
	if svc.ChangedIndex != w.Log.Truth.Index() {
		return
	}
	for _, r := range svc.Rollouts[max(0, len(svc.Rollouts)-2):] {
		justEnded := r.Ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK && r.Ending.Ended.FleetMs == w.Log.Truth.Now().FleetMs && svc.EndedIndex == svc.ChangedIndex
		if justEnded && r.PausedBy != "" && r.ChosenBecause != "" && svc.FrozenBecause == "" {
			w.violate("P4", "rollout %s has ended while it was paused, and nothing keeps its release from going out again", r.Id)
		}
	}
	for _, record := range svc.Hotfixes { // A restore may have lost others.
		h := w.hotfixes[record.Id]
		if h == nil || record.Build == "" || h.ended || len(h.merges) > 0 || svc.Stable().GetBuild() != h.build.id {
			continue
		}
		for _, run := range svc.CurrentCanaryRuns() {
			if run.Commit != "" && run.Started.FleetMs == w.Log.Truth.Now().FleetMs {
				w.violate("P4", "canary run %s takes the hotfix %s, which nobody has merged, from its hosts", run.Id, fleet.Short(h.build.id))
			}
		}
	}
}
