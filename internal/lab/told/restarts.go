package told

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// restarts is what the model knows of those.
type restarts struct {
	// ordered is set from a confirmed order until the fleet shows no restart any more.
	ordered bool
	ended   map[string]bool // by rollout
}

func isRestart(r *api.Rollout) bool { return r.Release.GetRestartOf() != "" }

// followRestarts requires that only an order starts a restart, that it brings nothing new, and that neither its start nor its ending changes
// what a stage has, or bars or freezes anything. It then takes the restarts out of the event, since all other rules are about releases.
func (m *Model) followRestarts(e *event) {
	request, isOrder := e.Request.(*api.RestartRequest)
	if isOrder && request.Cancel == (e.Restart != nil) {
		m.violate("restart-order-ignored", "{%v} is confirmed, and the restart is {%v}", request, e.Restart)
	}
	_, steered := e.Request.(*api.SteerRequest)
	alone := (e.Request == nil || steered) && !slices.ContainsFunc(slices.Concat(e.accepted, e.undone), func(r *api.Rollout) bool { return !isRestart(r) })
	for _, r := range e.Rollouts {
		begins, ends := slices.Contains(e.accepted, r), r.Ending != nil && !m.restarts.ended[r.Id]
		if !isRestart(r) || !begins && !ends || m.awaitsKeep {
			continue
		}
		m.restarts.ended[r.Id] = r.Ending != nil
		before := m.stableBefore(int(r.StageIndex))
		if begins && !m.restarts.ordered && !catchesUp(r, e.Rollouts) {
			m.violate("restarted-unasked", "restart %s has begun, and no order stands", r.Id)
		}
		if begins && (r.Release.Build != before.GetBuild() || !proto.Equal(r.Release.Run, before.GetRun())) {
			m.violate("restart-ships", "restart %s brings something other than the release of rollout %q", r.Id, before.GetRollout())
		}
		same := slices.EqualFunc(m.stages, e.Stages, func(a, b *api.GoodReleases) bool { return proto.Equal(a, b) })
		if alone && (!same || e.Service.GetFreeze() != m.freeze || len(e.Service.GetBarred()) != len(m.bars)) {
			m.violate("restart-changes-releases", "restart %s has changed a good release, the freeze or the bars", r.Id)
		}
	}
	m.restarts.ordered = (m.restarts.ordered || isOrder) && e.Restart != nil
	e.Rollouts = slices.DeleteFunc(slices.Clone(e.Rollouts), isRestart)
	e.accepted, e.undone = slices.DeleteFunc(e.accepted, isRestart), slices.DeleteFunc(e.undone, isRestart)
}

// catchesUp reports whether an earlier rollout of the same restart has succeeded, and has named hosts that it did without.
func catchesUp(r *api.Rollout, all []*api.Rollout) bool {
	return slices.ContainsFunc(all, func(earlier *api.Rollout) bool {
		e := earlier.Ending
		named := len(e.GetMissing()) + len(e.GetExcluded()) + len(e.GetIgnored()) + len(e.GetSlow())
		return earlier.Restart == r.Restart && e.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && named > 0
	})
}

// loseRestarts follows a restore, after which a restart that had yet to begin must be ordered again.
func (m *Model) loseRestarts(after View) {
	m.restarts.ordered = false
	for _, r := range after.Rollouts {
		m.restarts.ended[r.Id] = r.Ending != nil
	}
}
