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

// Without a control, an outage of the traffic looks just like a bad build, so the first such finding only stalls the rollout. But some faults
// show only once every host has the build. So a later one ends the build's tries (undecided.go), if the stable release has done well in
// between. A pause shows nothing, since an outage can outlast it.
//
// A build may also harm its control, as when it overloads a database. So from the third rollout on, the first wave has no hosts at
// first, and the stable release is watched alone.

// controlHistory is what a leader has seen of the hosts that ran the stable release during a rollout's early waves.
type controlHistory struct{ watched, wasWorse, wasWellAlone, hadNoTimeAlone bool }

func (p *progress) watchControl() {
	c, seen := &p.control, p.traffic.watch
	c.watched = c.watched || !track.InLastWave(p.Rollout) && seen.ControlRequests > 0
	c.wasWorse = c.wasWorse || seen.ControlIsWorse || seen.ControlFails
	if len(p.Waves) == 0 {
		c.hadNoTimeAlone = p.traffic.decides() && p.Previous != nil && p.Now()+p.timeAlone() >= p.nextWaveDue()
	}
	if p.watchesStableAlone() {
		c.wasWellAlone = !c.wasWorse && seen.ControlRequests >= traffic.MinPast
	}
}

// outageMayExplainTraffic reports whether bad traffic says too little to end the build's tries.
func (p *progress) outageMayExplainTraffic() bool {
	stableWasWell := p.control.wasWellAlone || p.control.watched && !p.control.wasWorse
	return !p.traffic.watch.Controlled && (!stableWasWell || len(p.unexplainedStalls()) == 0)
}

// outageMayExplainFailures reports the same of failures on hosts.
func (p *progress) outageMayExplainFailures() bool {
	return p.failedOnHosts(p.accusers()) != "" && p.isSparedAsFirst()
}

// isSparedAsFirst reports whether the stage has no stable release to show whether any program could have run. A later stage cannot leave
// that open for ever, since every release behind this one waits. There a person is asked after a pause.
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
// a build that has since been barred or left to a person, because this one may be the fix.
func (p *progress) unexplainedStalls() []*api.Rollout {
	return slices.DeleteFunc(p.svc.WorseWithoutControl(p.Rollout), func(r *api.Rollout) bool {
		isLeftToPerson := r.Release.Build != p.Release.Build && AwaitsPerson(p.svc, r.Release.Build) != nil
		return isLeftToPerson || p.svc.Barred(r.Release.Build) != nil
	})
}

// timeAlone is how long the stable release is watched alone.
func (p *progress) timeAlone() time.Duration {
	return fleet.Millis(p.Policy.Traffic.GetWarmUpMs()) + minTrafficWait
}

// shouldWatchStableAlone reports whether the first wave is to open without hosts.
func (p *progress) shouldWatchStableAlone() bool {
	return p.traffic.decides() && p.Previous != nil && p.Now()+p.timeAlone() < p.nextWaveDue() && len(p.unexplainedStalls()) > 1
}

// hadNoTimeToWatchAlone reports whether the deadline keeps every further try of this rollout from learning more than the last two have.
func (p *progress) hadNoTimeToWatchAlone() bool {
	return p.control.hadNoTimeAlone && len(p.unexplainedStalls()) > 1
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
