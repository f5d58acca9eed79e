package rollout

import (
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that falls silent or leaves after it has asked for a permit to start the build is a victim. It stays in the count, whoever else
// was lost with it, since a build that takes down a whole rack looks just like a power cut. See journal/count.md.

// leaverPatience gives a host's last reports time to bring about a verdict, before a rollout that still counts it makes way.
const leaverPatience = 10 * time.Second

// exposure is what a leader knows of which hosts may have run a rollout's release.
type exposure struct {
	// exposed are the hosts that may have asked for a permit while they were told to run the release. No other can have started it.
	// A report of the start would not do, since a build can take its host down before that is sent.
	exposed *roaring.Bitmap
	// asked are the hosts that may have asked since the last observation.
	asked *roaring.Bitmap
}

// newExposure starts from the log, since an earlier leader may have opened waves.
func (p *progress) newExposure() exposure {
	return exposure{exposed: roaring.AndNot(p.toldAmong(p.hostsOfStage()), p.notedAsSilentBeforeSwitch()), asked: roaring.New()}
}

// hostsOfStage returns the hosts that the rollout counts, and those that it would without an order or a rule.
func (p *progress) hostsOfStage() *roaring.Bitmap {
	return roaring.Or(p.countable, p.svc.HostsIn(int(p.StageIndex)))
}

func (p *progress) notedAsSilentBeforeSwitch() *roaring.Bitmap {
	if noted := p.HostNotes.GetSilentBeforeSwitch(); noted != nil {
		return fleet.Hosts(noted)
	}
	return fleet.Hosts(p.IgnoredHosts) // Version 0.5 has noted only these.
}

// silentBeforeSwitch returns the silent hosts that cannot have run the release. To a new leader every host is silent, so it adds none.
func (p *progress) silentBeforeSwitch() *roaring.Bitmap {
	hosts := p.notedAsSilentBeforeSwitch()
	if p.HadTimeForReports() {
		hosts = p.hostsOfStage()
	}
	hosts.AndNot(roaring.Or(p.Reports.Present(), p.exposure.exposed))
	return hosts
}

// toldAmong returns those of the rollout's hosts, counted or not, that are assigned the release now.
func (p *progress) toldAmong(hosts *roaring.Bitmap) *roaring.Bitmap {
	if !track.InLastWave(p.Rollout) {
		hosts = roaring.And(hosts, fleet.Hosts(p.svc.WaveHosts))
	}
	return roaring.AndNot(hosts, p.waiting)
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
	e := &p.exposure
	e.exposed.Or(p.toldAmong(roaring.Or(e.asked, p.reported(api.Fact_KIND_STARTED, p.Id))))
	e.asked.Clear()
}

// everFailed returns the hosts on which this leader or an earlier one has seen the release fail.
func (p *progress) everFailed() *roaring.Bitmap {
	return roaring.Or(p.failed, fleet.Hosts(p.HostNotes.GetFailed()))
}

// victims returns the silent hosts that no rule may take out of the count, because the build could be what silenced them.
func (p *progress) victims() *roaring.Bitmap {
	return roaring.AndNot(roaring.And(p.exposure.exposed, p.countable), p.Reports.Present())
}

// lastingVictims returns those that the next rollout may not count, and that have not just moved to another relay.
func (p *progress) lastingVictims() *roaring.Bitmap {
	victims := p.victims()
	lasting := roaring.And(victims, roaring.Or(p.leavers(), fleet.Hosts(p.HostNotes.GetVictims())))
	if p.svc.Spec.Policy.IgnoreSilent != nil {
		lasting.Or(p.presence.silent.joinedBy(victims, p.Now()-minAbsence))
	}
	return lasting
}

// makeWayForLostHosts ends a rollout that can only wait for its victims, if the next one would not count them and may start at once.
// Otherwise one lost rack would hold up every commit until the deadline. Nothing is barred: see track/hostloss.go for what follows.
func (p *progress) makeWayForLostHosts() {
	// Without the rule, whoever has ordered the rollout decides about its hosts too.
	isByOrder := p.ChosenBecause == "" && !p.SettingsOnly && p.StageIndex == 0
	awaitsOperator := p.PausedBy != "" || p.TryoutOf != "" || isByOrder && p.svc.Spec.Policy.IgnoreSilent == nil
	if awaitsOperator || !p.HadTimeForReports() || p.HostNotes.GetVictims() == nil {
		return
	}
	lost := p.lostForGood()
	if !track.CannotDoWithout(p.Rollout, fleet.Count(lost)) || !p.nextCanDoWithoutTheSilent() {
		return
	}
	if verdictMayCome := p.mostlySilentSince != 0 || !p.awaitsSecondLooks().IsEmpty(); verdictMayCome {
		return
	}
	p.fail(api.Cause_CAUSE_STALLED, fmt.Sprintf("it still counts hosts that were lost after their switch, which the next rollout will not (%s)", p.ListHosts(lost)))
	p.failure.GetFail().LostHosts, p.failure.GetFail().FailedHosts = true, fleet.EncodeHosts(p.victims())
}

// mayHaveToMakeWay reports whether the rollout will be rolled back unless its victims return. No further host is given the build meanwhile.
func (p *progress) mayHaveToMakeWay() bool {
	lost := roaring.And(p.victims(), p.counted)
	if p.svc.Spec.Policy.IgnoreSilent == nil {
		lost.And(p.leavers())
	}
	return track.CannotDoWithout(p.Rollout, fleet.Count(lost))
}

// lostForGood returns the victims on record that have left the fleet, or that the rule ignore_silent would take out of any other count.
func (p *progress) lostForGood() *roaring.Bitmap {
	noted := roaring.FastAnd(fleet.Hosts(p.HostNotes.GetVictims()), p.victims(), p.counted)
	lost := p.departures.joinedBy(noted, p.Now()-leaverPatience)
	if rule := p.svc.Spec.Policy.IgnoreSilent; rule != nil {
		lost.Or(p.presence.silent.joinedBy(noted, p.Now()-fleet.Millis(rule.AfterMs)))
	}
	return lost
}

func (p *progress) nextCanDoWithoutTheSilent() bool {
	hosts := roaring.And(p.svc.Countable(), p.svc.HostsIn(int(p.StageIndex)))
	silent := fleet.Count(roaring.AndNot(hosts, p.Reports.Present()))
	ignored := min(silent, p.svc.MayIgnoreSilent(hosts))
	return silent-ignored <= fleet.MayBeMissing(fleet.Count(hosts)-ignored)
}
