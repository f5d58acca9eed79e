package reports

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps the union of what the relays say up to date. The work follows the hosts that a summary changes, and not the fleet.
//
// A host that has just moved between relays appears at both, and one of them is out of date. It counts as healthy only if both say so.

// A sharedSet is a set of hosts that changes in place only until somebody has been given it.
type sharedSet struct {
	hosts *roaring.Bitmap
	lent  bool
}

func (s *sharedSet) lend() *roaring.Bitmap {
	s.lent = true
	return s.hosts
}

// replace makes those of the hosts among that are in the set exactly the hosts with. It reports whether that changed anything.
func (s *sharedSet) replace(among, with *roaring.Bitmap) bool {
	wanted := with.GetCardinality()
	kept := s.hosts.AndCardinality(with)
	loses := s.hosts.AndCardinality(among) > kept
	if !loses && kept == wanted {
		return false
	}
	if s.lent {
		s.hosts, s.lent = s.hosts.Clone(), false
	}
	if loses {
		s.hosts.AndNot(roaring.AndNot(roaring.And(s.hosts, among), with))
	}
	if kept < wanted {
		s.hosts.Or(with)
	}
	return true
}

// serviceReports is what all relays together say about one service.
type serviceReports struct {
	name string
	// facts has the present hosts of which each fact is true. No set is empty.
	facts map[fact]*sharedSet
	// version rises with every change.
	version uint64
	// IsBehind says that work has been postponed, and missedMoves that it includes hosts which came or went. See postponed.go.
	isBehind, missedMoves, isQueued bool
}

func (r *Relays) noteChange(service string) {
	r.asMerged(service).version++
	r.news.services[service] = true
}

// on brings a service's reports up to date, each relay's own too, and returns them.
func (r *Relays) on(service string) *serviceReports {
	s := r.asMerged(service)
	r.catchUp(s)
	return s
}

// relaysOn returns the relays, for reading what each says about a service.
func (r *Relays) relaysOn(service string) []*relayReport {
	r.on(service)
	return r.relays
}

func (r *Relays) asMerged(service string) *serviceReports {
	if r.merged[service] == nil {
		r.merged[service] = &serviceReports{name: service, facts: map[fact]*sharedSet{}}
	}
	return r.merged[service]
}

// relaysOf returns a relay, and the others at which any of some of its hosts are present too.
func (r *Relays) relaysOf(relay *relayReport, hosts *roaring.Bitmap) []*relayReport {
	relays := []*relayReport{relay}
	if twice := roaring.And(hosts, r.severalRelays); !twice.IsEmpty() {
		for _, other := range r.relays {
			if other != relay && other.present.Intersects(twice) {
				relays = append(relays, other)
			}
		}
	}
	return relays
}

// setPresent replaces the hosts that are present at a relay.
func (r *Relays) setPresent(relay *relayReport, present *roaring.Bitmap) {
	moved := roaring.Xor(relay.present, present)
	if moved.IsEmpty() {
		return
	}
	r.severalRelays.Or(roaring.FastAnd(moved, present, r.anyRelay.hosts))
	relays := r.relaysOf(relay, moved)
	relay.present = present

	once, twice := roaring.New(), roaring.New()
	for _, report := range relays {
		here := roaring.And(moved, report.present)
		twice.Or(roaring.And(once, here))
		once.Or(here)
	}
	r.anyRelay.replace(moved, once)
	r.severalRelays.AndNot(moved)
	r.severalRelays.Or(twice)
	r.thisWindow.Or(once)
	r.news.hosts.Or(moved)
	r.presenceVersion++
	r.postponed.relays = nil

	facts, affordable := r.factsChangedBy(relay, moved, relays)
	if !affordable {
		r.postponeMove(moved)
	}
	for f := range facts {
		r.mergeAgain(f.service, f.fact, moved, relays)
	}
}

type serviceFact struct {
	service string
	fact
}

// factsChangedBy returns the facts to be merged again after hosts have come to a relay or left it. It gives up once this step's budget is spent.
func (r *Relays) factsChangedBy(relay *relayReport, moved *roaring.Bitmap, relays []*relayReport) (facts map[serviceFact]bool, affordable bool) {
	facts, hosts := map[serviceFact]bool{}, fleet.Count(moved)
	for _, report := range relays {
		for service, said := range report.aggregates {
			for f, set := range said.facts {
				restsOnRelay := report == relay || f.needsEveryRelay()
				if restsOnRelay && set.intersects(moved) {
					facts[serviceFact{service, f}] = true
					r.workOnMoves += mergeWork + len(relays)
				}
				if r.workOnMoves += set.lookWork(hosts); r.workOnMoves > stepBudget {
					r.workOnMoves = stepBudget
					return nil, false
				}
			}
		}
	}
	return facts, true
}

// needsEveryRelay reports whether a fact is true of a host only if all the relays at which that is present say so.
func (f fact) needsEveryRelay() bool { return f.kind == api.Fact_KIND_HEALTHY }

// mergeAgain works out of which of some hosts a fact is true. They must be present at none but these relays. A relay can claim the whole
// fleet in a few bytes, so the work must follow the hosts of which the fact is said, and not those that are asked about.
func (r *Relays) mergeAgain(service string, f fact, among *roaring.Bitmap, relays []*relayReport) {
	holds, hosts := roaring.New(), fleet.Count(among)
	r.work += mergeWork + len(relays)
	for _, relay := range relays {
		set := relay.set(service, f)
		if set == nil {
			continue
		}
		r.work += mergeWork + set.lookWork(hosts)
		said := set.among(among)
		if among != relay.present {
			said.And(relay.present)
		}
		if holds.IsEmpty() {
			holds = said
		} else {
			holds.Or(said)
		}
	}
	if f.needsEveryRelay() && len(relays) > 1 {
		for _, relay := range relays {
			if !holds.Intersects(relay.present) {
				continue
			}
			denied := roaring.And(holds, relay.present)
			if set := relay.set(service, f); set != nil {
				denied.AndNot(set.all())
			}
			holds.AndNot(denied)
		}
	}

	facts := r.asMerged(service).facts
	if facts[f] == nil {
		facts[f] = &sharedSet{hosts: roaring.New()}
	}
	if facts[f].replace(among, holds) {
		r.noteChange(service)
	}
	if facts[f].hosts.IsEmpty() {
		delete(facts, f)
	}
}

// merge returns the present hosts of which a fact is true. The caller must not change the set.
func (r *Relays) merge(service string, f fact) *roaring.Bitmap {
	if set := r.on(service).facts[f]; set != nil {
		return set.lend()
	}
	return r.nobody
}

// union returns the present hosts of which any of the chosen facts is true.
func (r *Relays) union(service string, chosen func(fact) bool) *roaring.Bitmap {
	hosts := roaring.New()
	for f, set := range r.on(service).facts {
		if chosen(f) {
			hosts.Or(set.hosts)
		}
	}
	return hosts
}
