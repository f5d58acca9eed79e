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
	// stripes is how many ways the pieces are divided: piece i is in stripe i % stripes.
	stripes = 8
	// A rack's hosts are connected in rackRings rings, and one stripe's rack gateways in stripeRings rings. The numbers
	// are small because a host shares its link among all who request from it, so more neighbours make each hop slower.
	rackRings   = 3
	stripeRings = 2
	// The stripes share ringOrders orders of their rings. In racks so small that a host is the rack gateway of several
	// stripes, those stripes then use the same links. With an order for each stripe, a host that is alone in its rack
	// would have 32 neighbours.
	ringOrders = 2
	// A ring links each host to the one that is a fixed number of places further on, and that number is its stride.
	// maxStrideGrowth is the largest ratio between one ring's stride and that of the ring before. If a group is so large
	// that its strides would grow faster, join shuffles the hosts anew for each ring instead.
	maxStrideGrowth = 5
	// A region has two gateway groups, or maxGatewayGroups if it has at least manyRacks racks. With more, each would
	// get so thin a share of a slow store or WAN link that its first pieces would be late.
	maxGatewayGroups = 4
	manyRacks        = maxGatewayGroups * stripes
	// farNeighbours bounds the regions that one gateway talks to.
	farNeighbours = 12
)

// A Layout gives each host of one service its neighbours and gateways. It is immutable, and safe for concurrent use.
//
// Every choice is made by hashing names. So a host that comes or goes affects few others, and services that run on the
// same hosts share their connections.
type Layout struct {
	service string
	places  map[string]*place
}

// A place is one host's position in the layout.
type place struct {
	node       *api.Node
	hash       uint64
	rack       *rack
	neighbours []*api.Node
	quiet      []string // the neighbours that it is linked to only for their announcements: see introduce
}

type rack struct {
	hash         uint64
	region       *region
	hosts        []*place
	rackGateways [stripes]*place
}

type region struct {
	name          string
	hosts         int
	racks         []*rack
	gatewayGroups []gatewayGroup
}

// A gatewayGroup has one gateway for each stripe. Runs of eight consecutive pieces are assigned to a region's groups in
// rotation.
type gatewayGroup = [stripes]*place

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
		attachStore(contactOf(s), regions)
	}
	return l
}

// SeenFrom filters hosts, in place, to those that affect the layout of the given regions: all hosts in them, and
// elsewhere only the racks that may hold gateways. This saves a relay from laying out the whole fleet.
func SeenFrom(regions map[string]bool, hosts []*api.Node) []*api.Node {
	racks, seen := map[string][]string{}, map[[2]string]bool{}
	for _, h := range hosts {
		if key := [2]string{h.Region, h.Rack}; !regions[h.Region] && !seen[key] {
			seen[key], racks[h.Region] = true, append(racks[h.Region], h.Rack)
		}
	}
	clear(seen)
	for region, names := range racks {
		for _, name := range gatewayRacks(names, hashName) {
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
		for run := range 64 / stripes {
			if run%len(region.gatewayGroups) != i {
				n.OtherGroupsPieces |= allStripes << (run * stripes)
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
		p := &place{node: contactOf(h), hash: hashName(h.Name), rack: k}
		l.places[h.Name] = p
		k.hosts = append(k.hosts, p)
		r.hosts++
	}
	return slices.SortedFunc(maps.Values(regions), func(a, b *region) int { return cmp.Compare(a.name, b.name) })
}

func (k *rack) arrange() {
	k.rackGateways = assignStripes(k.hosts, func(p *place) uint64 { return p.hash })
	if size := len(k.hosts); size*ringOrders < stripes {
		// Each host owns more stripes than there are ring orders. Repeat the owners in a fixed pattern, so that the
		// host has the same stripes as its neighbours in other racks of this size, and shares its links among them.
		for stripe := size; stripe < stripes; stripe++ {
			k.rackGateways[stripe] = k.rackGateways[stripe-size]
		}
	}
	join(k.hosts, rackRings, 0)
	introduce(k.rackGateways)
}

// arrange chooses the region's gateway groups, and links the rack gateways of each stripe. It makes several groups if
// it can. A whole stripe is more than one gateway can forward to all its neighbours, so with one group the pieces would
// queue there for longer than all their other hops take.
func (r *region) arrange() {
	count := 2
	if len(r.racks) >= manyRacks {
		count = maxGatewayGroups
	}
	for ; r.gatewayGroups == nil; count /= 2 {
		r.gatewayGroups = chooseGatewayGroups(gatewayRacks(r.racks, func(k *rack) uint64 { return k.hash }), count)
	}
	rackGateways := make([]*place, len(r.racks))
	for stripe := range stripes {
		for i, k := range r.racks {
			rackGateways[i] = k.rackGateways[stripe]
		}
		join(rackGateways, stripeRings, uint64(stripe*ringOrders/stripes))
	}
	for _, c := range r.gatewayGroups {
		introduce(c)
	}
}

// gatewayRacks returns the racks from which a region's gateways are chosen. It sorts its argument.
func gatewayRacks[T any](racks []T, hash func(T) uint64) []T {
	slices.SortFunc(racks, func(a, b T) int { return cmp.Compare(hash(a), hash(b)) })
	return racks[:min(len(racks), manyRacks)]
}

// chooseGatewayGroups makes count groups from the racks' gateways. It spreads each group over the racks, so that the
// group survives the loss of any one. No host may be in two groups; if that is impossible it returns nil.
func chooseGatewayGroups(racks []*rack, count int) []gatewayGroup {
	gatewayGroups, gatewayGroupOf, owners := make([]gatewayGroup, count), map[*place]int{}, map[*rack]int{}
	for stripe := range stripes {
		for i := range gatewayGroups {
			free := slices.DeleteFunc(slices.Clone(racks), func(k *rack) bool {
				other, taken := gatewayGroupOf[k.rackGateways[stripe]]
				return taken && other != i
			})
			if len(free) == 0 {
				return nil
			}
			// Prefer the racks that hold the fewest gateways so far. Among those, avoid the rack of this group's
			// previous stripe.
			load := func(k *rack) int {
				if stripe > 0 && gatewayGroups[i][stripe-1].rack == k {
					return 2*owners[k] + 1
				}
				return 2 * owners[k]
			}
			salt := uint64(i*stripes + stripe)
			k := slices.MinFunc(free, func(a, b *rack) int {
				return cmp.Or(load(a)-load(b), cmp.Compare(mix(b.hash+salt), mix(a.hash+salt)))
			})
			gatewayGroups[i][stripe], gatewayGroupOf[k.rackGateways[stripe]] = k.rackGateways[stripe], i
			owners[k]++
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
		for stripe := range stripes {
			for i, r := range regions {
				gateways[i] = r.gatewayGroups[turn%len(r.gatewayGroups)][stripe]
			}
			join(gateways, farNeighbours/2, uint64(stripe))
		}
	}
}

// attachStore links a store to every gateway of its own region, and for each stripe to two gateways in one other
// region. More would let other regions use up the store's link, and they can fetch from each other instead.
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
	for stripe, r := range assignStripes(others, func(r *region) uint64 { return hashName(r.name) ^ hashName(store.Name) }) {
		for i := range 2 {
			g := r.gatewayGroups[(stripe+i)%len(r.gatewayGroups)][stripe]
			g.neighbours = append(g.neighbours, store)
		}
	}
}

// assignStripes gives each stripe to the candidate that hashes highest for it, among those with the fewest stripes so
// far.
func assignStripes[T comparable](candidates []T, hash func(T) uint64) (owners [stripes]T) {
	for stripe := range owners {
		taken := owners[stripe-stripe%len(candidates) : stripe]
		var highest uint64
		for _, c := range candidates {
			if h := mix(hash(c) + uint64(stripe)); h >= highest && !slices.Contains(taken, c) {
				owners[stripe], highest = c, h
			}
		}
	}
	return owners
}

// join links the places in rings, or each to all the others if that needs no more links. It reorders places.
//
// In a large group each ring has its own pseudo-random order, so path lengths grow with the logarithm of the size. In a
// small group such rings would often share links, and a host with fewer links than its neighbours falls behind and
// stays there. So a small group uses one order and gives each ring a longer stride, which gives all hosts the same
// number of links.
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

// introduce links the importers of one border, so that they receive each other's claims. The added links are quiet. If
// pieces were requested over them too, importers would have more neighbours than other hosts and would serve each other
// first.
func introduce(owners [stripes]*place) {
	for i, a := range owners {
		for _, b := range owners[:i] {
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

// contactOf copies only the fields that a neighbour needs.
func contactOf(n *api.Node) *api.Node {
	return &api.Node{Name: n.Name, Role: n.Role, Region: n.Region, Rack: n.Rack, Address: n.Address}
}

// distinct sorts the nodes by name, and drops repeats.
func distinct(nodes []*api.Node) []*api.Node {
	slices.SortStableFunc(nodes, func(a, b *api.Node) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return slices.CompactFunc(nodes, func(a, b *api.Node) bool { return a.GetName() == b.GetName() })
}

func names(owners [stripes]*place) []string {
	list := make([]string, stripes)
	for stripe, p := range owners {
		list[stripe] = p.node.Name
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
