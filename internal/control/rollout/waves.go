package rollout

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// stragglerPatience is how long an early wave that has stopped gaining healthy hosts waits for the rest, before it
// takes others in their place. That sends every host a new goal and voids the permits on their way, which in a large
// fleet makes more stragglers, so a large fleet waits longer.
const (
	stragglerPatience        = 3 * time.Second
	stragglerPatiencePerHost = 150 * time.Microsecond
)

// progress is what the leader has seen of one rollout. Hosts repeat all of it, so a new leader soon sees the same.
type progress struct {
	rollout string
	counted *roaring.Bitmap

	// Hosts stay in these sets, and in the evidence, even if they fall silent.
	started     *roaring.Bitmap
	tried       *roaring.Bitmap // have been healthy on the release, or have failed on it
	evidence    evidence
	silentSince time.Duration
	trial       trial
	approach    approach

	// failure is how the rollout is to end, once the permits have run out.
	failure *api.Command

	staged       bool
	suppliedAt   time.Duration // when the build was last known to be within the hosts' reach
	nextStaged   uint64
	mostHealthy  int
	lastProgress time.Duration
	readings     []reading
	rollCall     *rollCall
}

func newProgress(r *api.Rollout) *progress {
	return &progress{
		rollout: r.Id, started: roaring.New(), tried: roaring.New(), evidence: newEvidence(),
		trial:    trial{startedAt: map[uint32]time.Duration{}},
		readings: make([]reading, len(r.Policy.Comparisons)),
	}
}

// A view is a running rollout as it looks at one moment. Every set holds only hosts that count.
type view struct {
	*api.Rollout
	*progress
	svc *state.Service
	// assigned are the hosts that have been told to switch, and healthy those of them that are healthy on the release.
	present, holding, assigned, healthy *roaring.Bitmap
	failures                            failureCounts
}

func (l *Leader) look(svc *state.Service, r *api.Rollout, p *progress) view {
	if p.counted == nil || p.counted.GetCardinality() != uint64(r.HostCount) {
		p.counted = state.Hosts(r.CountedHosts)
	}
	v := view{Rollout: r, progress: p, svc: svc, assigned: p.counted}
	if !state.InLastWave(r) {
		v.assigned = roaring.And(state.Hosts(svc.WaveHosts), p.counted)
	}
	of := func(among *roaring.Bitmap, kind api.Fact_Kind, subject string) *roaring.Bitmap {
		return roaring.And(among, l.reports.hosts(r.Service, kind, subject))
	}
	v.present = roaring.And(p.counted, l.reports.present())
	v.holding = of(p.counted, api.Fact_KIND_HOLDS, r.Release.Build)
	v.healthy = of(v.assigned, api.Fact_KIND_HEALTHY, r.Release.Id)
	v.failures = l.reports.failures(r.Service, r.Id)
	l.gatherEvidence(v)
	l.timeTrial(v)
	return v
}

// silent returns the hosts that started the release and have not been heard since.
func (v view) silent() *roaring.Bitmap { return roaring.AndNot(v.started, v.present) }

func count(set *roaring.Bitmap) int { return int(set.GetCardinality()) }

// advance is the story of a rollout: store, stage, then open, fill and bake each wave, then prove the success.
func (l *Leader) advance(svc *state.Service, r *api.Rollout, lane *lane) decision {
	v := l.look(svc, r, lane.progress)
	if !v.staged && count(v.holding) >= state.Needed(r) {
		v.staged = true
		lane.noteStaging(l.time() - lane.setOut(r))
		lane.underWay = nil
	}
	l.noteApproach(v)

	// A verdict stands. A lost build may turn up, and the replicated state would then refuse to end the rollout for that.
	if v.failure.GetFail().GetCause() == api.Cause_CAUSE_OVERTAKEN && !svc.BuildLost(r) {
		v.failure = nil
	}
	if l.time() >= state.GiveUpAt(r) && (v.failure == nil || !l.mayDecide()) {
		return l.fail(v, api.Cause_CAUSE_DEADLINE, fmt.Sprintf("out of time after %v, while waiting for %s",
			fleet.TimeAllowed(r.Policy), cmp.Or(lane.waiting.what, "a majority of controllers")))
	}
	if v.failure != nil {
		return decision{command: v.failure}
	}
	if reason := l.judge(v); reason != "" {
		return l.fail(v, api.Cause_CAUSE_VERDICT, reason)
	}
	if reason := l.stalled(v); reason != "" {
		return l.fail(v, api.Cause_CAUSE_STALLED, reason)
	}
	// Waiting out the deadline for bytes that nobody has would hold up every commit behind this one.
	if v.suppliedAt == 0 || v.staged || !svc.BuildLost(r) {
		v.suppliedAt = l.time()
	} else if l.time() > v.suppliedAt+lostAfter {
		return l.fail(v, api.Cause_CAUSE_OVERTAKEN, "every store has lost or damaged its build, and a later one is ready")
	}

	d := l.nextMove(v)
	d.analyses = l.inquire(v)
	if d.wait.what != "" && d.wait.ends == 0 {
		d.wait.ends = state.GiveUpAt(r)
	}
	return d
}

func (l *Leader) fail(v view, cause api.Cause, reason string) decision {
	if v.failure.GetFail().GetCause() != cause {
		v.failure = &api.Command{
			Decided: l.now, Kind: &api.Command_Fail{Fail: &api.Fail{Rollout: v.Id, Cause: cause, Reason: reason}},
		}
	}
	return decision{command: v.failure}
}

func (l *Leader) nextMove(v view) decision {
	if len(v.Waves) > 0 {
		if d, baked := l.bake(v); !baked {
			return d
		}
	} else if b := v.svc.Build(v.Release.Build); b.GetReady() == nil {
		return decision{wait: waitf("the build to be in stores of %d regions (it is in %s)", state.ReadyRegions,
			cmp.Or(strings.Join(l.state.StoreRegions(b.GetStores()), ", "), "none yet"))}
	}

	switch {
	case v.PausedBy != "":
		return decision{wait: waitf("an operator to resume it (paused by %s)", v.PausedBy)}
	case v.outOfReach():
		return decision{wait: waitf("evidence of whether the build is at fault: too many hosts have given up on it (%s)",
			l.example(v, v.evidence.gaveUp))}
	case state.InLastWave(v.Rollout):
		return l.prove(v)
	default:
		return l.open(v, len(v.Waves))
	}
}

// bake sees the open wave through: enough of its hosts healthy, and then still so when the bake time has passed.
func (l *Leader) bake(v view) (d decision, baked bool) {
	wave, healthy := len(v.Waves)-1, count(v.healthy)
	name := fmt.Sprintf("wave %d of %d", wave+1, len(v.Policy.WavesPercent))
	// A host that drops out of a full wave gets as much patience as one that is late, and its failure time to be reported.
	if healthy > v.mostHealthy || v.lastProgress == 0 || healthy >= healthyNeeded(v.Rollout, wave) {
		v.mostHealthy, v.lastProgress = healthy, l.time()
	}

	if v.bakeInterrupted() {
		restart := v.openWave(wave, roaring.New())
		restart.GetOpenWave().RestartBake = true
		return decision{command: restart}, false
	}

	peers := l.peers(v)
	if l.needsPeer(v, peers) {
		return decision{command: v.openWave(wave, l.draw(v.Release.Build, peers, v.assigned, 1))}, false
	}

	if need := healthyNeeded(v.Rollout, wave); healthy < need {
		d = decision{wait: waitf("%s to be healthy: %d of the %d hosts needed are%s", name, healthy, need, l.aboutTheRest(v))}
		if l.mayReplaceStragglers(v) {
			if extra := l.drawFor(v, need-healthy); !extra.IsEmpty() {
				d.command = v.openWave(wave, extra)
			}
		}
		return d, false
	}

	ends, reached := state.BakedAt(v.Rollout)
	switch {
	case !reached && (v.Policy.BakeMs > 0 || len(v.readings) > 0):
		reach := &api.ReachWave{Rollout: v.Id, Wave: uint32(wave), Failures: v.failures.sum(v.tried)}
		return decision{command: &api.Command{Kind: &api.Command_ReachWave{ReachWave: reach}}}, false
	case l.time() < ends:
		return decision{wait: waitf("%s to bake", name).until(ends)}, false
	case !peers.IsEmpty() && !l.cleared(v, peers) && state.OpenWave(v.Rollout).PromotedBy == "":
		return decision{wait: waitf("a second host to run the build for as long as the one on which it failed (%s)",
			l.example(v, v.evidence.failed))}, false
	}
	if awaited := l.awaitedComparison(v, ends); awaited != "" {
		return decision{wait: waitf("the comparison %s after %s", awaited, name)}, false
	}
	return decision{}, true
}

// mayChangeWave reports whether the replicated state would let the open wave take more hosts, or start its bake again.
func (v view) mayChangeWave() bool { return v.PausedBy == "" && !state.InLastWave(v.Rollout) }

// bakeInterrupted reports whether an early wave has had more failures during its bake than chance explains, which in a
// small wave is any. The last wave needs no such rule, because there each host must prove an unbroken bake of its own.
func (v view) bakeInterrupted() bool {
	wave := state.OpenWave(v.Rollout)
	if wave.Reached == nil || wave.PromotedBy != "" || !v.mayChangeWave() {
		return false
	}
	return int(v.failures.sum(v.tried))-int(wave.FailuresBefore) > count(v.assigned)/flakyOneIn
}

// healthyNeeded lets an early wave move on without a tenth of its hosts.
func healthyNeeded(r *api.Rollout, wave int) int {
	if wave == len(r.Policy.WavesPercent)-1 {
		return state.Needed(r)
	}
	size := state.WaveSize(r, wave)
	return size - size/10
}

// mayReplaceStragglers is false while the hosts that are missing could be the build's fault. Silence before the switch
// says nothing about the build. Silence after it does, unless it is as rare as an accident.
func (l *Leader) mayReplaceStragglers(v view) bool {
	patience := stragglerPatience + stragglerPatiencePerHost*time.Duration(count(l.reports.present()))
	if !v.mayChangeWave() || l.time() < max(v.lastProgress+patience, l.began+fleet.ReportLife) {
		return false
	}
	size, silent := state.WaveSize(v.Rollout, len(v.Waves)-1), count(v.silent())
	starting := count(v.started) - silent - int(v.started.AndCardinality(v.healthy))
	// While most of the wave is starting, the program is just slow to start.
	return silent <= max(1, size/10) && starting <= size/2
}

func (l *Leader) aboutTheRest(v view) string {
	rest := roaring.AndNot(v.assigned, v.healthy)
	if rest.IsEmpty() {
		return ""
	}
	// A host that is heard can say what is wrong.
	host := rest.Minimum()
	if heard := roaring.And(rest, v.present); !heard.IsEmpty() {
		host = heard.Minimum()
	}
	return fmt.Sprintf("; of the rest %d are silent and %d are fetching (%s: %s)",
		count(roaring.AndNot(rest, v.present)), count(roaring.AndNot(roaring.And(rest, v.present), v.holding)),
		l.state.Host(host).Name, l.whyNotHealthy(v, host))
}

// open opens a wave. The last takes every host, each as soon as it has the build. An early one takes hosts that have
// it already, so that none of them is a straggler, and waits until it can take some in every region.
func (l *Leader) open(v view, wave int) decision {
	if wave == len(v.Policy.WavesPercent)-1 {
		return decision{command: v.openWave(wave, roaring.New())}
	}
	size := state.WaveSize(v.Rollout, wave)
	if count(v.holding) < size || !l.everyRegionHolds(v) && 2*count(v.holding) < count(v.present) {
		return decision{
			wait: waitf("the build to reach the hosts of wave %d: %d of %d hold it",
				wave+1, count(v.holding), v.HostCount),
		}
	}
	return decision{command: v.openWave(wave, l.drawFor(v, size-count(v.assigned)))}
}

func (l *Leader) everyRegionHolds(v view) bool {
	for _, region := range l.state.Regions() {
		if region.Hosts.Intersects(v.present) && !region.Hosts.Intersects(v.holding) {
			return false
		}
	}
	return true
}

func (v view) openWave(wave int, hosts *roaring.Bitmap) *api.Command {
	v.mostHealthy, v.lastProgress = 0, 0
	return &api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{
		Rollout: v.Id, Wave: uint32(wave), AddHosts: fleet.EncodeHosts(hosts), Findings: v.findings(),
	}}}
}

// drawFor picks up to n more hosts for an early wave. Those on which the stable build keeps failing could show nothing
// about the new one, and are left for later if there are enough others.
func (l *Leader) drawFor(v view, n int) *roaring.Bitmap {
	if hosts := l.draw(v.Release.Build, roaring.AndNot(v.holding, v.evidence.stableFails), v.assigned, n); count(hosts) >= n {
		return hosts
	}
	return l.draw(v.Release.Build, v.holding, v.assigned, n)
}

// draw picks up to n hosts besides those assigned, going round the regions and, within each, round the racks. It starts
// somewhere else for every build, so that the same hosts are not always first. A few hosts more or fewer to pick from
// change only a few of those picked, so a wave can be foretold.
func (l *Leader) draw(build string, from, assigned *roaring.Bitmap, n int) *roaring.Bitmap {
	free := roaring.AndNot(from, assigned)
	offset := int(crc32.ChecksumIEEE([]byte(build))>>8) + count(assigned)
	left := func(host uint32) bool { return !free.Contains(host) }

	var regions [][]uint32
	for _, region := range l.state.Regions() {
		var racks [][]uint32
		for _, rack := range region.Racks {
			racks = append(racks, slices.DeleteFunc(rotate(rack.Hosts.ToArray(), offset), left))
		}
		regions = append(regions, interleave(rotate(racks, offset), n))
	}
	return roaring.BitmapOf(interleave(rotate(regions, offset), n)...)
}

func rotate[T any](list []T, by int) []T {
	if len(list) == 0 {
		return nil
	}
	by %= len(list)
	return append(list[by:len(list):len(list)], list[:by]...)
}

// interleave takes one from each list in turn, until it has n or the lists run out.
func interleave(lists [][]uint32, n int) []uint32 {
	var taken []uint32
	for round, found := 0, true; found; round++ {
		found = false
		for _, list := range lists {
			if round < len(list) && len(taken) < n {
				taken, found = append(taken, list[round]), true
			}
		}
	}
	return taken
}
