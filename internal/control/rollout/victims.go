package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file tells the hosts that a rollout's build may have taken down from those that an outage has. A host that falls silent after
// it has asked for a permit to start the build is a victim, and stays in the count. The exception is one that had become healthy, and has then fallen
// silent together with its whole rack or region. See journal/lost-hosts.md.

const (
	// The leader learns of losses that happened at one moment over some seconds. It takes them for one if they are within half a
	// bake, so that those of two waves never are, but allows at least the first of these times and at most the second.
	minTogether, maxTogether = fleet.ReportEvery + time.Second, 2 * fleet.ReportLife
	// leaverPatience gives a host's last reports time to bring about a verdict, before a rollout that still counts it makes way.
	leaverPatience = 10 * time.Second
)

// exposure is what a leader knows of how far each of a rollout's hosts had come when it was lost.
type exposure struct {
	// exposed are the hosts that may have asked for a permit while they were told to run the release. No other can have started it.
	// A report of the start would not do, since a build can take its host down before that is sent.
	exposed *roaring.Bitmap
	// asked are the hosts that may have asked since the last observation.
	asked *roaring.Bitmap
	// wasHealthy are the hosts that have been healthy on the release.
	wasHealthy *roaring.Bitmap
	// lostEarlier are the hosts that an earlier leader took for victims, and that have yet to report to this one.
	lostEarlier *roaring.Bitmap
	// inOutage are the hosts whose present silence an outage explains.
	inOutage *roaring.Bitmap

	// The rest is as of the last look, and the next is due at lookAt.
	lookAt time.Duration
	// lostTogether are the hosts that have fallen silent with their whole place, and witnessed those of them that did so with a host
	// which had either not been exposed, or had served an earlier wave's bake.
	lostTogether, witnessed *roaring.Bitmap
}

// newExposure starts from the log, since an earlier leader may have opened waves. The hosts of a wave that has begun to bake were healthy.
func (p *progress) newExposure() exposure {
	told := p.toldAmong(roaring.Or(p.counted, fleet.Hosts(p.HostNotes.GetSlow())))
	e := exposure{
		exposed: told, asked: roaring.New(), lostEarlier: fleet.Hosts(p.HostNotes.GetVictims()), wasHealthy: p.hostsOfFinishedWaves(),
		inOutage: roaring.New(), lostTogether: roaring.New(), witnessed: roaring.New(),
	}
	if track.OpenWave(p.Rollout).GetReached() != nil {
		e.wasHealthy.Or(p.assigned)
	}
	e.wasHealthy.AndNot(e.lostEarlier)
	return e
}

// toldAmong returns those of the rollout's hosts, counted or not, that are assigned the release now.
func (p *progress) toldAmong(hosts *roaring.Bitmap) *roaring.Bitmap {
	if !track.InLastWave(p.Rollout) {
		hosts = roaring.And(hosts, fleet.Hosts(p.svc.WaveHosts))
	}
	return roaring.AndNot(hosts, p.waiting)
}

func (p *progress) hostsOfFinishedWaves() *roaring.Bitmap {
	if finished := p.HostNotes.GetFinishedWaves(); len(finished) > 0 {
		return fleet.Hosts(finished[len(finished)-1])
	}
	return roaring.New()
}

// NoteAsks takes a relay's batch of requests for permits, before it is answered.
func (t *Term) NoteAsks(asks *api.AskBatch) {
	var hosts *roaring.Bitmap
	noted := map[*progress]bool{}
	for _, want := range asks.GetWanted() {
		tracker := t.trackers[want.GetService()]
		if tracker == nil || tracker.progress == nil || tracker.progress.Release.Id != want.Release || noted[tracker.progress] {
			continue
		}
		if hosts == nil {
			hosts = t.hostsThatAsk(asks)
		}
		tracker.progress.exposure.asked.Or(hosts)
		noted[tracker.progress] = true
	}
}

func (t *Term) hostsThatAsk(asks *api.AskBatch) *roaring.Bitmap {
	if len(asks.Hosts) > 0 && len(asks.Hosts) <= fleet.MaxAskingHostsBytes {
		if hosts, err := fleet.DecodeHosts(asks.Hosts); err == nil {
			return hosts
		}
	}
	return t.Reports.Present()
}

func (p *progress) noteExposure() {
	if p.exposure.exposed == nil {
		p.exposure = p.newExposure()
	}
	e, present := &p.exposure, p.Reports.Present()
	e.exposed.Or(p.toldAmong(roaring.And(p.countable, roaring.Or(e.asked, p.reported(api.Fact_KIND_STARTED, p.Id)))))
	e.asked.Clear()
	e.wasHealthy.Or(p.reported(api.Fact_KIND_HEALTHY, p.Release.Id))
	e.lostEarlier.AndNot(present)
	e.inOutage.AndNot(present)
	if p.Now() >= e.lookAt && p.HadTimeForReports() {
		e.lookAt = p.Now() + checkSilenceEvery
		p.lookForOutages()
	}
}

// everFailed returns the hosts on which this leader or an earlier one has seen the release fail.
func (p *progress) everFailed() *roaring.Bitmap {
	return roaring.Or(p.failed, fleet.Hosts(p.HostNotes.GetFailed()))
}

// victims returns the silent hosts that no rule may take out of the count, because the build could be what silenced them.
func (p *progress) victims() *roaring.Bitmap {
	victims := roaring.AndNot(roaring.And(p.exposure.exposed, p.countable), p.Reports.Present())
	victims.AndNot(p.exposure.inOutage)
	return victims
}

func (p *progress) together() time.Duration {
	return min(max(fleet.Millis(p.Policy.BakeMs)/2, minTogether), maxTogether)
}

// lookForOutages goes by places that have been dark for as long as the rule asks. A relay that dies darkens them for a moment too.
func (p *progress) lookForOutages() {
	e, rule, victims := &p.exposure, p.svc.Spec.Policy.IgnoreSilent, p.victims()
	e.lostTogether, e.witnessed = roaring.New(), roaring.New()
	if rule == nil || victims.IsEmpty() {
		return
	}
	for _, place := range p.presence.darkPlaces() {
		if !place.hosts.Intersects(victims) {
			continue
		}
		lostAt := p.presence.silent.lastJoined(place.hosts)
		lost := p.lostAtOnce(place, lostAt, victims)
		if e.lostTogether.Or(lost); !roaring.AndNot(lost, e.exposed).IsEmpty() || lost.Intersects(p.hostsOfFinishedWaves()) {
			e.witnessed.Or(lost)
		}
		if p.Now() >= lostAt+fleet.Millis(rule.AfterMs) {
			e.inOutage.Or(roaring.AndNot(roaring.And(lost, e.wasHealthy), p.everFailed()))
		}
	}
}

// lostAtOnce returns the hosts of a dark place that fell silent with the last of them. It returns none if that was a single host, or if
// the place had lost more hosts to the build before than a success could do without.
func (p *progress) lostAtOnce(place place, lostAt time.Duration, victims *roaring.Bitmap) *roaring.Bitmap {
	silent := roaring.And(place.hosts, p.presence.silent.hosts)
	earlier := roaring.FastOr(p.presence.silent.joinedBy(silent, lostAt-p.together()), p.exposure.lostEarlier)
	if lostAt <= p.Began+fleet.ReportLife { // This leader has not seen when they were lost.
		earlier.Or(fleet.Hosts(p.svc.IgnoredHosts))
	}
	lost := roaring.AndNot(silent, earlier)
	if fleet.Count(lost) < 2 || fleet.Count(roaring.FastAnd(silent, earlier, victims)) > fleet.MayBeMissing(fleet.Count(silent)) {
		return roaring.New()
	}
	return lost
}

// lastingVictims returns those that the next leader must know of: all but those whose place may yet turn out to be in an outage.
func (p *progress) lastingVictims() *roaring.Bitmap {
	e, victims := &p.exposure, p.victims()
	lasting := roaring.And(victims, p.leavers())
	if p.svc.Spec.Policy.IgnoreSilent != nil {
		lasting.Or(p.presence.silent.joinedBy(victims, p.Now()-p.together()))
		lasting.AndNot(roaring.And(e.lostTogether, e.wasHealthy))
	}
	return lasting
}

// makeWayForLostHosts ends a rollout that can only wait for its victims, if the next one would not count them and may start at once.
// Otherwise one rack that is lost while its hosts start would hold up every commit until the deadline. Nothing is barred.
func (p *progress) makeWayForLostHosts() {
	byOrder := p.ChosenBecause == "" && !p.SettingsOnly && p.StageIndex == 0
	if byOrder || p.PausedBy != "" || !p.HadTimeForReports() || !p.State.NotesHosts() {
		return
	}
	lost := p.lostForGood()
	if !p.cannotGoOnWithout(lost) || !p.nextCanDoWithoutTheSilent() {
		return
	}
	if verdictMayCome := p.mostlySilentSince != 0 || !p.awaitsSecondLooks().IsEmpty(); verdictMayCome {
		return
	}
	// The build may have taken down the hosts that no outage explains. So most must have survived it, this must not have happened in
	// the last rollout too, and unless one accident would explain it, another build must be waiting.
	unexplained := roaring.AndNot(lost, p.exposure.witnessed)
	if 2*fleet.Count(unexplained) > fleet.Count(p.assigned) || !unexplained.IsEmpty() && p.lastRolloutLostHosts() {
		return
	}
	if fleet.Count(unexplained) == 1 && (track.InLastWave(p.Rollout) || unexplained.Intersects(p.leavers())) {
		unexplained.Clear()
	} else if !unexplained.IsEmpty() && (p.StageIndex > 0 || !p.laterCommitWaits()) {
		return
	}
	p.fail(api.Cause_CAUSE_STALLED, fmt.Sprintf("it still counts hosts that were lost after their switch, which the next rollout will not (%s)", p.ListHosts(lost)))
	p.failure.GetFail().LostHosts, p.failure.GetFail().FailedHosts = true, fleet.EncodeHosts(unexplained)
}

// lostForGood returns the counted victims that have left the fleet, or that the rule ignore_silent would take out of any other count.
func (p *progress) lostForGood() *roaring.Bitmap {
	lost := p.departures.joinedBy(p.counted, p.Now()-leaverPatience)
	if rule := p.svc.Spec.Policy.IgnoreSilent; rule != nil {
		// Outages are found a moment after they are due.
		due := p.Now() - fleet.Millis(rule.AfterMs) - time.Second
		overdue := p.presence.silent.joinedBy(roaring.And(p.victims(), p.counted), due)
		if mayBeCleared := roaring.And(p.exposure.lostTogether, p.exposure.wasHealthy); p.presence.silent.lastJoined(p.exposure.lostTogether) > due {
			overdue.AndNot(mayBeCleared)
		}
		lost.Or(overdue)
	}
	return lost
}

// cannotGoOnWithout reports whether the rollout needs some of these hosts for its success, or for its open wave.
func (p *progress) cannotGoOnWithout(lost *roaring.Bitmap) bool {
	blocksWave := len(p.Waves) > 0 && !track.InLastWave(p.Rollout) && fleet.Count(lost) > mayBeReplaced(track.WaveSize(p.Rollout, len(p.Waves)-1))
	return blocksWave || fleet.Count(lost) > fleet.MayBeMissing(int(p.HostCount))
}

func (p *progress) nextCanDoWithoutTheSilent() bool {
	hosts := roaring.And(p.svc.Countable(), p.svc.HostsIn(int(p.StageIndex)))
	silent := fleet.Count(roaring.AndNot(hosts, p.Reports.Present()))
	ignored := min(silent, fleet.MayIgnore(p.svc.Spec.Policy, fleet.Count(hosts)))
	return silent-ignored <= fleet.MayBeMissing(fleet.Count(hosts)-ignored)
}

func (p *progress) lastRolloutLostHosts() bool {
	for _, r := range slices.Backward(p.svc.Rollouts) {
		if r.StageIndex == p.StageIndex && r.Ending != nil {
			return r.Ending.LostHosts
		}
	}
	return false
}
