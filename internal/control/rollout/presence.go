package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// canariesKeptFor is how long the set of all services' canaries is used before it is worked out again.
	canariesKeptFor = 10 * time.Second
	// restPerChange is how long an update is put off for each host that came or went in the last. A stolen relay can claim and drop
	// the whole fleet in every summary.
	restPerChange = 2 * time.Microsecond
)

// presence follows which of the fleet's hosts, racks and regions are silent, and since when. It knows nothing of rollouts. A new
// leader starts timing afresh, so a failover can only make a rule slower.
type presence struct {
	*Term
	// reportsVersion and nodesVersion are those from which silent was worked out.
	reportsVersion, nodesVersion uint64
	silent                       stopwatch
	restsUntil                   time.Duration
	// dark caches darkPlaces. It is nil when that must be worked out again.
	dark []place

	canaries      *roaring.Bitmap
	canariesUntil time.Duration
}

// A place is a rack or, if that is empty, a whole region.
type place struct {
	region, rack string
	hosts        *roaring.Bitmap
}

func (p *presence) update() {
	unchanged := p.reportsVersion == p.Reports.VersionOfPresence() && p.nodesVersion == p.State.NewestNodeVersion()
	if p.silent.hosts != nil && (unchanged || p.Now() < p.restsUntil) {
		return
	}
	p.reportsVersion, p.nodesVersion, p.dark = p.Reports.VersionOfPresence(), p.State.NewestNodeVersion(), nil
	changes := p.silent.update(p.Now(), roaring.AndNot(p.State.AllHosts(), p.Reports.Present()))
	p.restsUntil = p.Now() + (time.Duration(changes) * restPerChange).Truncate(time.Millisecond)
}

// darkPlaces returns the regions and racks in which no host reports, each region before its racks. Canaries are left out of account,
// since they are not counted, and are often kept running when their rack is taken out of service.
func (p *presence) darkPlaces() []place {
	if p.dark != nil {
		return p.dark
	}
	p.dark = []place{}
	silent, live := p.silent.hosts, roaring.AndNot(p.Reports.Present(), p.allCanaries())
	for _, region := range p.State.Regions() {
		if region.Hosts.Intersects(silent) && !region.Hosts.Intersects(live) {
			p.dark = append(p.dark, place{region: region.Name, hosts: region.Hosts})
		}
		for _, i := range p.State.RacksWith(region, silent) {
			if rack := region.Racks[i]; rack.Name != "" && !rack.Hosts.Intersects(live) {
				p.dark = append(p.dark, place{region.Name, rack.Name, rack.Hosts})
			}
		}
	}
	return p.dark
}

// inDarkPlaces returns the hosts whose silence a power cut would explain, since others beside them are silent and none reports.
func (p *presence) inDarkPlaces() *roaring.Bitmap {
	hosts := roaring.New()
	for _, place := range p.darkPlaces() {
		if fleet.Count(place.hosts) > 1 {
			hosts.Or(place.hosts)
		}
	}
	return hosts
}

func (p *presence) allCanaries() *roaring.Bitmap {
	if p.canaries == nil || p.Now() >= p.canariesUntil {
		p.canaries, p.canariesUntil = roaring.New(), p.Now()+canariesKeptFor
		for _, svc := range p.State.Services() {
			if svc.Spec.GetPolicy().GetCanary() != nil {
				p.canaries.Or(svc.Canaries())
			}
		}
	}
	return p.canaries
}
