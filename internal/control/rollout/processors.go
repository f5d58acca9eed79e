package rollout

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The variants of a bundle are different programs, and any one can have a fault that the others lack. So every early wave, every group of
// canaries and each side of a trial has hosts of each processor, and failures are weighed against the hosts of their own processor.

// divide returns the hosts that have each of several processors. It returns nothing unless there are several.
func (t *term) divide(hosts *roaring.Bitmap, processors []string) []members.Processor {
	if len(processors) < 2 {
		return nil
	}
	return slices.DeleteFunc(t.state.ByProcessor(hosts), func(p members.Processor) bool { return !slices.Contains(processors, p.Name) })
}

// hasEach reports whether some hosts include one of each share.
func hasEach(hosts *roaring.Bitmap, shares []members.Processor) bool {
	return !slices.ContainsFunc(shares, func(p members.Processor) bool { return !p.Hosts.Intersects(hosts) })
}

// byVariant divides some hosts by the variant that they run of the bake's release.
func (b *bake) byVariant(hosts *roaring.Bitmap) []members.Processor {
	return b.divide(hosts, b.processors)
}

func (t *term) processorsOf(service string, release *api.Release) []string {
	svc, err := t.state.Service(service)
	if err != nil {
		return nil
	}
	return fleet.ProcessorsOf(svc.Build(release.GetBuild()))
}

// tooManyOfOneVariant is tooMany for the hosts of each processor. One failure among several hosts may be an accident.
func (b *bake) tooManyOfOneVariant(failed *roaring.Bitmap) bool {
	return !failed.IsEmpty() && slices.ContainsFunc(b.byVariant(b.assigned), func(p members.Processor) bool {
		failures := int(failed.AndCardinality(p.Hosts))
		return failures > count(p.Hosts)/flakyOneIn && failures >= min(2, count(p.Hosts))
	})
}

// onSameVariant narrows some hosts to those that run the same variant as one of some others, if there are any.
func (b *bake) onSameVariant(hosts, others *roaring.Bitmap) *roaring.Bitmap {
	for _, p := range b.byVariant(roaring.Or(hosts, others)) {
		if p.Hosts.Intersects(others) && p.Hosts.Intersects(hosts) {
			return roaring.And(hosts, p.Hosts)
		}
	}
	return hosts
}

// mostTriesOfAVariant is how many hosts a wave tries a variant on, beyond its size, while none of them gets healthy.
const mostTriesOfAVariant = 3

// hostsOfEachVariant picks the first of n more hosts for an early wave, so that it has each variant. A verdict takes two hosts, so a wave
// with room takes two of each.
func (p *progress) hostsOfEachVariant(n int) *roaring.Bitmap {
	hosts, shares := roaring.New(), p.byVariant(p.counted)
	for _, share := range shares {
		lacking := min(2, max(1, n/len(shares))) - int(share.Hosts.AndCardinality(p.assigned))
		hosts.Or(p.hostsAmong(share.Hosts, min(lacking, n-count(hosts))))
	}
	return hosts
}

// hostsAmong picks up to n of some hosts for an early wave. It takes those on which the stable build keeps failing only if there are no others.
func (p *progress) hostsAmong(hosts *roaring.Bitmap, n int) *roaring.Bitmap {
	holding := roaring.And(hosts, p.holding)
	if sound := p.spreadOverRacks(roaring.AndNot(holding, p.evidence.flaky), n); !sound.IsEmpty() {
		return sound
	}
	return p.spreadOverRacks(holding, n)
}

// neededVariants returns the hosts of each processor, unless that is so rare that a success can do without it.
func (p *progress) neededVariants() []members.Processor {
	return slices.DeleteFunc(p.byVariant(p.counted), func(share members.Processor) bool {
		return count(share.Hosts) <= fleet.MayBeMissing(int(p.HostCount))
	})
}

// tryEachVariant keeps an early wave from baking until each of those is healthy on some host, and adds hosts for that.
func (p *progress) tryEachVariant() (d decision, tried bool) {
	if state.InLastWave(p.Rollout) || state.OpenWave(p.Rollout).PromotedBy != "" {
		return d, true
	}
	for _, share := range p.neededVariants() {
		if share.Hosts.Intersects(p.healthy) {
			continue
		}
		d.wait = waitf("wave %d of %d to have a healthy %s host", len(p.Waves), len(p.Policy.WavesPercent), share.Name)
		inWave := roaring.And(share.Hosts, state.Hosts(p.svc.WaveHosts))
		trying := roaring.AndNot(roaring.And(inWave, p.present), roaring.FastOr(p.waiting, p.cannotRun(), p.reported(api.Fact_KIND_BLOCKED, "")))
		mayAdd := p.mayChangeWave() && count(inWave) < mostTriesOfAVariant && (inWave.IsEmpty() || p.hadTimeForReports())
		if extra := p.hostsAmong(roaring.AndNot(share.Hosts, inWave), 1); mayAdd && trying.IsEmpty() && !extra.IsEmpty() {
			d.command = p.openWaveCommand(len(p.Waves)-1, extra)
			d.command.GetOpenWave().RestartBake = true
		}
		return d, false
	}
	return d, true
}

// byProcessor divides some canaries by the variant that they run of a commit's build.
func (k *canaries) byProcessor(hosts *roaring.Bitmap) []members.Processor {
	return k.divide(hosts, k.processors)
}

// groupsOfEachProcessor limits a number of groups, so that each can have a canary of each processor.
func (k *canaries) groupsOfEachProcessor(groups int, hosts *roaring.Bitmap) int {
	for _, p := range k.byProcessor(hosts) {
		groups = min(groups, count(p.Hosts))
	}
	return groups
}

// groupsAreMixed reports whether each group has a canary of each processor.
func (k *canaries) groupsAreMixed(hosts *roaring.Bitmap) bool {
	shares := k.byProcessor(hosts)
	return !slices.ContainsFunc(k.groups, func(g *canaryGroup) bool { return !g.Borrowed && !hasEach(g.hosts, shares) })
}

// sortByProcessor puts the cards of each processor together, so that dealing them gives some to everybody.
func sortByProcessor(deck []uint32, shares []members.Processor) {
	shareOf := func(host uint32) int {
		return slices.IndexFunc(shares, func(p members.Processor) bool { return p.Hosts.Contains(host) })
	}
	slices.SortStableFunc(deck, func(a, b uint32) int { return shareOf(a) - shareOf(b) })
}

// markPartialGroups finds the groups that could not try every variant now. They get no commit while another group could, nor
// if the waves cannot stand in for the canaries that they lack.
func (k *canaries) markPartialGroups(svc *state.Service) {
	if len(k.processors) < 2 {
		return
	}
	all := roaring.New()
	for _, g := range k.groups {
		if !g.Borrowed {
			all.Or(g.hosts)
		}
	}
	shares := k.byProcessor(all)
	anyIsWhole := slices.ContainsFunc(k.groups, func(g *canaryGroup) bool { return hasEach(g.trusted, shares) })
	for _, g := range k.groups {
		g.partial = (anyIsWhole || !wavesCanStandIn(svc)) && !g.Borrowed && !hasEach(g.trusted, shares)
	}
}

// trialHosts returns the canaries on which a round may run, and how many of its sides they can take at once. Those near the failures are
// preferred, for each processor that has enough there.
func (k *canaries) trialHosts(trusted, near *roaring.Bitmap, sides int) (shares []members.Processor, atOnce int) {
	if shares = k.byProcessor(trusted); len(shares) == 0 {
		shares = []members.Processor{{Hosts: trusted.Clone()}}
	}
	for _, p := range shares {
		sides = min(sides, count(p.Hosts))
	}
	for _, p := range shares {
		if int(p.Hosts.AndCardinality(near)) >= sides {
			p.Hosts.And(near)
		}
	}
	return shares, sides
}

func (s statusReader) variantStatuses(b *api.Build, sets hostSets) (statuses []*api.VariantStatus) {
	shares := s.divide(sets.hosts, fleet.ProcessorsOf(b))
	for _, v := range b.GetVariants() {
		hosts := roaring.New()
		if i := slices.IndexFunc(shares, func(p members.Processor) bool { return p.Name == v.Processor }); i >= 0 {
			hosts = shares[i].Hosts
		}
		statuses = append(statuses, &api.VariantStatus{Variant: proto.CloneOf(v), Counts: sets.within(hosts, nil)})
	}
	return statuses
}

// onlyFor continues a sentence about a commit's build, if that has been made for some processors.
func onlyFor(svc *state.Service, c *api.Commit) string {
	e := svc.Line().Entry(c)
	if e == nil {
		return ""
	}
	return fleet.Suffix(" for ", strings.Join(svc.MissingProcessors(e.Job().ID()), " and "))
}

// isDoubted reports whether a group could judge builds, or more of them, if its hosts showed that they work again.
func (g *canaryGroup) isDoubted() bool {
	return !g.live.Equals(g.trusted) && (g.trusted.IsEmpty() || g.partial)
}
