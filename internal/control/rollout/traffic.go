package rollout

import (
	"math/bits"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

const (
	// An undecided bake goes on for another bake, or for minTrafficWait if that is longer.
	minTrafficWait = 15 * time.Second
	// A bad verdict that has yet to be confirmed when that time is up gets this much more.
	maxConfirmWait = 20 * time.Second
	// timePerLaterWave is left, beyond its bake, for each wave that is still to come.
	timePerLaterWave = 10 * time.Second
	// judgeEvery is how often the sums are judged. Each relay sends them once in a heartbeat.
	judgeEvery = fleet.HeartbeatEvery
)

// A trafficJudge follows the verdict on the traffic of one rollout or canary run. Relays keep the hosts' scores, so a new
// leader soon has the same verdict.
type trafficJudge struct {
	policy   *api.TrafficPolicy // nil if the traffic is not compared
	watch    traffic.Watch
	judgedAt time.Duration
}

func (j *trafficJudge) observe(t *Term, policy *api.TrafficPolicy, rollout string) {
	j.policy = policy
	if policy == nil || j.judgedAt != 0 && t.Now() < j.judgedAt+judgeEvery {
		return
	}
	j.judgedAt = t.Now()
	// No relay can have more hosts than the fleet, so this is longer than any host's gap between reports.
	confirm := fleet.ReportGap(uint32(fleet.Count(t.Reports.Present()))) + time.Second
	j.watch.Update(t.Now(), confirm, traffic.Judge(t.Reports.Traffic(rollout)))
}

func (j *trafficJudge) decides() bool { return j.policy != nil && !j.policy.ObserveOnly }

// whyBad returns the reason for a verdict against the build, or is empty.
func (j *trafficJudge) whyBad() string {
	if !j.decides() || j.watch.Result != traffic.Bad {
		return ""
	}
	return "its traffic is " + j.watch.String()
}

// waits reports whether a bake that has ended should go on for a verdict, and until when at the latest.
func (j *trafficJudge) waits(t *Term, bakeEnded time.Duration, policy *api.Policy) (until time.Duration, waits bool) {
	until = bakeEnded + max(fleet.Millis(policy.BakeMs), minTrafficWait)
	if j.watch.Confirming() {
		until += maxConfirmWait
	}
	// If no host has a past to be compared with, waiting decides nothing. A new leader cannot know that at once.
	hopeful := j.watch.Hosts > 0 || !t.HadTimeForReports()
	return until, j.decides() && j.watch.Result != traffic.Good && hopeful && t.Now() < until
}

// describe returns the verdict and its evidence, or is empty if the traffic is not compared.
func (j *trafficJudge) describe() string {
	if j.policy == nil {
		return ""
	}
	return j.watch.String()
}

// A TrafficMark changes when the verdict does, or its requests have doubled. A status is not sent again for less.
type TrafficMark struct {
	result       traffic.Result
	requestsLog2 int
}

func (j *trafficJudge) mark() TrafficMark {
	return TrafficMark{j.watch.Result, bits.Len64(uint64(j.watch.Requests))}
}

// runningTraffic returns the judge of the running rollout's requests, or one that has seen none.
func (t *Tracker) runningTraffic(svc *state.Service) *trafficJudge {
	if p := t.progressOf(svc.Running()); p != nil {
		return &p.traffic
	}
	return &trafficJudge{}
}

// DescribeTraffic says how the requests of the running rollout compare with the stable release's, or is empty.
func (t *Tracker) DescribeTraffic(svc *state.Service) string { return t.runningTraffic(svc).describe() }

// MarkOfTraffic changes whenever DescribeTraffic does, and is cheaper.
func (t *Tracker) MarkOfTraffic(svc *state.Service) TrafficMark { return t.runningTraffic(svc).mark() }

// waitsForTraffic never lets the wait for a verdict take the time that the rest of the rollout needs.
func (p *progress) waitsForTraffic(bakeEnded time.Duration) (until time.Duration, waits bool) {
	until, waits = p.traffic.waits(p.Term, bakeEnded, p.Policy)
	until = min(until, p.nextWaveDue())
	return until, waits && p.Now() < until && track.OpenWave(p.Rollout).PromotedBy == ""
}

// nextWaveDue is the latest time at which the next wave can open, or the last can end, if the rollout is to keep its deadline.
func (p *progress) nextWaveDue() time.Duration {
	later := time.Duration(len(p.Policy.WavesPercent) - len(p.Waves))
	return track.GiveUpAt(p.Rollout) - later*(fleet.Millis(p.Policy.BakeMs)+timePerLaterWave) - timePerLaterWave
}
