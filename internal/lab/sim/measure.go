package sim

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// traffic reads the counters of every link.
func (w *run) traffic() network.Traffic {
	t := network.Traffic{
		Into: map[string]int64{}, OutOf: map[string]int64{}, IntoRack: map[string]int64{}, IntoRegion: map[string]int64{},
		OutOfStore: map[string]int64{},
	}
	for _, h := range w.hosts {
		t.Into[h.Name], t.OutOf[h.Name] = h.bytes.Traffic()
		t.IntoRack[h.Rack] = h.bytes.RackTraffic()
	}
	for _, s := range w.stores {
		_, t.OutOfStore[s.Name] = s.bytes.Traffic()
	}
	for _, to := range w.Fleet.Regions {
		for _, from := range w.Fleet.Regions {
			t.IntoRegion[to.Name] += w.swarm.BytesBetween(from.Name, to.Name)
		}
	}
	return t
}

// watchStaging stops the meter when the last reachable host holds the build.
func (st *step) watchStaging() {
	lacks := func(h *host) bool { return !h.bytes.Holds(st.build.ID) && st.w.reachable(h) }
	if !slices.ContainsFunc(st.service.hosts, lacks) {
		st.stopMeter()
		st.allStaged = slices.Max(append(st.finished(), time.Nanosecond))
	}
}

func (st *step) stopMeter() {
	if st.metering {
		st.metering, st.stoppedAt, st.traffic = false, st.w.Now(), st.w.traffic().Since(st.traffic)
		if st.Ship != nil {
			st.sayRegions()
		}
	}
}

// finished is when the first, the second, ... host held the build, from the start of the step.
func (st *step) finished() (times []time.Duration) {
	for _, gains := range st.build.gains {
		for _, at := range gains.all {
			if at <= st.stoppedAt {
				times = append(times, max(0, at-st.began))
			}
		}
	}
	slices.Sort(times)
	return times
}

// sayRegions shows where a slow push was slow.
func (st *step) sayRegions() {
	for _, r := range st.w.Fleet.Regions {
		if gains := st.build.gains[r.Name].sorted(); len(gains) > 0 {
			by := func(percent int) time.Duration { return (gains[(len(gains)-1)*percent/100] - st.began).Round(10 * ms) }
			st.w.log.Info("staged", "step", st.number, "region", r.Name, "first", by(0), "half", by(50), "p99", by(99),
				"wan_copies", *result.Of(float64(st.traffic.IntoRegion[r.Name]) / float64(st.build.size)))
		}
	}
}

func (st *step) transfer(sizeBytes int64) *result.Transfer {
	t := &result.Transfer{SizeBytes: sizeBytes}
	t.SetTraffic(st.traffic, &st.w.Fleet, st.w.HostsOf(st.service.Name))
	return t
}

func (st *step) measureShip(record *result.Record, out *result.Step) {
	out.Floor = result.Of(float64(st.w.ShipFloor(st.service.Name, st.build.size)))
	out.Transfer = st.transfer(st.build.size)
	finished := st.finished()
	out.SetFinished(finished, max(len(st.w.HostsOf(st.service.Name)), len(finished)))
	if st.allStaged > 0 {
		out.AllStaged = result.Seconds(st.allStaged)
	}
	out.Ending, _ = st.endings(record)
	if r := st.rollout(); r.outcome() != "" {
		out.Seconds, out.Reason = result.Seconds(r.endedAt-st.began), r.Ending.Reason
	} else if out.Outcome == unknown {
		out.Seconds = nil
	}
}

func (st *step) measureRollback(record *result.Record, out *result.Step) {
	r, size := st.rollout(), int64(1)
	out.Ending = &result.Ending{MissingHosts: []string{}}
	if r.undoneAt() > 0 {
		size, out.Seconds = max(size, r.Previous.GetSizeBytes()), result.Seconds(r.undoneAt()-st.began)
		out.HostsExposed = len(record.Exposed(st.service.Name, r.Release.Build, 0, st.retried(r)))
		out.Rollback = record.RollbackTime(st.service.Name, r.Release.Build, st.began, st.retried(r))
	}
	out.Transfer = st.transfer(size)
}

// sayTrain shows where a commit's time went.
func (st *step) sayTrain(r *shown) {
	c := st.service.commits[r.Release.Commit]
	since := func(at *api.Stamp) time.Duration { return (world.TimeOf(at) - c.Began).Round(100 * ms) }
	var waves []time.Duration
	for _, wave := range r.Waves {
		waves = append(waves, since(wave.Opened))
	}
	st.w.log.Info("train", "commit", r.ToSeq, "merged", (c.Began - st.began).Round(100*ms), "then_left", since(r.Accepted),
		"waves", waves, "ended", since(r.Ending.GetEnded()), "outcome", r.outcome(), "because", r.ChosenBecause)
	record, _ := st.w.world.Log.Truth.Service(st.service.Name)
	for seq := r.FromSeq + 1; seq <= r.ToSeq && record.Commit(seq).GetShippedIn()+record.Commit(seq).GetRevertedBy() != ""; seq++ {
		st.sayCanaryRun(record.Commit(seq))
	}
}

// sayCanaryRun shows how long after a commit was seen each step of its latest canary run came.
func (st *step) sayCanaryRun(c *api.Commit) {
	since := func(at *api.Stamp) time.Duration {
		return max(0, world.TimeOf(at)-world.TimeOf(c.Seen)).Round(100 * ms)
	}
	if run := c.Canary; run.GetEnded() != nil {
		st.w.log.Info("canaries", "commit", c.Seq, "seen", (world.TimeOf(c.Seen) - st.began).Round(100*ms), "stored", since(c.Built),
			"fetching", since(run.Started), "opened", since(run.Opened), "ended", since(run.Ended), "shipped", since(c.Shipped),
			"result", run.Result, "reverts", len(c.Reverts), "without", len(c.Without))
	}
}

// retried is when the build of a rollout was next rolled out. What happens to it after that is not counted against this one.
func (st *step) retried(r *shown) time.Duration {
	for _, later := range st.service.shown {
		if later.at > r.at && later.Release.Build == r.Release.Build {
			return later.at
		}
	}
	return result.Forever
}

// endings sums up what the step's rollouts did to the hosts, and says how many the worst of them exposed.
func (st *step) endings(record *result.Record) (out *result.Ending, mostExposed int) {
	out = &result.Ending{Rollback: result.Of(0), MissingHosts: []string{}}
	var exposed []string
	for _, r := range st.rollouts() {
		for _, missing := range r.Ending.GetMissing() {
			out.MissingHosts = append(out.MissingHosts, missing.Name)
		}
		if r.outcome() != scenario.RolledBack || r.Release.Build == r.Previous.GetBuild() {
			continue
		}
		hosts := record.Exposed(st.service.Name, r.Release.Build, st.began, st.retried(r))
		exposed, mostExposed = append(exposed, hosts...), max(mostExposed, len(hosts))
		took := record.RollbackTime(st.service.Name, r.Release.Build, world.TimeOf(r.Ending.Decided), st.retried(r))
		if out.Rollback != nil && (took == nil || *took > *out.Rollback) {
			out.Rollback = took
		}
	}
	slices.Sort(exposed)
	slices.Sort(out.MissingHosts)
	out.HostsExposed, out.MissingHosts = len(slices.Compact(exposed)), slices.Compact(out.MissingHosts)
	return out, mostExposed
}
