package tally

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/swarm"
)

// A directory is the whole fleet, as far as the swarm's layout depends on it.
type directory struct {
	version uint64
	hosts   []*api.Node // by number, with gaps
	absent  *roaring.Bitmap
	stores  []*api.Node

	shape     uint64 // rises when a layout may have changed
	unplanned bool   // some host may lack its neighbourhood
}

func (d *directory) reshape() { d.shape, d.unplanned = d.shape+1, true }

func (d *directory) update(nodes []*api.Node) error {
	for _, n := range nodes {
		if n.Number > fleet.MaxHostNumber {
			return fmt.Errorf("directory: %s has number %d, and the limit is %d", n.Name, n.Number, fleet.MaxHostNumber)
		}
		if short := int(n.Number) + 1 - len(d.hosts); short > 0 {
			d.hosts = append(d.hosts, make([]*api.Node, short)...)
		}
		if old := d.hosts[n.Number]; old == nil || old.Version < n.Version {
			d.hosts[n.Number], d.version = n, max(d.version, n.Version)
			d.reshape()
		}
	}
	return nil
}

func (d *directory) setAbsent(encoded []byte) error {
	absent, err := fleet.DecodeHosts(encoded)
	if err != nil {
		return fmt.Errorf("absent hosts: %w", err)
	}
	if !absent.Equals(d.absent) {
		d.absent, d.unplanned = absent, true
	}
	return nil
}

func (d *directory) setStores(servers []*api.Node) {
	stores := slices.DeleteFunc(slices.Clone(servers), func(n *api.Node) bool {
		return n.Role != api.Role_ROLE_STORE || n.Retired
	})
	if !slices.EqualFunc(stores, d.stores, func(a, b *api.Node) bool { return proto.Equal(a, b) }) {
		d.stores = stores
		d.reshape()
	}
}

// DirectoryVersion is what the relay greets a controller with.
func (r *Relay) DirectoryVersion() uint64 { return r.fleet.version }

// A Survey is a copy of what neighbourhoods depend on. Laying out a large fleet takes too long to hold up goals and
// permits for, so a Planner does it from the copy, on the side.
type Survey struct {
	shape  uint64
	hosts  []*api.Node
	absent *roaring.Bitmap
	stores []*api.Node
	swarms []surveyedSwarm
}

type surveyedSwarm struct {
	goal  *api.Goal
	local []Placement // as they stand
}

// A Placement is one host's neighbourhood in one service.
type Placement struct {
	host          *Host
	part          *part
	id            placeID
	neighbourhood *api.Neighbourhood
}

// A placeID is a digest of a neighbourhood, which is all that need be kept of one that has been sent.
type placeID [sha256.Size]byte

// Survey returns nil if no neighbourhood can have changed since the last survey.
func (r *Relay) Survey() *Survey {
	d := &r.fleet
	if !d.unplanned {
		return nil
	}
	d.unplanned = false
	local := map[*service][]Placement{}
	for h := range r.eachHost {
		for _, p := range h.parts {
			if p.member {
				local[p.service] = append(local[p.service], Placement{host: h, part: p, id: p.place})
			}
		}
	}
	// A host that is connected here is not absent, whatever the leader last heard.
	survey := &Survey{shape: d.shape, hosts: slices.Clone(d.hosts), absent: roaring.AndNot(d.absent, r.connected), stores: d.stores}
	for _, s := range r.services {
		if len(local[s]) > 0 {
			survey.swarms = append(survey.swarms, surveyedSwarm{s.goal, local[s]})
		}
	}
	return survey
}

// Place takes the outcome of the latest survey.
func (r *Relay) Place(placements []Placement) {
	for _, p := range placements {
		if p.part.member {
			p.part.place, p.part.unsentPlace = p.id, p.neighbourhood
			r.wake(p.host)
		}
	}
}

// A Planner turns one relay's surveys into placements. It remembers layouts, so that a host that merely connects costs
// little. The zero value is ready, and may be used while the Relay is.
type Planner struct {
	last  *Survey
	plans map[string]plan
}

type plan struct {
	hosts  []*api.Node
	layout *swarm.Layout
}

// Plan returns the neighbourhoods that differ from what their hosts have. The survey may be nil.
func (p *Planner) Plan(survey *Survey) []Placement {
	if survey == nil {
		return nil
	}
	var changed []Placement
	plans := map[string]plan{}
	for _, s := range survey.swarms {
		before := p.plans[s.goal.Service]
		now := p.revise(before, survey, s.goal)
		plans[s.goal.Service] = now
		for _, placed := range s.local {
			if now.layout == before.layout && placed.id != (placeID{}) {
				continue
			}
			n := now.layout.Neighbourhood(placed.host.node.Name)
			if n == nil {
				continue // the directory has yet to hear of this host
			}
			if id := idOf(n); id != placed.id {
				placed.id, placed.neighbourhood = id, n
				changed = append(changed, placed)
			}
		}
	}
	p.last, p.plans = survey, plans
	return changed
}

// revise returns the old plan if it still holds.
func (p *Planner) revise(old plan, survey *Survey, goal *api.Goal) plan {
	if old.layout != nil && survey.shape == p.last.shape && survey.absent.Equals(p.last.absent) {
		return old
	}
	var hosts []*api.Node
	for _, n := range survey.hosts {
		if n != nil && !n.Retired && fleet.Member(goal, n) && !survey.absent.Contains(n.Number) {
			hosts = append(hosts, n)
		}
	}
	if old.layout != nil && slices.Equal(hosts, old.hosts) && slices.Equal(survey.stores, p.last.stores) {
		return old
	}
	return plan{hosts, swarm.NewLayout(goal.Service, hosts, survey.stores)}
}

func idOf(n *api.Neighbourhood) placeID {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(n)
	if err != nil {
		panic("tally: a parsed message does not marshal: " + err.Error())
	}
	return sha256.Sum256(data)
}
