package swarm

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math/bits"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// lanes is how many ways the pieces are dealt: piece i is in lane i % lanes.
	lanes = 8
	// rackRings and laneRings say how many rings, each in an order of its own, join a large rack's hosts and a
	// lane's doors. Two or more make a graph whose paths grow with the logarithm of its size.
	rackRings = 4
	laneRings = 2
	// farNeighbours bounds the regions that one gateway talks to.
	farNeighbours = 12
)

// A Layout places the hosts of one service. It does not change once made, and is safe for concurrent use.
//
// Every choice is made by hashing names, so a host that comes or goes moves few others, and services that run on the
// same hosts share their connections.
type Layout struct {
	service string
	places  map[string]*place
}

type place struct {
	node       *api.Node
	hash       uint64
	rack       *rack
	neighbours []*api.Node
}

type rack struct {
	hash   uint64
	region *region
	hosts  []*place
	doors  [lanes]*place
}

type region struct {
	name     string
	hosts    int
	racks    []*rack
	gateways [lanes]*place
}

// NewLayout arranges the hosts. The result does not depend on the order of either list.
func NewLayout(service string, hosts, stores []*api.Node) *Layout {
	l := &Layout{service: service, places: make(map[string]*place, len(hosts))}
	regions := l.group(hosts)
	for _, r := range regions {
		for _, k := range r.racks {
			k.arrange()
		}
		r.arrange()
	}
	for lane := range lanes {
		gateways := make([]*place, len(regions))
		for i, r := range regions {
			gateways[i] = r.gateways[lane]
		}
		join(gateways, farNeighbours/2, uint64(lane))
	}
	for _, s := range stores {
		attachStore(brief(s), regions)
	}
	return l
}

// SeenFrom returns those of the hosts on which the places in some regions depend: all that are there, and elsewhere only
// the racks that have gateways. A relay has no need to lay out the rest. It reuses the slice.
func SeenFrom(regions map[string]bool, hosts []*api.Node) []*api.Node {
	racks, seen := map[string][]string{}, map[[2]string]bool{}
	for _, h := range hosts {
		if key := [2]string{h.Region, h.Rack}; !regions[h.Region] && !seen[key] {
			seen[key], racks[h.Region] = true, append(racks[h.Region], h.Rack)
		}
	}
	clear(seen)
	for region, names := range racks {
		for _, name := range seat(names, hashName) {
			seen[[2]string{region, name}] = true
		}
	}
	return slices.DeleteFunc(hosts, func(h *api.Node) bool { return !regions[h.Region] && !seen[[2]string{h.Region, h.Rack}] })
}

// Neighbourhood returns the host's place, or nil if it has none.
func (l *Layout) Neighbourhood(name string) *api.Neighbourhood {
	p := l.places[name]
	if p == nil {
		return nil
	}
	region := p.rack.region
	n := &api.Neighbourhood{
		Service:     l.service,
		Neighbours:  distinct(slices.Clone(p.neighbours)),
		Doors:       names(p.rack.doors),
		RegionHosts: 1 << bits.Len(uint(region.hosts-1)),
	}
	if slices.Contains(region.gateways[:], p) {
		n.Gateways = names(region.gateways)
	}
	return n
}

// group sorts the hosts into racks and regions, and returns the regions by name.
func (l *Layout) group(hosts []*api.Node) []*region {
	regions := map[string]*region{}
	racks := map[[2]string]*rack{}
	for _, h := range hosts {
		if l.places[h.Name] != nil {
			continue
		}
		r := regions[h.Region]
		if r == nil {
			r = &region{name: h.Region}
			regions[h.Region] = r
		}
		k := racks[[2]string{h.Region, h.Rack}]
		if k == nil {
			k = &rack{hash: hashName(h.Rack), region: r}
			racks[[2]string{h.Region, h.Rack}] = k
			r.racks = append(r.racks, k)
		}
		p := &place{node: brief(h), hash: hashName(h.Name), rack: k}
		l.places[h.Name] = p
		k.hosts = append(k.hosts, p)
		r.hosts++
	}
	return slices.SortedFunc(maps.Values(regions), func(a, b *region) int { return cmp.Compare(a.name, b.name) })
}

func (k *rack) arrange() {
	k.doors = seat(k.hosts, func(p *place) uint64 { return p.hash })
	join(k.hosts, rackRings, 0)
	joinAll(k.doors[:])
}

func (r *region) arrange() {
	for lane, k := range seat(r.racks, func(k *rack) uint64 { return k.hash }) {
		r.gateways[lane] = k.doors[lane]
	}
	joinAll(r.gateways[:])
	doors := make([]*place, len(r.racks))
	for lane := range lanes {
		for i, k := range r.racks {
			doors[i] = k.doors[lane]
		}
		join(doors, laneRings, uint64(lane))
	}
}

// attachStore gives the store every gateway of its own region, and for each lane one gateway elsewhere. With more, the
// far regions would crowd the store's own out of its link; they can feed each other.
func attachStore(store *api.Node, regions []*region) {
	var others []*region
	for _, r := range regions {
		if r.name != store.Region {
			others = append(others, r)
			continue
		}
		for _, g := range r.gateways {
			g.neighbours = append(g.neighbours, store)
		}
	}
	if len(others) == 0 {
		return
	}
	for lane, r := range seat(others, func(r *region) uint64 { return hashName(r.name) ^ hashName(store.Name) }) {
		r.gateways[lane].neighbours = append(r.gateways[lane].neighbours, store)
	}
}

// seat gives each lane to the candidate that hashes highest for it, among those with the fewest lanes so far.
func seat[T comparable](candidates []T, hash func(T) uint64) (seats [lanes]T) {
	for lane := range seats {
		seated := seats[lane-lane%len(candidates) : lane]
		var highest uint64
		for _, c := range candidates {
			if h := mix(hash(c) + uint64(lane)); h >= highest && !slices.Contains(seated, c) {
				seats[lane], highest = c, h
			}
		}
	}
	return seats
}

// join links the places in rings, or each to all the others if that takes hardly more links. It reorders them.
func join(places []*place, rings int, salt uint64) {
	if len(places) <= 2*rings+2 {
		joinAll(places)
		return
	}
	for ring := range uint64(rings) {
		key := mix(salt<<8 | ring)
		slices.SortFunc(places, func(a, b *place) int { return cmp.Compare(mix(a.hash^key), mix(b.hash^key)) })
		for i, p := range places {
			// In a small group the rings often meet, which would leave some hosts with too few links.
			step := 1
			for step < len(places)/2 && slices.Contains(p.neighbours, places[(i+step)%len(places)].node) {
				step++
			}
			link(p, places[(i+step)%len(places)])
		}
	}
}

func joinAll(places []*place) {
	for i, a := range places {
		for _, b := range places[:i] {
			link(a, b)
		}
	}
}

func link(a, b *place) {
	if a != b {
		a.neighbours = append(a.neighbours, b.node)
		b.neighbours = append(b.neighbours, a.node)
	}
}

func brief(n *api.Node) *api.Node {
	return &api.Node{Name: n.Name, Role: n.Role, Region: n.Region, Rack: n.Rack, Address: n.Address}
}

// distinct sorts the nodes by name, and drops repeats.
func distinct(nodes []*api.Node) []*api.Node {
	slices.SortStableFunc(nodes, func(a, b *api.Node) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return slices.CompactFunc(nodes, func(a, b *api.Node) bool { return a.GetName() == b.GetName() })
}

func names(seats [lanes]*place) []string {
	list := make([]string, lanes)
	for lane, p := range seats {
		list[lane] = p.node.Name
	}
	return list
}

// hashName is FNV-1a, mixed so that names which differ in one letter land far apart.
func hashName(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return mix(h.Sum64())
}

// mix is the finaliser of SplitMix64: a one-to-one scramble.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
