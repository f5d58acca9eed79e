package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file tells the hosts that a rollout's build may have taken down from those that an outage has. A rack or a region is in an
// outage if all of it has fallen silent together with a witness: something there that the build did not harm. See journal/lost-hosts.md.

// together is how far apart the leader may learn of losses that happened at the same moment.
const together = 2 * fleet.ReportLife

// exposure is what a leader has seen of how a rollout's hosts came to be silent.
type exposure struct {
	// exposed are the members that have reported while they were told to run the release. No other can have started it.
	exposed *roaring.Bitmap
	// seasoned are the hosts that were healthy halfway through the bake of an earlier wave, and at its end. halfway has the first
	// of those for the open wave, and waves is how many were open when that was noted.
	seasoned, halfway *roaring.Bitmap
	waves             int
	// inOutage are the exposed hosts whose present silence an outage explains.
	inOutage *roaring.Bitmap
	checkAt  time.Duration
}

// noteSeasoned must be called before the bake is brought up to date with a new wave.
func (p *progress) noteSeasoned() {
	e := &p.exposure
	if e.waves > 0 && len(p.Waves) > e.waves && p.Waves[e.waves-1].PromotedBy == "" {
		e.seasoned = roaring.AndNot(roaring.And(e.halfway, p.healthy), p.failed)
	}
	if ends, baking := state.BakedAt(p.Rollout); baking && p.now() < ends-fleet.Millis(p.Policy.BakeMs)/2 {
		e.halfway = p.healthy
	}
	e.waves = len(p.Waves)
}

func (p *progress) noteExposure() {
	e, present := &p.exposure, p.reports.Present()
	if e.exposed == nil { // An earlier leader may have heard any of them.
		e.exposed = p.toldAmong(roaring.Or(p.counted, state.Hosts(p.SlowHosts)))
	}
	e.exposed.Or(p.toldAmong(roaring.And(present, p.state.HostsIn(p.svc, int(p.StageIndex)))))
	e.inOutage.AndNot(present)
	if p.now() < e.checkAt || !p.hadTimeForReports() {
		return
	}
	e.checkAt = p.now() + checkSilenceEvery
	victims := p.possibleVictims()
	if victims.IsEmpty() {
		return
	}
	for _, place := range p.presence.darkPlaces() {
		if place.hosts.Intersects(victims) {
			e.inOutage.Or(p.lostWithAWitness(place, roaring.And(victims, place.hosts)))
		}
	}
}

// possibleVictims returns the silent hosts that no rule may take out of the count: the build could be what silenced them, or they
// have given evidence against it.
func (p *progress) possibleVictims() *roaring.Bitmap {
	explained := roaring.AndNot(p.exposure.inOutage, roaring.Or(p.evidence.gaveUp, p.evidence.recovered))
	return roaring.AndNot(roaring.AndNot(p.exposure.exposed, p.reports.Present()), explained)
}

// lostWithAWitness returns those of some hosts of a dark place that fell silent together with a witness.
func (p *progress) lostWithAWitness(place darkPlace, hosts *roaring.Bitmap) *roaring.Bitmap {
	silent, lost := &p.presence.silent, roaring.New()
	around := func(at, slack time.Duration) *roaring.Bitmap { return silent.joinedBetween(hosts, at-slack, at+slack) }

	if at, known := p.presence.relaysLost[place.region]; known && place.rack == "" {
		lost.Or(around(at, together))
	}

	// Canaries may run the same fault. A host that this leader has never heard may have been dead for long, unless the rollout counts it.
	bystanders := roaring.AndNot(place.hosts, roaring.Or(p.exposure.exposed, p.state.Canaries(p.svc)))
	bystanders.And(roaring.Or(p.presence.heard, p.counted))
	if !bystanders.IsEmpty() {
		lost.Or(around(silent.lastJoined(bystanders), together))
	}

	// In the last wave there may be no bystander. But a build does not take down, at one moment, hosts that started it a bake apart.
	if seasoned, bake := roaring.And(hosts, p.exposure.seasoned), fleet.Millis(p.Policy.BakeMs); !seasoned.IsEmpty() && bake > 0 {
		if atOnce := around(silent.lastJoined(seasoned), min(together, bake/2)); !roaring.AndNot(atOnce, seasoned).IsEmpty() {
			lost.Or(atOnce)
		}
	}
	return lost
}
