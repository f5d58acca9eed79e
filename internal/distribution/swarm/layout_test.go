package swarm

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// fleetOf makes a region for each pair of a number of racks and their size. The first two regions have a store.
func fleetOf(shapes ...[2]int) (hosts, stores []*api.Node) {
	for r, shape := range shapes {
		region := fmt.Sprint("g", r)
		for i := range shape[0] * shape[1] {
			hosts = append(hosts, &api.Node{
				Name: fmt.Sprint(region, "-h", i), Role: api.Role_ROLE_HOST, Region: region, Rack: fmt.Sprint("r", i/shape[1]),
			})
		}
		if r < 2 {
			stores = append(stores, &api.Node{Name: "store-" + region, Role: api.Role_ROLE_STORE, Region: region})
		}
	}
	return hosts, stores
}

func neighboursOf(l *Layout, name string) (names []string) {
	for _, n := range l.Neighbourhood(name).GetNeighbours() {
		names = append(names, n.Name)
	}
	return names
}

func TestLinksAreMutualAndEveryHostIsFewHopsFromAStore(t *testing.T) {
	hosts, stores := fleetOf([2]int{300, 40}, [2]int{1, 1}, [2]int{1, 500}, [2]int{30, 1}, [2]int{3, 5})
	l := NewLayout("search", hosts, stores)
	hops := map[string]int{}
	var queue []string
	for _, h := range hosts {
		for _, o := range neighboursOf(l, h.Name) {
			if o == stores[0].Name {
				hops[h.Name], queue = 1, append(queue, h.Name)
			} else if o != stores[1].Name && !slices.Contains(neighboursOf(l, o), h.Name) {
				t.Fatalf("%s counts %s as a neighbour, and not the other way round", h.Name, o)
			}
		}
	}
	if len(queue) > (maxGatewayGroups+2)*stripes {
		t.Errorf("%d hosts are linked to one store", len(queue))
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, o := range neighboursOf(l, queue[0]) {
			if hops[o] == 0 {
				hops[o], queue = hops[queue[0]]+1, append(queue, o)
			}
		}
	}
	for _, h := range hosts {
		if links := len(neighboursOf(l, h.Name)); hops[h.Name] == 0 || hops[h.Name] > 10 || links > 72 {
			t.Fatalf("%s is %d hops from the store, with %d neighbours", h.Name, hops[h.Name], links)
		}
	}
}

func TestThoseWhoShareABorderHearEachOther(t *testing.T) {
	hosts, stores := fleetOf([2]int{12, 20}, [2]int{2, 3})
	l := NewLayout("search", hosts, stores)
	for _, h := range hosts {
		place := l.Neighbourhood(h.Name)
		for _, owners := range [][]string{place.RackGateways, place.Gateways} {
			for _, other := range owners {
				if slices.Contains(owners, h.Name) && other != h.Name && !slices.Contains(neighboursOf(l, h.Name), other) {
					t.Fatalf("%s cannot hear the claims of %s", h.Name, other)
				}
			}
		}
	}
}

func TestTheHostsOfARackTradeWithEquallyMany(t *testing.T) {
	for size := 1; size <= 100; size++ {
		hosts, _ := fleetOf([2]int{1, size})
		l := NewLayout("search", hosts, nil)
		for _, h := range hosts {
			p := l.Neighbourhood(h.Name)
			traded := slices.DeleteFunc(p.Neighbours, func(o *api.Node) bool { return slices.Contains(p.Quiet, o.Name) })
			if want := min(size-1, 2*rackRings); len(traded) != want {
				t.Fatalf("in a rack of %d, %s trades with %d hosts, want %d", size, h.Name, len(traded), want)
			}
		}
	}
}

func TestEachPieceHasOneFirstGatewayInEachRegionAndTheyAreLinked(t *testing.T) {
	hosts, stores := fleetOf([2]int{100, 9}, [2]int{7, 2}, [2]int{2, 3})
	l := NewLayout("search", hosts, stores)
	for piece := range 64 {
		var first []string
		for _, h := range hosts {
			if p := l.Neighbourhood(h.Name); p.Gateways != nil && p.Gateways[piece%stripes] == h.Name && p.OtherGroupsPieces>>piece&1 == 0 {
				first = append(first, h.Name)
			}
		}
		if len(first) != 3 {
			t.Fatalf("piece %d enters three regions through %v", piece, first)
		}
		for i, name := range first {
			if next := first[(i+1)%3]; !slices.Contains(neighboursOf(l, name), next) {
				t.Fatalf("%s cannot pass piece %d to %s", name, piece, next)
			}
		}
	}
}

func TestNoGatewayGroupSitsInOneRack(t *testing.T) {
	hosts, stores := fleetOf([2]int{2, 8}, [2]int{3, 40}, [2]int{5, 1}, [2]int{40, 2})
	l := NewLayout("search", hosts, stores)
	for _, h := range hosts {
		gatewayGroup := l.Neighbourhood(h.Name).Gateways
		if gatewayGroup != nil && !slices.ContainsFunc(gatewayGroup, func(o string) bool { return l.places[o].node.Rack != h.Rack }) {
			t.Fatalf("the gateway group %v is all in one rack", gatewayGroup)
		}
	}
}

func TestTheLayoutIgnoresOrderAndALossMovesFewHosts(t *testing.T) {
	hosts, stores := fleetOf([2]int{20, 40}, [2]int{20, 40})
	before := NewLayout("search", hosts, stores)
	slices.Reverse(hosts)
	slices.Reverse(stores)
	reordered, without := NewLayout("search", hosts, stores), NewLayout("search", hosts[1:], stores)
	moved := 0
	for _, h := range hosts {
		if !proto.Equal(before.Neighbourhood(h.Name), reordered.Neighbourhood(h.Name)) {
			t.Fatalf("the place of %s depends on the order of the lists", h.Name)
		}
		if !proto.Equal(before.Neighbourhood(h.Name), without.Neighbourhood(h.Name)) {
			moved++
		}
	}
	if moved > 100 {
		t.Errorf("the loss of one host moved %d of %d", moved, len(hosts))
	}
}

func BenchmarkLayoutOf120000Hosts(b *testing.B) {
	hosts, stores := fleetOf(slices.Repeat([][2]int{{375, 40}}, 8)...)
	for b.Loop() {
		NewLayout("search", hosts, stores)
	}
}

func TestARegionsPlacesDependOnlyOnWhatIsSeenFromIt(t *testing.T) {
	hosts, stores := fleetOf([2]int{30, 12}, [2]int{1, 1}, [2]int{9, 40}, [2]int{8, 2}, [2]int{3, 5}, [2]int{50, 3})
	whole := NewLayout("search", hosts, stores)
	for _, region := range []string{"g0", "g1", "g4"} {
		seen := SeenFrom(map[string]bool{region: true}, slices.Clone(hosts))
		if len(seen) == len(hosts) {
			t.Errorf("%s sees every host", region)
		}
		part := NewLayout("search", seen, stores)
		for _, h := range hosts {
			if got, want := part.Neighbourhood(h.Name), whole.Neighbourhood(h.Name); h.Region == region && !proto.Equal(got, want) {
				t.Fatalf("%s is placed at %v, not %v", h.Name, got, want)
			}
		}
	}
}

func TestHostsOfSmallRacksHaveFewNeighboursInTheirRegion(t *testing.T) {
	for size := 1; size <= 4; size++ {
		var hosts []*api.Node
		for i := range 100 * size {
			hosts = append(hosts, &api.Node{Name: fmt.Sprint("h", i), Region: "east", Rack: fmt.Sprint("r", i/size)})
		}
		layout := NewLayout("search", hosts, nil)
		for _, h := range hosts {
			place := layout.Neighbourhood(h.Name)
			if links, most := len(place.Neighbours)-len(place.Quiet), size-1+2*stripeRings*ringOrders; links > most {
				t.Fatalf("in racks of %d, %s exchanges pieces with %d hosts, and the limit is %d", size, h.Name, links, most)
			}
		}
	}
}
