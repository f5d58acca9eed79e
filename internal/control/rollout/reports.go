package rollout

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// absenceWindow is how long a host must be silent, at least, before the swarm is laid out without it.
	absenceWindow = 5 * time.Second

	// maxAggregateEntries bounds each of an aggregate's facts, flows and troubles.
	maxAggregateEntries = 1024
)

// A census merges what the relays say about the hosts. Relays are not trusted: a lie here can delay a rollout or end
// it, but a success rests on proofs.
type reports struct {
	relays []*relayView // by name
	// Some relay hears each host in once, and several each in twice. Both are nil while they are out of date.
	once, twice *roaring.Bitmap
	merged      map[string]map[fact]*roaring.Bitmap
	// changes counts the news about each service, and about presence under "".
	changes map[string]uint64

	// The hosts heard in this window and the one before.
	heard, heardBefore *roaring.Bitmap
	windowEnds         time.Duration
	windowsPassed      int
}

type relayView struct {
	name       string
	present    *roaring.Bitmap
	aggregates map[string]*aggregate
	// bytes is the encoded size of all the aggregates. An honest relay's fit in one message, as its first summary must.
	bytes int
}

type aggregate struct {
	facts    map[fact]*claimed
	troubles map[uint32]string
	flows    []*api.Flow
	bytes    int // its encoded size
}

// claimed is the hosts of which one relay says that a fact holds.
type claimed struct {
	encoded []byte
	hosts   *roaring.Bitmap
	// heard are those of them that the relay also says are present, as of when that was the set among.
	heard, among *roaring.Bitmap
}

type fact struct {
	kind    api.Fact_Kind
	subject string
	count   uint32
}

func newReports(now time.Duration) *reports {
	return &reports{
		merged: map[string]map[fact]*roaring.Bitmap{}, changes: map[string]uint64{},
		heard: roaring.New(), heardBefore: roaring.New(), windowEnds: now + absenceWindow,
	}
}

// Summary takes a relay's news.
func (l *Leader) Summary(relay string, s *api.Summary) error {
	c := l.reports
	i, known := slices.BinarySearchFunc(c.relays, relay,
		func(v *relayView, name string) int { return cmp.Compare(v.name, name) })
	if !known {
		c.relays = slices.Insert(c.relays, i, &relayView{name: relay, present: roaring.New(), aggregates: map[string]*aggregate{}})
	}
	view := c.relays[i]

	if s.PresentHosts != nil {
		present, err := fleet.DecodeHosts(s.PresentHosts)
		if err != nil {
			return err
		}
		view.present = present
		c.presenceChanged()
	}
	for _, t := range s.Aggregates {
		if _, err := l.state.Service(t.Service); err != nil {
			continue
		}
		old := cmp.Or(view.aggregates[t.Service], &aggregate{})
		parsed, err := parseAggregate(t, old)
		if err != nil {
			return fmt.Errorf("the aggregate of %s: %w", t.Service, err)
		}
		if view.bytes += parsed.bytes - old.bytes; view.bytes > fleet.MaxToLeaderBytes {
			return fmt.Errorf("its aggregates add up to more than %d bytes", fleet.MaxToLeaderBytes)
		}
		view.aggregates[t.Service] = parsed
		maps.DeleteFunc(c.merged[t.Service], func(f fact, _ *roaring.Bitmap) bool { return parsed.facts[f] != old.facts[f] })
		c.changes[t.Service]++
	}
	return nil
}

// parseAggregate keeps the sets that have not changed, which in a large fleet is most of the work.
func parseAggregate(t *api.Aggregate, old *aggregate) (*aggregate, error) {
	if max(len(t.Facts), len(t.Flows), len(t.Troubles)) > maxAggregateEntries {
		return nil, errors.New("it has too many entries")
	}
	parsed := &aggregate{facts: map[fact]*claimed{}, troubles: map[uint32]string{}, flows: t.Flows, bytes: proto.Size(t)}
	for host, trouble := range t.Troubles {
		parsed.troubles[host] = strings.Clone(fleet.Line(trouble, fleet.MaxTroubleBytes))
	}
	for _, set := range t.Facts {
		f := fact{set.Fact.GetKind(), set.Fact.GetSubject(), set.Fact.GetCount()}
		if same := old.facts[f]; same != nil && bytes.Equal(same.encoded, set.Hosts) {
			parsed.facts[f] = same
			continue
		}
		hosts, err := fleet.DecodeHosts(set.Hosts)
		if err != nil {
			return nil, err
		}
		parsed.facts[f] = &claimed{encoded: set.Hosts, hosts: hosts}
	}
	return parsed, nil
}

// RelayLost forgets all that a relay has said.
func (l *Leader) RelayLost(relay string) {
	c := l.reports
	c.relays = slices.DeleteFunc(c.relays, func(v *relayView) bool { return v.name == relay })
	c.presenceChanged()
}

func (c *reports) presenceChanged() {
	c.once, c.twice = nil, nil
	clear(c.merged)
	c.changes[""]++
}

// present is every host that some relay hears. The caller must not change the set.
func (c *reports) present() *roaring.Bitmap {
	if c.once == nil {
		c.once, c.twice = roaring.New(), roaring.New()
		for _, view := range c.relays {
			c.twice.Or(roaring.And(c.once, view.present))
			c.once.Or(view.present)
		}
		c.heard.Or(c.once)
	}
	return c.once
}

// heardTwice is the hosts that several relays hear.
func (c *reports) heardTwice() *roaring.Bitmap {
	c.present()
	return c.twice
}

// hosts returns the hosts of which a fact holds. The caller must not change the set.
func (c *reports) hosts(service string, kind api.Fact_Kind, subject string) *roaring.Bitmap {
	return c.merge(service, fact{kind: kind, subject: subject})
}

// failures returns how often a rollout's release has failed on the hosts that are heard.
func (c *reports) failures(service, rollout string) (counts failureCounts) {
	atLeast := roaring.New()
	for n := len(counts); n > 0; n-- {
		if exactly := c.merge(service, fact{api.Fact_KIND_FAILURES, rollout, uint32(n)}); !exactly.IsEmpty() {
			atLeast = roaring.Or(atLeast, exactly)
		}
		counts[n-1] = atLeast
	}
	return counts
}

// failuresOn returns one host's count, without building any set.
func (c *reports) failuresOn(host uint32, service, rollout string) uint32 {
	n := uint32(fleet.MaxFailuresReported)
	for n > 0 && !c.merge(service, fact{api.Fact_KIND_FAILURES, rollout, n}).Contains(host) {
		n--
	}
	return n
}

// failureCounts holds, at index i, the hosts with more than i failures. The sets are shared, and must not be changed.
type failureCounts [fleet.MaxFailuresReported]*roaring.Bitmap

func (f failureCounts) atLeast(n int) *roaring.Bitmap { return f[n-1] }

// sum adds up the failures of some hosts.
func (f failureCounts) sum(hosts *roaring.Bitmap) (total uint32) {
	for _, set := range f {
		total += uint32(set.AndCardinality(hosts))
	}
	return total
}

// merge joins what the relays say about one fact.
//
// A host that has just changed relay is in two relays' sums, and one of them is stale. It is healthy only if both say so.
func (c *reports) merge(service string, f fact) *roaring.Bitmap {
	if set := c.merged[service][f]; set != nil {
		return set
	}
	sets := make([]*roaring.Bitmap, len(c.relays))
	for i, view := range c.relays {
		sets[i] = view.says(service, f)
	}
	set := roaring.FastOr(sets...)
	if f.kind == api.Fact_KIND_HEALTHY && set.Intersects(c.heardTwice()) {
		doubtful := roaring.And(set, c.heardTwice())
		for i, view := range c.relays {
			set.AndNot(roaring.AndNot(roaring.And(doubtful, view.present), sets[i]))
		}
	}
	if c.merged[service] == nil {
		c.merged[service] = map[fact]*roaring.Bitmap{}
	}
	c.merged[service][f] = set
	return set
}

// says returns the hosts that the relay hears, and of which it says that a fact holds.
func (v *relayView) says(service string, f fact) *roaring.Bitmap {
	t := v.aggregates[service]
	if t == nil || t.facts[f] == nil {
		return roaring.New()
	}
	set := t.facts[f]
	if set.among != v.present {
		set.heard, set.among = roaring.And(set.hosts, v.present), v.present
	}
	return set.heard
}

// trouble returns a host's own account of what is wrong, if it has given one.
func (c *reports) trouble(service string, host uint32) string {
	for _, view := range c.relays {
		if t := view.aggregates[service]; t != nil && t.troubles[host] != "" {
			return t.troubles[host]
		}
	}
	return ""
}

// flow sums how a build has reached the hosts of one region, or of all if region is empty.
func (c *reports) flow(service, build, region string) *api.Flow {
	sum := &api.Flow{Build: build, Region: region}
	for _, view := range c.relays {
		t := view.aggregates[service]
		if t == nil {
			continue
		}
		for _, f := range t.flows {
			if f.Build == build && (region == "" || f.Region == region) {
				sum.DoneBytes += f.DoneBytes
				sum.RackBytes += f.RackBytes
				sum.RegionBytes += f.RegionBytes
				sum.WanBytes += f.WanBytes
				sum.StoreBytes += f.StoreBytes
			}
		}
	}
	return sum
}

func (c *reports) age(now time.Duration) {
	if present := c.present(); now >= c.windowEnds {
		c.heardBefore, c.heard = c.heard, present.Clone()
		c.windowEnds = now + absenceWindow
		c.windowsPassed++
	}
}

// Present returns the hosts that some relay hears. The caller must not change the set.
func (l *Leader) Present() *roaring.Bitmap { return l.reports.present() }

// Absent returns the hosts that the swarm should do without, or nil if this leader has not listened for long enough.
func (l *Leader) Absent() *roaring.Bitmap {
	if l.reports.windowsPassed == 0 {
		return nil
	}
	absent := roaring.AndNot(l.state.AllHosts(), l.reports.present())
	absent.AndNot(l.reports.heard)
	absent.AndNot(l.reports.heardBefore)
	return absent
}
