package rollout

import (
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	checkReturnsEvery = time.Second
	// maxRacksInSelector keeps the command that a status suggests short enough to paste.
	maxRacksInSelector = 100
)

// presence follows which of the fleet's hosts, racks and regions are silent, and since when. It knows nothing of rollouts.
type presence struct {
	*term
	// version and serial are those of the reports and the state from which silent was worked out.
	version, serial uint64
	silent          stopwatch
	// heard are the hosts that have reported at some time in this term.
	heard *roaring.Bitmap
	// relaysLost has the time at which each region lost its last relay. A region that has one is not in it, nor is one for which this
	// controller did not see it happen. hadRelay says which had one at the last update.
	relaysLost map[string]time.Duration
	hadRelay   map[string]bool
	// dark caches darkPlaces. It is nil when that must be worked out again.
	dark []darkPlace

	checkReturnsAt time.Duration
	returns        proposalSlot
	checkDrainsAt  time.Duration
	drains         proposalSlot
}

// A darkPlace is a region, or a rack of another region, of which no host reports.
type darkPlace struct {
	region, rack string
	hosts        *roaring.Bitmap
}

func (p *presence) update() {
	if p.silent.hosts != nil && p.version == p.reports.presenceVersion && p.serial == p.state.Serial() {
		return
	}
	p.version, p.serial, p.dark = p.reports.presenceVersion, p.state.Serial(), nil
	p.silent.update(p.now(), roaring.AndNot(p.state.AllHosts(), p.reports.Present()))
	p.heard.Or(p.reports.Present())
	p.noteLostRelays()
}

func (p *presence) noteLostRelays() {
	linked := map[string]bool{}
	for _, server := range p.state.MemberList().GetServers() {
		if server.Role != api.Role_ROLE_RELAY {
			continue
		}
		linked[server.Region] = linked[server.Region] || p.reports.hears(server.Name)
		if ago, known := p.cfg.LinkedAgo[server.Name]; known && p.hadRelay == nil && ago <= together {
			p.relaysLost[server.Region] = max(p.relaysLost[server.Region], p.began-ago)
		}
	}
	for region, hasRelay := range linked {
		if hasRelay {
			delete(p.relaysLost, region)
		} else if p.hadRelay[region] {
			p.relaysLost[region] = p.now()
		}
	}
	p.hadRelay = linked
}

func (p *presence) darkPlaces() []darkPlace {
	if p.dark != nil {
		return p.dark
	}
	isDark := func(hosts *roaring.Bitmap) bool { return !hosts.IsEmpty() && !hosts.Intersects(p.reports.Present()) }
	p.dark = []darkPlace{}
	for _, region := range p.state.Regions() {
		if isDark(region.Hosts) {
			p.dark = append(p.dark, darkPlace{region: region.Name, hosts: region.Hosts})
			continue
		}
		for _, rack := range region.Racks {
			if rack.Name != "" && isDark(rack.Hosts) {
				p.dark = append(p.dark, darkPlace{region.Name, rack.Name, rack.Hosts})
			}
		}
	}
	return p.dark
}

// describeDarkPlaces returns, for each region, the dark places that have some of a service's hosts. The selectors are the same for
// every service, so that one order does for all.
func (p *presence) describeDarkPlaces(counted *roaring.Bitmap) (described []*api.DarkPlace) {
	racks, hosts := map[string][]string{}, map[string]uint32{}
	for _, place := range p.darkPlaces() {
		dealtWith := place.hosts.AndCardinality(p.state.Excluded()) == place.hosts.GetCardinality()
		if !dealtWith && len(racks[place.region]) < maxRacksInSelector {
			racks[place.region] = append(racks[place.region], place.rack)
			hosts[place.region] += uint32(place.hosts.AndCardinality(counted))
		}
	}
	for _, region := range p.state.Regions() {
		if n := hosts[region.Name]; n > 0 {
			selector := "region=" + region.Name + fleet.Suffix(" rack=", strings.Join(racks[region.Name], ","))
			described = append(described, &api.DarkPlace{Region: region.Name, Selector: selector, Hosts: n})
		}
	}
	return described
}

// endExclusions includes the hosts that were excluded until they are back. A host is back once it reports, and holds or serves every
// build that it is to run. Until then a rollout could only wait for its download.
func (p *presence) endExclusions(out *Effects) {
	if p.now() < p.checkReturnsAt || !p.durability.mayDecide() {
		return
	}
	p.checkReturnsAt = p.now() + checkReturnsEvery
	back := roaring.And(p.state.ExcludedUntilBack(), p.reports.Present())
	for _, svc := range p.state.Services() {
		if back.IsEmpty() {
			return
		}
		for _, share := range fleet.Partition(svc.Goal) {
			if share.Release == nil {
				continue
			}
			followers := share.Followers(roaring.And(back, p.state.Members(svc)))
			followers.AndNot(p.reports.hosts(svc.Name(), api.Fact_KIND_HEALTHY, share.Release.Id))
			back.AndNot(roaring.AndNot(followers, p.reports.hosts(svc.Name(), api.Fact_KIND_HOLDS, share.Release.Build)))
		}
	}
	if !back.IsEmpty() {
		p.returns.propose(out, p.stamp, &Proposal{Command: &api.Command{Kind: &api.Command_HostsAreBack{HostsAreBack: fleet.EncodeHosts(back)}}})
	}
}
