package rollout

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A build is barred only if the stable release has been seen to do well, beside it or between two of its failures. A pause shows
// nothing, since an outage can outlast it.
//
// Without a control, an outage of the traffic looks just like a bad build, so the first such verdict bars nothing. But some faults show
// only once every host has the build. So a later one counts, if the stable release has done well in between.
//
// A build may also harm its control, as when it overloads a database. So from the third rollout on, the first wave has no hosts at
// first, and the stable release is watched alone.

// controlHistory is what a leader has seen of the hosts that ran the stable release during a rollout's early waves.
type controlHistory struct{ watched, wasWorse, wasWellAlone bool }

func (p *progress) watchControl() {
	c, seen := &p.control, p.traffic.watch
	c.watched = c.watched || !track.InLastWave(p.Rollout) && seen.ControlRequests > 0
	c.wasWorse = c.wasWorse || seen.ControlIsWorse || seen.ControlFails
	if p.watchesStableAlone() {
		c.wasWellAlone = !c.wasWorse && seen.ControlRequests >= traffic.MinPast
	}
}

// outageMayExplainTraffic reports whether a bad verdict must bar nothing.
func (p *progress) outageMayExplainTraffic() bool {
	stableWasWell := p.control.wasWellAlone || p.control.watched && !p.control.wasWorse
	return !p.traffic.watch.Controlled && (!stableWasWell || len(p.unexplainedStalls()) == 0)
}

// outageMayExplainFailures reports whether failures on hosts must bar nothing.
func (p *progress) outageMayExplainFailures() bool {
	return p.failedOnHosts(p.accusers()) != "" && p.isSparedAsFirst()
}

// isSparedAsFirst reports whether the stage has no stable release to show whether any program could have run. A later stage cannot leave
// that open for ever: only a verdict takes the release out of the earlier ones, and lets the one before it through. There a pause must do.
func (p *progress) isSparedAsFirst() bool {
	if p.Previous != nil {
		return false
	}
	// Other settings may have been the cause of an earlier failure.
	earlier := slices.DeleteFunc(p.unexplainedStalls(), func(r *api.Rollout) bool { return !proto.Equal(r.Release.Run, p.Release.Run) })
	return p.StageIndex == 0 || len(earlier) == 0 || p.soonAfter(earlier[len(earlier)-1])
}

func (p *progress) soonAfter(stalled *api.Rollout) bool {
	return fleet.Millis(p.Accepted.FleetMs-stalled.Ending.Ended.FleetMs) < LongStallPause
}

// unexplainedStalls returns the earlier rollouts that have gone badly without a control, newest first. It leaves out those of
// a build that has been barred since, because this one may be the fix.
func (p *progress) unexplainedStalls() []*api.Rollout {
	return slices.DeleteFunc(p.svc.WorseWithoutControl(p.Rollout), func(r *api.Rollout) bool { return p.svc.Barred(r.Release.Build) != nil })
}

// timeAlone is how long the stable release is watched alone.
func (p *progress) timeAlone() time.Duration {
	return fleet.Millis(p.Policy.Traffic.GetWarmUpMs()) + minTrafficWait
}

// shouldWatchStableAlone reports whether the first wave is to open without hosts.
func (p *progress) shouldWatchStableAlone() bool {
	return p.traffic.decides() && p.Previous != nil && p.Now()+p.timeAlone() < p.nextWaveDue() && len(p.unexplainedStalls()) > 1
}

func (p *progress) watchesStableAlone() bool {
	return len(p.Waves) == 1 && !track.InLastWave(p.Rollout) && p.assigned.IsEmpty() && fleet.Hosts(p.svc.WaveHosts).IsEmpty()
}

// fillFirstWave gives the first wave its hosts, once the stable release has been watched for long enough.
func (p *progress) fillFirstWave() Decision {
	opened := fleet.Millis(p.Waves[0].Opened.FleetMs)
	until := opened + p.timeAlone()
	if !p.control.wasWellAlone && !p.control.wasWorse { // Requests are rare, so they get up to half of the time that can be spared.
		until = max(until, opened+min(LongStallPause, (p.nextWaveDue()-opened)/2))
	}
	if p.Now() < until {
		return Decision{Wait: Waitf("the traffic of the stable build to show whether there is an outage").Until(until)}
	}
	if hosts := p.chooseWaveHosts(track.WaveSize(p.Rollout, 0)); !hosts.IsEmpty() {
		return Decision{Command: p.openWaveCommand(0, hosts)}
	}
	return Decision{Wait: Waitf("the build to reach the hosts of wave 1")}
}
