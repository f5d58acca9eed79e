package rollout

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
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

// takeTraffic replaces a relay's sums of the traffic.
func (r *reports) takeTraffic(report *relayReport, all *api.TrafficSums) error {
	if len(all.Sums) > traffic.MaxSums {
		return errors.New("it has too many sums of traffic")
	}
	regions := r.known.Regions()
	report.traffic = map[string][]*api.TrafficSum{}
	for _, sum := range all.Sums {
		// A region's name goes into the evidence, so it must be one of the fleet's.
		if slices.ContainsFunc(regions, func(region *members.Region) bool { return region.Name == sum.Region }) {
			report.traffic[sum.Rollout] = append(report.traffic[sum.Rollout], sum)
		}
	}
	return nil
}

// traffic returns each relay's sums for a rollout or canary run.
func (r *reports) traffic(rollout string) (byRelay [][]*api.TrafficSum) {
	for _, report := range r.relays {
		if sums := report.traffic[rollout]; sums != nil {
			byRelay = append(byRelay, sums)
		}
	}
	return byRelay
}

// A trafficJudge follows the verdict on the traffic of one rollout or canary run. Relays keep the hosts' scores, so a new
// leader soon has the same verdict.
type trafficJudge struct {
	policy   *api.TrafficPolicy // nil if the traffic is not compared
	watch    traffic.Watch
	judgedAt time.Duration
}

func (j *trafficJudge) observe(t *term, policy *api.TrafficPolicy, rollout string) {
	j.policy = policy
	if policy == nil || j.judgedAt != 0 && t.now() < j.judgedAt+judgeEvery {
		return
	}
	j.judgedAt = t.now()
	// No relay can have more hosts than the fleet, so this is longer than any host's gap between reports.
	confirm := fleet.ReportGap(uint32(count(t.reports.Present()))) + time.Second
	j.watch.Update(t.now(), confirm, traffic.Judge(t.reports.traffic(rollout)))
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
func (j *trafficJudge) waits(t *term, bakeEnded time.Duration, policy *api.Policy) (until time.Duration, waits bool) {
	until = bakeEnded + max(fleet.Millis(policy.BakeMs), minTrafficWait)
	if j.watch.Confirming() {
		until += maxConfirmWait
	}
	// If no host has a past to be compared with, waiting decides nothing. A new leader cannot know that at once.
	hopeful := j.watch.Hosts > 0 || !t.hadTimeForReports()
	return until, j.decides() && j.watch.Result != traffic.Good && hopeful && t.now() < until
}

// describe returns the verdict and its evidence, or is empty if the traffic is not compared.
func (j *trafficJudge) describe() string {
	if j.policy == nil {
		return ""
	}
	return j.watch.String()
}

// A trafficMark changes when the verdict does, or its requests have doubled. A status is not sent again for less.
type trafficMark struct {
	result       traffic.Result
	requestsLog2 int
}

func (j *trafficJudge) mark() trafficMark {
	return trafficMark{j.watch.Result, bits.Len64(uint64(j.watch.Requests))}
}

// traffic returns the judge of the running rollout, or else one that has nothing to say.
func (s *service) traffic(svc *state.Service) *trafficJudge {
	if s.progress == nil || s.progress.Id != svc.Running().GetId() {
		return &trafficJudge{}
	}
	return &s.progress.traffic
}

// waitsForTraffic never lets the wait for a verdict take the time that the rest of the rollout needs.
func (p *progress) waitsForTraffic(bakeEnded time.Duration) (until time.Duration, waits bool) {
	until, waits = p.traffic.waits(p.term, bakeEnded, p.Policy)
	until = min(until, p.nextWaveDue())
	return until, waits && p.now() < until && track.OpenWave(p.Rollout).PromotedBy == ""
}

// nextWaveDue is the latest time at which the next wave can open, or the last can end, if the rollout is to keep its deadline.
func (p *progress) nextWaveDue() time.Duration {
	later := time.Duration(len(p.Policy.WavesPercent) - len(p.Waves))
	return track.GiveUpAt(p.Rollout) - later*(fleet.Millis(p.Policy.BakeMs)+timePerLaterWave) - timePerLaterWave
}
