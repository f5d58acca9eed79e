package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// Machines that were copied from one host take turns on its connection, so its proof speaks for only one of them. Such a host is missing
// from a success, as a silent one is.

// noteCopies keeps a finding for the rest of the rollout, since a relay passes it on only while one of the copies is connected to it.
func (p *progress) noteCopies() {
	p.copied = roaring.And(p.counted, roaring.Or(p.copied, p.reports.hostsWithAny(aboutHosts, api.Fact_KIND_CLONED)))
}

// copiesPreventSuccess reports whether too few other hosts are left.
func (p *progress) copiesPreventSuccess() bool {
	return !p.copied.IsEmpty() && count(p.counted)-count(p.copied) < state.Needed(p.Rollout)
}

func (p *progress) waitForCopies() decision {
	return decision{wait: waitf("`hosts exclude` of %s: several machines run under that identity, and only one of them can be watched",
		p.listHosts(p.copied))}
}
