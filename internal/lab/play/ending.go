package play

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// verdictTime is when the leader decided on an ending, which only the leader's own timestamps show. It uses the leader's
// wall clock or, if that may be wrong, counts back from when the lab saw the ending.
func (st *step) verdictTime(record *result.Record, r testbed.Rollout) time.Duration {
	decided := r.Ending.Decided.GetFleetMs()
	back := r.EndSeen - fleet.Millis(r.Ending.Ended.GetFleetMs()-decided)
	if st.Multihost != nil {
		// A driver that was cut off heard of the ending late, perhaps after every host was back.
		return min(back, r.Seen+fleet.Millis(decided-r.Accepted.GetFleetMs()))
	}
	if slices.ContainsFunc(st.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.ClockSkew }) {
		return back
	}
	return record.Began + fleet.Millis(r.Ending.Decided.GetWallUnixMs()-record.Begin.WallUnixMs)
}

// retried returns when a rollout's build was next rolled out. Later starts of the build belong to that rollout.
func (st *step) retried(r testbed.Rollout) time.Duration {
	for _, later := range st.service.Rollouts(r.Seen + 1) {
		if later.Release.GetBuild() == r.Release.GetBuild() {
			return later.Seen
		}
	}
	return result.Forever
}

// endings sums up what some rollouts did to the hosts. It also returns the most hosts that any one rolled-back build started
// on.
func (st *step) endings(record *result.Record, rollouts []testbed.Rollout) (out *result.Ending, mostExposed int) {
	out = &result.Ending{Rollback: result.Of(0), MissingHosts: []string{}}
	for _, r := range rollouts {
		for _, missing := range r.GetEnding().GetMissing() {
			out.MissingHosts = append(out.MissingHosts, missing.Name)
		}
		build := r.GetRelease().GetBuild()
		if testbed.Outcome(r.Rollout) != scenario.RolledBack || build == r.Previous.GetBuild() {
			continue
		}
		out.Undone = append(out.Undone, result.Undoing{
			Service: st.service.Name, Build: build, Since: st.began(), Verdict: st.verdictTime(record, r), Until: st.retried(r),
		})
	}
	slices.Sort(out.MissingHosts)
	out.MissingHosts = slices.Compact(out.MissingHosts)
	return out, record.Measure(out)
}
