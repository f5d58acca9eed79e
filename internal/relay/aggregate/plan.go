package aggregate

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A directory is the whole fleet, as far as the swarm's layout depends on it.
type directory struct {
	version uint64
	hosts   []*api.Node // by number, with gaps
	absent  *roaring.Bitmap
	stores  []*api.Node

	unplanned bool // some neighbourhood may have changed
}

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
			d.unplanned = true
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
		d.unplanned = true
	}
}

// DirectoryVersion is sent to a controller on connecting, so that it sends only the entries that are newer.
func (r *Relay) DirectoryVersion() uint64 { return r.fleet.version }

// A Survey is a copy of everything that neighbourhoods depend on. Laying out a large fleet takes long, so a Planner
// does it from this copy, while the relay goes on passing goals and permits.
type Survey struct {
	hosts   []*api.Node
	absent  *roaring.Bitmap
	stores  []*api.Node
	swarms  []surveyedSwarm
	regions map[string]bool // of the hosts that are connected
}

type surveyedSwarm struct {
	goal  *api.Goal
	local []Placement // the current placements of this relay's hosts
}

// A Placement is one host's neighbourhood in one service.
type Placement struct {
	host          *Host
	part          *part
	id            placeID
	neighbourhood *api.Neighbourhood
}

// A placeID is a digest of a neighbourhood. It is all that the relay keeps of one that has been sent.
type placeID [sha256.Size]byte

// Survey copies what a Planner needs to work out each host's neighbourhood, which is its peers and gateways in the
// swarm. It returns nil if none of that has changed since the last call.
func (r *Relay) Survey() *Survey {
	d := &r.fleet
	if !d.unplanned {
		return nil
	}
	d.unplanned = false
	local, regions := map[*service][]Placement{}, map[string]bool{}
	for h := range r.eachHost {
		if n := int(h.node.Number); n < len(d.hosts) && d.hosts[n] != nil {
			regions[d.hosts[n].Region] = true
		}
		for _, p := range h.parts {
			if p.member {
				local[p.service] = append(local[p.service], Placement{host: h, part: p, id: p.place})
			}
		}
	}
	if len(local) == 0 {
		return nil
	}
	// A host that is connected here is not absent, whatever the leader last heard.
	survey := &Survey{
		hosts: slices.Clone(d.hosts), absent: roaring.AndNot(d.absent, r.connected), stores: d.stores, regions: regions,
	}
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

// A Planner turns one relay's surveys into placements. It keeps each service's layout, and makes a new one only if a
// change affects it. The zero value is ready to use. It may run concurrently with the Relay.
type Planner struct {
	last  Survey
	plans map[string]plan
}

type plan struct {
	selector         *api.Selector
	selected, placed *roaring.Bitmap // the service's hosts, and those of them that are not absent
	layout           *swarm.Layout
	// Each of the goal's named groups has a swarm of its own too. groups is what groupsOf returned.
	groups       map[string]string
	groupLayouts []*swarm.Layout
}

// groupsOf returns the encoded hosts of each named group in a goal, such as a group of canaries. Stages are left out,
// since they all fetch the same builds.
func groupsOf(goal *api.Goal) map[string]string {
	groups := map[string]string{}
	for _, a := range goal.GetAssignments() {
		if a.Group != "" && !strings.HasPrefix(a.Group, fleet.StageGroupPrefix) {
			groups[a.Group] = string(a.Hosts)
		}
	}
	return groups
}

// neighbourhood returns a host's place in the service's swarm and in its group's, or nil if it has none.
func (p plan) neighbourhood(name string) *api.Neighbourhood {
	n := p.layout.Neighbourhood(name)
	for _, layout := range p.groupLayouts {
		if n != nil && n.Group == nil {
			n.Group = layout.Neighbourhood(name)
		}
	}
	return n
}

// Plan returns the neighbourhoods that differ from what their hosts have. The survey may be nil.
func (p *Planner) Plan(survey *Survey) []Placement {
	if survey == nil {
		return nil
	}
	var changed []Placement
	plans, updated := map[string]plan{}, p.changedHosts(survey)
	for _, s := range survey.swarms {
		before := p.plans[s.goal.Service]
		now := p.revise(before, survey, s.goal, updated)
		plans[s.goal.Service] = now
		for _, placed := range s.local {
			if now.layout == before.layout && placed.id != (placeID{}) {
				continue
			}
			n := now.neighbourhood(placed.host.node.Name)
			if n == nil {
				continue // the host is not in the directory yet
			}
			if id := idOf(n); id != placed.id {
				placed.id, placed.neighbourhood = id, n
				changed = append(changed, placed)
			}
		}
	}
	p.last, p.plans = *survey, plans
	return changed
}

// changedHosts returns the hosts whose entries have changed since the last survey.
func (p *Planner) changedHosts(survey *Survey) *roaring.Bitmap {
	updated := roaring.New()
	for i, n := range survey.hosts {
		if i >= len(p.last.hosts) || n != p.last.hosts[i] {
			updated.AddInt(i)
		}
	}
	return updated
}

// revise returns a plan with the old layout if that still holds.
func (p *Planner) revise(old plan, survey *Survey, goal *api.Goal, updated *roaring.Bitmap) plan {
	if old.layout == nil || !proto.Equal(goal.Hosts, old.selector) {
		old, updated = plan{selected: roaring.New()}, roaring.Flip(roaring.New(), 0, uint64(len(survey.hosts)))
	}
	next := plan{selector: goal.Hosts, selected: roaring.AndNot(old.selected, updated), layout: old.layout}
	next.groups, next.groupLayouts = groupsOf(goal), old.groupLayouts
	for number := range roaring.Values(updated) {
		if n := survey.hosts[number]; n != nil && !n.Retired && fleet.Member(goal, n) {
			next.selected.Add(number)
		}
	}
	next.placed = roaring.AndNot(next.selected, survey.absent)
	if old.layout != nil && next.placed.Equals(old.placed) && !next.placed.Intersects(updated) && maps.Equal(next.groups, old.groups) &&
		slices.Equal(survey.stores, p.last.stores) && maps.Equal(survey.regions, p.last.regions) {
		return next
	}
	next.layout = swarm.NewLayout(goal.Service, swarm.SeenFrom(survey.regions, survey.nodes(next.placed)), survey.stores)
	next.groupLayouts = nil
	for _, name := range slices.Sorted(maps.Keys(next.groups)) {
		if hosts, err := fleet.DecodeHosts([]byte(next.groups[name])); err == nil && hosts.Intersects(next.placed) {
			hosts.And(next.placed)
			next.groupLayouts = append(next.groupLayouts, swarm.NewLayout(goal.Service, survey.nodes(hosts), survey.stores))
		}
	}
	return next
}

func (s *Survey) nodes(hosts *roaring.Bitmap) (nodes []*api.Node) {
	for number := range roaring.Values(hosts) {
		nodes = append(nodes, s.hosts[number])
	}
	return nodes
}

func idOf(n *api.Neighbourhood) placeID {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(n)
	if err != nil {
		panic("aggregate: a parsed message does not marshal: " + err.Error())
	}
	return sha256.Sum256(data)
}
