package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// absenceWindow is how long a host must be silent, at least, before the swarm is laid out without it.
	absenceWindow = 5 * time.Second

	maxFactsPerTally = 1024
	maxFlowsPerTally = 1024
)

// A census merges what the relays say about the hosts. Relays are not trusted: a lie here can delay a rollout or end
// it, but a success rests on proofs.
type census struct {
	relays []*relayView // by name
	// present is every host that some relay hears.
	present *roaring.Bitmap
	merged  map[string]map[fact]*roaring.Bitmap
	// changes counts the news about each service, and about presence under "".
	changes map[string]uint64

	// The hosts heard in this window and the one before.
	heard, heardBefore *roaring.Bitmap
	windowEnds         time.Duration
	windowsPassed      int
}

type relayView struct {
	name    string
	present *roaring.Bitmap
	tallies map[string]*tally
}

type tally struct {
	facts    map[fact]*roaring.Bitmap
	troubles map[uint32]string
	flows    []*api.Flow
}

type fact struct {
	kind    api.Fact_Kind
	subject string
}

func newCensus(now time.Duration) *census {
	return &census{
		present: roaring.New(), merged: map[string]map[fact]*roaring.Bitmap{}, changes: map[string]uint64{},
		heard: roaring.New(), heardBefore: roaring.New(), windowEnds: now + absenceWindow,
	}
}

// Summary takes a relay's news.
func (l *Leader) Summary(relay string, s *api.Summary) error {
	c := l.census
	i, known := slices.BinarySearchFunc(c.relays, relay, func(v *relayView, name string) int { return cmp.Compare(v.name, name) })
	if !known {
		c.relays = slices.Insert(c.relays, i, &relayView{name: relay, present: roaring.New(), tallies: map[string]*tally{}})
	}
	view := c.relays[i]

	if s.PresentHosts != nil {
		present, err := fleet.DecodeHosts(s.PresentHosts)
		if err != nil {
			return err
		}
		view.present = present
		c.recount()
	}
	for _, t := range s.Tallies {
		if _, err := l.state.Service(t.Service); err != nil {
			continue
		}
		parsed, err := parseTally(t)
		if err != nil {
			return fmt.Errorf("the tally of %s: %w", t.Service, err)
		}
		view.tallies[t.Service] = parsed
		delete(c.merged, t.Service)
		c.changes[t.Service]++
	}
	return nil
}

func parseTally(t *api.Tally) (*tally, error) {
	if len(t.Facts) > maxFactsPerTally || len(t.Flows) > maxFlowsPerTally {
		return nil, errors.New("it has too many entries")
	}
	parsed := &tally{facts: map[fact]*roaring.Bitmap{}, troubles: t.Troubles, flows: t.Flows}
	for _, set := range t.Facts {
		hosts, err := fleet.DecodeHosts(set.Hosts)
		if err != nil {
			return nil, err
		}
		parsed.facts[fact{set.Fact.GetKind(), set.Fact.GetSubject()}] = hosts
	}
	return parsed, nil
}

// RelayLost forgets all that a relay has said.
func (l *Leader) RelayLost(relay string) {
	c := l.census
	c.relays = slices.DeleteFunc(c.relays, func(v *relayView) bool { return v.name == relay })
	c.recount()
}

func (c *census) recount() {
	c.present = roaring.New()
	for _, view := range c.relays {
		c.present.Or(view.present)
	}
	c.heard.Or(c.present)
	clear(c.merged)
	c.changes[""]++
}

// hosts returns the hosts of which a fact holds. The caller must not change the set.
//
// A host that has just changed relay is in two relays' sums, and one of them is stale. It is healthy only if both say so.
func (c *census) hosts(service string, kind api.Fact_Kind, subject string) *roaring.Bitmap {
	f := fact{kind, subject}
	if set := c.merged[service][f]; set != nil {
		return set
	}
	set, denied := roaring.New(), roaring.New()
	for _, view := range c.relays {
		said := roaring.New()
		if t := view.tallies[service]; t != nil && t.facts[f] != nil {
			said = t.facts[f]
		}
		set.Or(roaring.And(said, view.present))
		if kind == api.Fact_KIND_HEALTHY {
			denied.Or(roaring.AndNot(view.present, said))
		}
	}
	set.AndNot(denied)
	if c.merged[service] == nil {
		c.merged[service] = map[fact]*roaring.Bitmap{}
	}
	c.merged[service][f] = set
	return set
}

// trouble returns a host's own account of what is wrong, if it has given one.
func (c *census) trouble(service string, host uint32) string {
	for _, view := range c.relays {
		if t := view.tallies[service]; t != nil && t.troubles[host] != "" {
			return t.troubles[host][:min(len(t.troubles[host]), fleet.MaxTroubleBytes)]
		}
	}
	return ""
}

// flow sums how a build has reached the hosts of one region, or of all if region is empty.
func (c *census) flow(service, build, region string) *api.Flow {
	sum := &api.Flow{Build: build, Region: region}
	for _, view := range c.relays {
		t := view.tallies[service]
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

func (c *census) age(now time.Duration) {
	if now >= c.windowEnds {
		c.heardBefore, c.heard = c.heard, c.present.Clone()
		c.windowEnds = now + absenceWindow
		c.windowsPassed++
	}
}

// Present returns the hosts that some relay hears. The caller must not change the set.
func (l *Leader) Present() *roaring.Bitmap { return l.census.present }

// Absent returns the hosts that the swarm should do without, or nil if this leader has not listened for long enough.
func (l *Leader) Absent() *roaring.Bitmap {
	if l.census.windowsPassed == 0 {
		return nil
	}
	absent := l.state.AllHosts()
	absent.AndNot(l.census.heard)
	absent.AndNot(l.census.heardBefore)
	return absent
}
