package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A served bake outlasts a reboot only if that can be put down to the host. A build may take longer than a bake to bring its hosts down.
// So when more of a wave's hosts have gone down after their bake than chance explains, they are retested: the rollout goes no further
// until they have run the release for longer than they had before. If the build is the cause they go down again, and that is a failure.
// A wrong guess costs that time, and blames nothing. See journal/served-bakes.md.

// retestMarginOneIn lengthens a retest by one part in this many, since a fault need not take the same time twice.
const retestMarginOneIn = 4

// timeReboots notes when this leader first heard that each host had gone down.
func (p *progress) timeReboots() {
	hosts := p.reported(api.Fact_KIND_WENT_DOWN_AFTER_BAKE, p.Release.Rollout)
	if p.attestation != nil { // A relay could leave the fact out, but not the proof.
		hosts = roaring.Or(hosts, p.attestation.provenByEarlierBake)
	}
	if p.rebooted.hosts != nil {
		hosts = roaring.Or(hosts, p.rebooted.hosts)
	}
	p.rebooted.update(p.now(), roaring.And(hosts, p.assigned))
	p.downTwice.update(p.now(), p.evidence.wentDown.Clone())
	if early := p.reported(api.Fact_KIND_WENT_DOWN_BEFORE_BAKE, p.Release.Rollout); !early.IsEmpty() {
		// A host counts a failure if it goes down on the release.
		p.downOnOldBuild.Or(roaring.And(roaring.AndNot(early, p.failures.atLeast(1)), p.counted))
	}
}

// awaitRetest begins a retest or waits for one, unless the open wave may finish without.
func (p *progress) awaitRetest() (d decision, waiting bool) {
	if state.OpenWave(p.Rollout).PromotedBy != "" {
		return decision{}, false
	}
	if retest := p.dueRetest(); retest != nil {
		return decision{command: &api.Command{Kind: &api.Command_Retest{Retest: retest}}}, true
	}
	if p.now() >= p.retestEnds() {
		return decision{}, false
	}
	hosts := p.listHosts(state.Hosts(p.Retest.Hosts))
	return decision{wait: waitf("hosts that went down after their bake to run the build for as long again (%s)", hosts).until(p.retestEnds())}, true
}

func (p *progress) retestEnds() time.Duration { return fleet.Millis(p.Retest.GetUntilFleetMs()) }

// dueRetest returns the retest of the first wave that needs one, or nil. No host is retested twice, so retests come to an end.
func (p *progress) dueRetest() *api.Retest {
	untested := roaring.AndNot(p.rebooted.hosts, state.Hosts(p.Retest.GetHosts()))
	if untested.IsEmpty() {
		return nil
	}
	for i, wave := range p.Waves {
		hosts, opened := p.hostsAddedBy(i), fleet.Millis(wave.Opened.FleetMs)
		rebooted := roaring.And(hosts, untested)
		// One reboot is an accident, provided that the wave has another host to show it.
		accidents := min(max(1, count(hosts)/flakyOneIn), count(hosts)-1)
		if rebooted.IsEmpty() || count(rebooted) <= accidents+p.routineReboots(hosts, opened) {
			continue
		}
		back := p.rebooted.lastJoined(rebooted)
		ranAtMost := back - opened
		return &api.Retest{Hosts: fleet.EncodeHosts(rebooted), UntilFleetMs: (back + ranAtMost + ranAtMost/retestMarginOneIn).Milliseconds()}
	}
	return nil
}

// hostsAddedBy returns the assigned hosts that are in this wave, and in none before it.
func (p *progress) hostsAddedBy(wave int) *roaring.Bitmap {
	upTo := func(wave int) *roaring.Bitmap {
		switch {
		case wave == len(p.Waves)-1:
			return p.assigned
		case wave < 0 || wave >= len(p.FinishedWaveHosts):
			return roaring.New()
		}
		return roaring.And(p.assigned, state.Hosts(p.FinishedWaveHosts[wave]))
	}
	return roaring.AndNot(upTo(wave), upTo(wave-1))
}

// routineReboots is how many of a wave's reboots the control explains: twice its rate, region by region. The control is every host
// until it has served its bake. It runs the old build, or must outlast its reboot anyway, by a whole bake of its own.
func (p *progress) routineReboots(wave *roaring.Bitmap, opened time.Duration) int {
	control := roaring.AndNot(p.reported(api.Fact_KIND_WENT_DOWN_BEFORE_BAKE, p.Release.Rollout), p.rebooted.hosts)
	var expected float64
	for _, region := range p.state.Regions() {
		if all := roaring.And(region.Hosts, p.counted); !all.IsEmpty() {
			expected += float64(all.AndCardinality(wave)*all.AndCardinality(control)) / float64(count(all))
		}
	}
	bake := fleet.Millis(p.Policy.BakeMs)
	controlLasted := fleet.Millis(state.OpenWave(p.Rollout).Opened.FleetMs-p.Waves[0].Opened.FleetMs) + bake
	if sinceBake := p.now() - opened - bake; sinceBake > controlLasted && controlLasted > 0 {
		expected *= float64(sinceBake) / float64(controlLasted)
	}
	return int(2 * expected)
}

// rebootsMayExplainFailures reports whether a verdict rests on second losses that may well be the hosts' own. The rollout is then rolled
// back all the same, but its build is not barred.
func (p *progress) rebootsMayExplainFailures() bool {
	doubtful := roaring.And(p.accusers(), p.evidence.wentDown)
	if !p.oldBuildGoesDownAsOften() {
		doubtful.And(p.outlastedTheirRetest())
	}
	return !doubtful.IsEmpty() && p.whyBadBy(roaring.AndNot(p.accusers(), doubtful)) == ""
}

// oldBuildGoesDownAsOften reports whether hosts have failed on the release at no more than twice the rate at which they went down
// before they were assigned it. One reboot gives no rate.
func (p *progress) oldBuildGoesDownAsOften() bool {
	hostSeconds := func(hosts *roaring.Bitmap, since *api.Wave) float64 {
		return float64(count(hosts)) * (p.now() - fleet.Millis(since.Opened.FleetMs)).Seconds()
	}
	var onRelease float64
	for i, wave := range p.Waves {
		onRelease += hostSeconds(p.hostsAddedBy(i), wave)
	}
	onOldBuild := hostSeconds(p.counted, p.Waves[0]) - onRelease
	control := count(p.downOnOldBuild)
	return control > 1 && onOldBuild > 0 && float64(p.failures.sum(p.assigned))/onRelease <= 2*float64(control)/onOldBuild
}

// outlastedTheirRetest returns the hosts that ran for over twice as long before their second loss as before their first. A fault that takes
// its time does not explain that, and the rollout was still going only for the retests of others. This excuses no two rollouts in a row.
func (p *progress) outlastedTheirRetest() *roaring.Bitmap {
	hosts := roaring.New()
	if len(timeouts(p.svc)) > 0 {
		return hosts
	}
	retested := roaring.FastAnd(state.Hosts(p.Retest.GetHosts()), p.rebooted.hosts, p.downTwice.hosts)
	for i, wave := range p.Waves {
		for host := range roaring.Values(roaring.And(retested, p.hostsAddedBy(i))) {
			back := p.rebooted.since(host)
			if p.downTwice.since(host)-back > 2*(back-fleet.Millis(wave.Opened.FleetMs)) {
				hosts.Add(host)
			}
		}
	}
	return hosts
}
