package play

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// lateNews is how long after its stamp an ending must be heard of for the lab to doubt its own ears.
const lateNews = 2 * time.Second

func (r *run) hasFault(do string) bool {
	return slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == do })
}

// stamped reads a leader's stamp on the lab's clock.
func stamped(record *result.Record, stamp *api.Stamp) time.Duration {
	return record.Began + fleet.Millis(stamp.GetWallUnixMs()-record.Begin.WallUnixMs)
}

// endTime is when the lab heard of an ending. Only if a partition kept the news from it is the leader's word taken.
func (st *step) endTime(record *result.Record, r testbed.Rollout) time.Duration {
	written := stamped(record, r.Ending.Ended)
	if r.EndSeen-written > lateNews && st.hasFault(scenario.Partition) && !st.hasFault(scenario.ClockSkew) {
		st.note("step %d: a partition kept the ending of %s from the lab, so its time is the leader's", st.number, r.Id)
		return written
	}
	return r.EndSeen
}

// verdictTime is when the leader decided on an ending, which nobody outside can see.
func (st *step) verdictTime(record *result.Record, r testbed.Rollout) time.Duration {
	if st.hasFault(scenario.ClockSkew) {
		return r.EndSeen - fleet.Millis(r.Ending.Ended.GetFleetMs()-r.Ending.Decided.GetFleetMs())
	}
	return stamped(record, r.Ending.Decided)
}

// retried is when the build of a rollout was next rolled out. What happens to it from then on is another story.
func (st *step) retried(r testbed.Rollout) time.Duration {
	for _, later := range st.service.Rollouts(r.Seen + 1) {
		if later.Release.GetBuild() == r.Release.GetBuild() {
			return later.Seen
		}
	}
	return result.Forever
}

// endings sums up what some rollouts did to the hosts, and says how many the worst of them exposed.
func (st *step) endings(record *result.Record, rollouts []testbed.Rollout) (out *result.Ending, mostExposed int) {
	out = &result.Ending{Rollback: result.Of(0), MissingHosts: []string{}}
	var exposed []string
	for _, r := range rollouts {
		for _, missing := range r.GetEnding().GetMissing() {
			out.MissingHosts = append(out.MissingHosts, missing.Name)
		}
		build := r.GetRelease().GetBuild()
		if testbed.Outcome(r.Rollout) != scenario.RolledBack || build == r.Previous.GetBuild() {
			continue
		}
		until := st.retried(r)
		hosts := record.Exposed(st.service.Name, build, st.began(), until)
		exposed, mostExposed = append(exposed, hosts...), max(mostExposed, len(hosts))
		took := record.RollbackTime(st.service.Name, build, st.verdictTime(record, r), until)
		if out.Rollback != nil && (took == nil || *took > *out.Rollback) {
			out.Rollback = took
		}
	}
	slices.Sort(exposed)
	slices.Sort(out.MissingHosts)
	out.HostsExposed, out.MissingHosts = len(slices.Compact(exposed)), slices.Compact(out.MissingHosts)
	return out, mostExposed
}
