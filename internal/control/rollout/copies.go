package rollout

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Machines that were copied from one host take turns on its connection, so its proof speaks for only one of them. Such a host is missing
// from a success, as a silent one is.

// copiesAway is how long a finding is kept when no relay reports it. A relay does so only while one of the copies is connected to it.
const copiesAway = time.Minute

func (p *progress) noteCopies() {
	for host := range roaring.Values(p.Reports.Cloned()) {
		p.copiedAt[host] = p.Now()
	}
	maps.DeleteFunc(p.copiedAt, func(_ uint32, at time.Duration) bool { return p.Now() > at+copiesAway })
	p.copied = roaring.And(p.counted, roaring.BitmapOf(slices.Collect(maps.Keys(p.copiedAt))...))
}

// copiesPreventSuccess reports whether too few other hosts are left.
func (p *progress) copiesPreventSuccess() bool {
	return !p.copied.IsEmpty() && fleet.Count(p.counted)-fleet.Count(p.copied) < track.Needed(p.Rollout)
}

func (p *progress) waitForCopies() Decision {
	return Decision{Wait: Waitf("`hosts exclude` of %s: several machines run under that identity, and only one of them can be watched",
		p.ListHosts(p.copied))}
}
