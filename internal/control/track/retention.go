package track

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// CopiesOfSettings is the most copies of its settings that a track with so many rollouts and stages can have on record.
func CopiesOfSettings(rollouts, stages int) int {
	const (
		forService = 2*maxAged + 2*keptGoodReleases // The aged releases, and the changes.
		forStage   = 3*2*keptGoodReleases + maxWaiting + 1 + maxNamed
	)
	forHistory := 2 * (rollouts + maxAged) // A rollout has its release, and the one before.
	return forHistory + forService + forStage*max(1, stages)
}

const keptRollouts = 2000

// keptGoodReleases is also one more than the number of successes in a row that an operator can undo. See also keptAges.
const keptGoodReleases = 5

// keptRecalls is the number of recent rollbacks for which the hosts that missed the deadline can be named.
const keptRecalls = 64

// forgetOldChanges never takes a change that has yet to ship.
func (tr Editor) forgetOldChanges() {
	kept := tr.KeptReleases()
	oldestGood := lists.At(kept, len(kept)-1)
	for _, change := range slices.Clone(tr.Changes) {
		// What a change has replaced must go, or it could be waiting again one day. That is safe once the change is old, or once the
		// earlier one has come back from a rollout that failed. A change that was rejected before that rollout has replaced nothing.
		old := change.State == api.SettingsChange_STATE_SHIPPED && change.Sequence < oldestGood.GetSequence()
		if _, lacked := tr.firstToLack(change.Secret); lacked {
			old = false
		}
		cameBack := func(c *api.SettingsChange) bool {
			r := tr.Rollout(c.Rollout)
			return c != change && c.State == api.SettingsChange_STATE_WAITING && r.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK &&
				(change.State != api.SettingsChange_STATE_REJECTED || change.Revision > r.SettingsRevision) && !goesBefore(c, change)
		}
		i := slices.Index(tr.Changes, change) + 1
		tr.Changes = slices.Concat(slices.DeleteFunc(tr.Changes[:i], func(c *api.SettingsChange) bool {
			overtaken := change.State == api.SettingsChange_STATE_SHIPPED && c.State == api.SettingsChange_STATE_WAITING && c.Rollout == ""
			return sameSubject(c, change) && (old || overtaken || cameBack(c))
		}), tr.Changes[i:])
	}
}

// ForgetOldRollouts never takes the rollouts of a good release, since a rollback or an approval may be about them.
func (tr Editor) ForgetOldRollouts(keep int) {
	if old := len(tr.Rollouts) - keep; old > 0 {
		releases := tr.KeptReleases()
		kept := slices.DeleteFunc(tr.Rollouts[:old], func(r *api.Rollout) bool {
			return r.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED ||
				!slices.ContainsFunc(releases, func(good *api.Release) bool { return good.Sequence == r.Release.Sequence })
		})
		tr.Rollouts = slices.Delete(tr.Rollouts, len(kept), old)
		tr.ProvisionalEndings = slices.DeleteFunc(tr.ProvisionalEndings, func(id string) bool { return tr.Rollout(id) == nil })
		maps.DeleteFunc(tr.GaveWayMs, func(id string, _ int64) bool { return tr.Rollout(id) == nil })
	}
}
