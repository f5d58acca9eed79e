package track

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host may be moved only to a shard that has data. So the first version of a new shard's data ships before that shard has any host.

// isNewShard reports whether the service is a shard's data that has had neither a release nor a host.
func (tr *Track) isNewShard() bool {
	return tr.Spec.Family != nil && fleet.IsDataService(tr.Spec.Run) && tr.Stable() == nil && tr.LastStage() == 0 && tr.Members().IsEmpty()
}

// ShipsAheadOfHosts reports whether the running rollout began in such a service. It succeeds as soon as its build is stored.
func (tr *Track) ShipsAheadOfHosts() bool {
	r := tr.Running()
	hasNeverCounted := r != nil && r.HostCount == 0 && len(r.Waves) == 0 && tr.UncountedHosts == nil && r.IgnoredHosts == nil
	return hasNeverCounted && tr.Spec.Family != nil && r.Previous == nil
}

func (tr Editor) succeedAheadOfHosts(cmd *api.Command, r *api.Rollout) error {
	if tr.Build(r.Release.Build).GetReady() == nil {
		return rejection.Conflictf("build %s is not in stores of %d regions", fleet.Short(r.Release.Build), branch.ReadyRegions)
	}
	tr.end(&api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: cmd.Decided, Reason: "it is stored, and untried, since its shard has no host yet"})
	tr.recordSuccess(r)
	tr.rememberSuccess(r)
	tr.markShipped(r)
	return nil
}
