package swarm

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// lanes is how many ways the pieces are dealt: piece i is in lane i % lanes.
	lanes = 8
	// rackRings and laneRings say how many rings join a rack's hosts and a lane's rack gateways. A host shares its link evenly
	// among those who ask, so with more neighbours each piece takes longer at each hop.
	rackRings = 3
	laneRings = 2
	// maxStrideGrowth bounds the groups whose rings are all in one order. Beyond it their paths would be long.
	maxStrideGrowth = 5
	// A region has two gateway groups of gateways, and maxGatewayGroups from manyRacks racks. More would each get too thin a share of a
	// slow store or WAN, and take longer over their first pieces than they saved.
	maxGatewayGroups = 4
	manyRacks        = maxGatewayGroups * lanes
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
	quiet      []string
}

type rack struct {
	hash         uint64
	region       *region
	hosts        []*place
	rackGateways [lanes]*place
}

type region struct {
	name          string
	hosts         int
	racks         []*rack
	gatewayGroups []gatewayGroup
}

// A gateway group is a gateway for each lane. Runs of one piece from each lane are dealt to a region's gateway groups in turn.
type gatewayGroup = [lanes]*place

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
	joinRegions(regions)
	for _, s := range stores {
		attachStore(brief(s), regions)
	}
	return l
}

// SeenFrom returns those of the hosts on which the places in some regions depend: all that are there, and elsewhere only
// the racks that may have gateways. A relay has no need to lay out the rest. It reuses the slice.
func SeenFrom(regions map[string]bool, hosts []*api.Node) []*api.Node {
	racks, seen := map[string][]string{}, map[[2]string]bool{}
	for _, h := range hosts {
		if key := [2]string{h.Region, h.Rack}; !regions[h.Region] && !seen[key] {
			seen[key], racks[h.Region] = true, append(racks[h.Region], h.Rack)
		}
	}
	clear(seen)
	for region, names := range racks {
		for _, name := range foremost(names, hashName) {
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
		Service:      l.service,
		Neighbours:   distinct(slices.Clone(p.neighbours)),
		RackGateways: names(p.rack.rackGateways),
		Quiet:        slices.Sorted(slices.Values(p.quiet)),
		RegionHosts:  1 << bits.Len(uint(region.hosts-1)),
	}
	if i := slices.IndexFunc(region.gatewayGroups, func(c gatewayGroup) bool { return slices.Contains(c[:], p) }); i >= 0 {
		n.Gateways = names(region.gatewayGroups[i])
		for run := range 64 / lanes {
			if run%len(region.gatewayGroups) != i {
				n.OtherGroupsPieces |= allLanes << (run * lanes)
			}
		}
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
	k.rackGateways = seat(k.hosts, func(p *place) uint64 { return p.hash })
	join(k.hosts, rackRings, 0)
	introduce(k.rackGateways)
}

// arrange gives the region several gateway groups if it can. A whole lane is more than a gateway can pass on to each neighbour,
// so with one gateway group the pieces queue there for longer than all their other hops take.
func (r *region) arrange() {
	count := 2
	if len(r.racks) >= manyRacks {
		count = maxGatewayGroups
	}
	for ; r.gatewayGroups == nil; count /= 2 {
		r.gatewayGroups = seatGatewayGroups(foremost(r.racks, func(k *rack) uint64 { return k.hash }), count)
	}
	rackGateways := make([]*place, len(r.racks))
	for lane := range lanes {
		for i, k := range r.racks {
			rackGateways[i] = k.rackGateways[lane]
		}
		join(rackGateways, laneRings, uint64(lane))
	}
	for _, c := range r.gatewayGroups {
		introduce(c)
	}
}

// foremost returns the racks from which a region's gateways are chosen. It reorders them all.
func foremost[T any](racks []T, hash func(T) uint64) []T {
	slices.SortFunc(racks, func(a, b T) int { return cmp.Compare(hash(a), hash(b)) })
	return racks[:min(len(racks), manyRacks)]
}

// seatGatewayGroups spreads each gateway group over the racks, so that it outlives any one. It returns nil if there are too few rack gateways for
// each to be in one gateway group only.
func seatGatewayGroups(racks []*rack, count int) []gatewayGroup {
	gatewayGroups, gatewayGroupOf, seats := make([]gatewayGroup, count), map[*place]int{}, map[*rack]int{}
	for lane := range lanes {
		for i := range gatewayGroups {
			free := slices.DeleteFunc(slices.Clone(racks), func(k *rack) bool {
				other, seated := gatewayGroupOf[k.rackGateways[lane]]
				return seated && other != i
			})
			if len(free) == 0 {
				return nil
			}
			// Of the racks with fewest seats, the one that has this gateway group's last comes last.
			load := func(k *rack) int {
				if lane > 0 && gatewayGroups[i][lane-1].rack == k {
					return 2*seats[k] + 1
				}
				return 2 * seats[k]
			}
			salt := uint64(i*lanes + lane)
			k := slices.MinFunc(free, func(a, b *rack) int {
				return cmp.Or(load(a)-load(b), cmp.Compare(mix(b.hash+salt), mix(a.hash+salt)))
			})
			gatewayGroups[i][lane], gatewayGroupOf[k.rackGateways[lane]] = k.rackGateways[lane], i
			seats[k]++
		}
	}
	return gatewayGroups
}

// joinRegions links the gateways that bring in the same pieces.
func joinRegions(regions []*region) {
	gatewayGroups := 0
	for _, r := range regions {
		gatewayGroups = max(gatewayGroups, len(r.gatewayGroups))
	}
	gateways := make([]*place, len(regions))
	for turn := range gatewayGroups {
		for lane := range lanes {
			for i, r := range regions {
				gateways[i] = r.gatewayGroups[turn%len(r.gatewayGroups)][lane]
			}
			join(gateways, farNeighbours/2, uint64(lane))
		}
	}
}

// attachStore gives the store every gateway of its own region, and for each lane two in one other region. With more,
// the far regions would crowd the store's own out of its link; they can feed each other.
func attachStore(store *api.Node, regions []*region) {
	var others []*region
	for _, r := range regions {
		if r.name != store.Region {
			others = append(others, r)
			continue
		}
		for _, c := range r.gatewayGroups {
			for _, g := range c {
				g.neighbours = append(g.neighbours, store)
			}
		}
	}
	if len(others) == 0 {
		return
	}
	for lane, r := range seat(others, func(r *region) uint64 { return hashName(r.name) ^ hashName(store.Name) }) {
		for i := range 2 {
			g := r.gatewayGroups[(lane+i)%len(r.gatewayGroups)][lane]
			g.neighbours = append(g.neighbours, store)
		}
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

// join links the places in rings, or each to all the others if that takes no more links. It reorders them.
//
// In a large group each ring has an order of its own, which makes paths grow with the logarithm of its size. In a small
// one such rings would often meet, and a host with fewer links than its neighbours falls behind for good. So there the
// rings go through one order in ever longer strides, and all have the same number.
func join(places []*place, rings int, salt uint64) {
	size := len(places)
	if size <= 2*rings+1 {
		joinAll(places)
		return
	}
	growth, stride := math.Pow(float64(size), 1/float64(rings)), 0
	for ring := range rings {
		if ring == 0 || growth > maxStrideGrowth {
			key := mix(salt<<8 | uint64(ring))
			slices.SortFunc(places, func(a, b *place) int { return cmp.Compare(mix(a.hash^key), mix(b.hash^key)) })
			stride = 1
		} else {
			longest := (size-1)/2 - (rings - 1 - ring)
			stride = min(max(stride+1, int(math.Pow(growth, float64(ring)))), longest)
		}
		for i, p := range places {
			link(p, places[(i+stride)%size])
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

// introduce lets those who share a border hear each other. If they all traded too, they would have more neighbours than
// other hosts, and would feed each other first.
func introduce(seats [lanes]*place) {
	for i, a := range seats {
		for _, b := range seats[:i] {
			if a != b && !slices.Contains(a.neighbours, b.node) {
				link(a, b)
				a.quiet, b.quiet = append(a.quiet, b.node.Name), append(b.quiet, a.node.Name)
			}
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
