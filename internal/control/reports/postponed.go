package reports

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A summary of a few bytes can change every fact of every service, and rollbacks and permits wait while the leader merges those. So work
// beyond a budget is postponed, and done a service at a time in later steps. Whoever reads a service's reports first has its postponed
// work done, so no answer differs. See journal/idle-services.md.

// Work is counted in looks at a small set. It is not timed, so that a simulation can be replayed.
const (
	mergeWork = 16 // to merge what one relay says of one fact
	parseWork = 32 // to decode and keep one entry of an aggregate
	// serviceWork is for the examination that follows a change in a service's reports.
	serviceWork = 512
	// A look at a large set counts once more for so many hosts of a list, or of a bitmap.
	listedPerLook, mappedPerLook = 8, 32

	// stepBudget is some milliseconds of work. Each step has that for hosts that come and go, again for the postponed work of urgent
	// services, and again for that of any. Each summary has summaryBudget for its aggregates, which other relays cannot use up.
	stepBudget    = 128 << 10
	summaryBudget = stepBudget / 2

	// An aggregate that waits takes its encoded size, and about unreadEntryBytes for each entry.
	maxUnreadBytes, unreadEntryBytes = 2 * fleet.MaxToLeaderBytes, 128
)

// postponed has the services with work to be done. They are gone through in passes.
type postponed struct {
	thisPass, nextPass []*serviceReports
	// moved has every host that has come or gone without some service's being merged again. lately has those since this pass began.
	moved, lately *roaring.Bitmap
	// relays, unless it is nil, has those at which any of moved is present.
	relays []*relayReport
}

// unreadAggregates are the latest that one relay has sent of one service. Either may be zero.
type unreadAggregates struct{ whole, partial unreadAggregate }

type unreadAggregate struct {
	*api.Aggregate
	bytes int
}

func entriesIn(t *api.Aggregate) int {
	return len(t.GetFacts()) + len(t.GetFlows()) + len(t.GetTroubles())
}

func (p *postponed) add(s *serviceReports) {
	if s.isBehind = true; !s.isQueued {
		s.isQueued, p.nextPass = true, append(p.nextPass, s)
	}
}

// postponeMove leaves it to each service to merge its facts about some hosts again.
func (r *Relays) postponeMove(hosts *roaring.Bitmap) {
	p := &r.postponed
	p.moved.Or(hosts)
	p.lately.Or(hosts)
	queued := len(p.nextPass)
	for _, s := range r.merged {
		s.missedMoves = true
		p.add(s)
	}
	slices.SortFunc(p.nextPass[queued:], func(a, b *serviceReports) int { return cmp.Compare(a.name, b.name) })
}

func (r *Relays) postponeAggregate(report *relayReport, t *api.Aggregate) error {
	unread := report.unread[t.Service]
	report.unreadBytes -= unread.whole.bytes + unread.partial.bytes
	next := unreadAggregate{t, proto.Size(t) + unreadEntryBytes*entriesIn(t)}
	if t.OnlyHosts == nil {
		unread = unreadAggregates{whole: next}
	} else {
		unread.partial = next
	}
	report.unread[t.Service] = unread
	r.postponed.add(r.asMerged(t.Service))
	if report.unreadBytes += unread.whole.bytes + unread.partial.bytes; report.unreadBytes > maxUnreadBytes {
		return fmt.Errorf("those that wait add up to more than %d bytes", maxUnreadBytes)
	}
	return nil
}

// catchUp does all the postponed work of one service.
func (r *Relays) catchUp(s *serviceReports) {
	if !s.isBehind {
		return
	}
	if s.missedMoves {
		r.mergeMoved(s)
	}
	for _, report := range r.relays {
		r.readAggregates(report, s.name)
	}
	r.work += serviceWork + len(r.relays)
	s.isBehind, s.missedMoves = false, false
}

func (r *Relays) mergeMoved(s *serviceReports) {
	p := &r.postponed
	if p.relays == nil {
		p.relays = slices.DeleteFunc(slices.Clone(r.relays), func(report *relayReport) bool { return !report.present.Intersects(p.moved) })
	}
	facts, moved := map[fact]bool{}, fleet.Count(p.moved)
	for f, set := range s.facts {
		if r.work++; set.hosts.Intersects(p.moved) {
			facts[f] = true
		}
	}
	for _, report := range p.relays {
		for f, set := range cmp.Or(report.aggregates[s.name], &aggregate{}).facts {
			if r.work += set.lookWork(moved); !facts[f] && set.intersects(p.moved) {
				facts[f] = true
			}
		}
	}
	for f := range facts {
		r.mergeAgain(s.name, f, p.moved, p.relays)
	}
}

func (r *Relays) readAggregates(report *relayReport, service string) {
	unread, waits := report.unread[service]
	if !waits {
		return
	}
	delete(report.unread, service)
	for _, t := range []unreadAggregate{unread.whole, unread.partial} {
		if report.unreadBytes -= t.bytes; t.Aggregate == nil || report.fault != nil {
			continue
		}
		if err := r.takeAggregate(report, t.Aggregate); err != nil {
			report.fault = fmt.Errorf("the aggregate of %s: %w", service, err)
		}
	}
}

// RelayFault returns what was found wrong with a relay's aggregate after Summary had returned. After an error, call RelayLost.
func (r *Relays) RelayFault(relay string) error {
	if i, known := r.position(relay); known {
		return r.relays[i].fault
	}
	return nil
}

// DoPostponed does one step's share of the postponed work.
func (r *Relays) DoPostponed(isUrgent func(service string) bool) {
	p := &r.postponed
	r.workOnMoves = 0
	for _, isChosen := range []func(string) bool{isUrgent, func(string) bool { return true }} {
		limit := r.work + stepBudget
		finish := func(s *serviceReports) bool {
			if r.work < limit && isChosen(s.name) {
				r.catchUp(s)
			}
			s.isQueued = s.isBehind
			return !s.isQueued
		}
		p.thisPass = slices.DeleteFunc(p.thisPass, finish)
		p.nextPass = slices.DeleteFunc(p.nextPass, finish)
	}
	if len(p.thisPass) == 0 && !p.moved.IsEmpty() {
		*p = postponed{thisPass: p.nextPass, moved: p.lately, lately: roaring.New()}
	}
}

// IsBehind reports whether reading a service's reports would do postponed work.
func (r *Relays) IsBehind(service string) bool { return r.asMerged(service).isBehind }

// lookWork is the work of comparing the set with so many hosts.
func (set *factHosts) lookWork(hosts int) int {
	return 1 + max(len(set.list)/listedPerLook, min(set.count, hosts)/mappedPerLook)
}
