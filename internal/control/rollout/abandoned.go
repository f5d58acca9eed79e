package rollout

import (
	"cmp"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file holds the train while most hosts have given up on the stable release, and serve an earlier one. Later commits carry its
// fault, which outlasts a bake, and each success would take the hosts further from the last sound release. But any commit may be the
// fix. So each new head gets one try, on the first wave, for as long as the stable release lasted. See journal/abandoned-stable.md.

// maxWatch bounds that try, and so the delay of a fix.
const maxWatch = 5 * time.Minute

// An abandonment is the leader's note that most hosts of the first stage have given up on its stable release. The zero value means
// that they have not. A new leader finds it again, with a longer time.
type abandonment struct {
	rollout string
	// lasted is the time from the opening of that rollout's last wave until then, in which the release failed several times.
	lasted time.Duration
	// lastSeenOff is when most hosts were last not healthy on the release.
	lastSeenOff time.Duration
}

func (a *abandonment) observe(t *Term, svc *state.Service) {
	r := svc.Rollout(svc.Stable().GetRollout())
	if r.GetPrevious() == nil || len(r.Waves) == 0 {
		*a = abandonment{}
		return
	}
	reporting := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
		return t.Reports.Hosts(svc.Name(), kind, subject)
	}
	failing := reporting(api.Fact_KIND_KEEPS_FAILING, r.Id)
	if failing.IsEmpty() {
		*a = abandonment{}
		return
	}
	// Where the earlier release keeps failing too, the cause is an outage.
	counted := svc.CountedIn(0)
	failing = roaring.AndNot(roaring.And(failing, counted), reporting(api.Fact_KIND_KEEPS_FAILING, r.Previous.Rollout))
	most := func(hosts *roaring.Bitmap) bool { return 2*int(hosts.AndCardinality(failing)) > fleet.Count(counted) }
	onStable := reporting(api.Fact_KIND_HEALTHY, svc.Stable().Id)
	onAnother := roaring.AndNot(t.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_HEALTHY), onStable)
	switch known := a.rollout == r.Id; {
	case !known && most(reporting(api.Fact_KIND_GAVE_UP, r.Id)) && most(onAnother):
		opened := track.OpenWave(r).Opened // The fleet's clock may have missed some idle time, if this controller has restarted.
		lastedMs := max(t.Stamp.FleetMs-opened.FleetMs, t.Stamp.WallUnixMs-opened.WallUnixMs)
		*a = abandonment{rollout: r.Id, lasted: fleet.Millis(lastedMs), lastSeenOff: t.Now()}
	case !known || !most(failing):
		*a = abandonment{}
	case !most(onStable):
		a.lastSeenOff = t.Now()
	case t.Now() > a.lastSeenOff+a.lasted/2 || a.lasted/2 > maxWatch:
		// Hosts try the release again now and then. This time it has outlived its fault, which an outage may have caused, or else
		// that is too slow to wait for.
		*a = abandonment{}
	}
}

// holdsTrain returns the wait for a fix, once the newest commit has had its try.
func (a abandonment) holdsTrain(svc *state.Service, head uint64) Wait {
	last := svc.Latest()
	cause := last.GetEnding().GetCause()
	failed := cause == api.Cause_CAUSE_STALLED || cause == api.Cause_CAUSE_INCIDENT
	if a.rollout == "" || !failed || last.ToSeq != head {
		return Wait{}
	}
	held := Waitf("a fix or a rollback: most hosts have given up on the stable build, and the newest commit has failed too")
	held.NeedsFix = true
	return held
}

// watchForFault returns the wait for the first wave to outlast the abandoned release, or none. It is called once a wave
// has baked. The abandoned release came so far too, so only a failure from then on may be its fault.
func (p *progress) watchForFault() Wait {
	p.mayCarryFault = p.abandoned.rollout != "" && p.ChosenBecause != ""
	if !p.mayCarryFault || len(p.Waves) != 1 || p.Waves[0].PromotedBy != "" {
		return Wait{}
	}
	began := fleet.Millis(cmp.Or(p.Waves[0].Reached, p.Waves[0].Opened).FleetMs)
	if ends := began + min(p.abandoned.lasted, maxWatch, fleet.TimeAllowed(p.Policy)/4); p.Now() < ends {
		return Waitf("wave 1 to outlast the stable build, on which most hosts have given up").Until(ends)
	}
	return Wait{}
}
