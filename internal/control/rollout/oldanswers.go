package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Prometheus keeps its connections open. Behind any front but http, it therefore goes on scraping a program that has been replaced, and
// its samples are fresh and yet about the old build. So a wave's comparisons count only from when its old programs have exited.

// mainPortPatience bounds that wait for a service whose only such port is its main one. Its clients may rightly keep an old program for
// hours, and its figures need not come through that port.
const mainPortPatience = 2 * time.Minute

// hostsWithOldAnswers returns the wave's hosts on which an old program may still be scraped, unless they are too few to matter.
func (p *progress) hostsWithOldAnswers() *roaring.Bitmap {
	reached := track.OpenWave(p.Rollout).GetReached()
	if len(p.comparisons) == 0 || reached == nil {
		return roaring.New()
	}
	hosts := roaring.And(p.healthy, p.reported(api.Fact_KIND_OLD_PROGRAM_ANSWERS, ""))
	waitIsOver := !fleet.NamedPortKeepsConnections(p.Previous.GetRun()) && p.Now() > fleet.Millis(reached.FleetMs)+mainPortPatience
	if waitIsOver || !p.tooMany(hosts) {
		hosts.Clear()
	}
	return hosts
}

func (p *progress) timeOldAnswers() {
	if !p.hostsWithOldAnswers().IsEmpty() {
		p.oldAnsweredAt = p.Now()
	}
}

// samplesCountFrom returns when the hosts of the open wave, which must have begun to bake, came to answer with the new build alone.
func (p *progress) samplesCountFrom() time.Duration {
	return max(fleet.Millis(track.OpenWave(p.Rollout).Reached.FleetMs), p.oldAnsweredAt)
}
