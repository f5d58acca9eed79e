package members

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestTheIndexesMissNoHostAndNoRack(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 2)), newDirectory(nil)
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	value := func() string { return pick("", "a", "b", "a y=b", "h1", "h2") }
	for version := range uint64(2000) {
		n := &api.Node{Number: 1 + random.Uint32N(40), Version: 1 + version, Role: api.Role_ROLE_HOST, Labels: map[string]string{}}
		n.Name, n.Region, n.Rack, n.Processor, n.Retired = fmt.Sprint("h", n.Number), pick("a", "b"), value(), value(), random.IntN(10) == 0
		selector := &api.Selector{Labels: map[string]*api.Values{}}
		for range random.IntN(3) {
			n.Labels[pick("x", "y", fleet.ProcessorLabel)] = value()
			values := &api.Values{AnyOf: []string{value(), value()}[:random.IntN(3)], NoneOf: []string{value()}[:random.IntN(2)]}
			selector.Labels[pick("x", "y", "name", "region", "rack", fleet.ProcessorLabel)] = values
		}
		given := proto.CloneOf(n)
		if d.put(n); !proto.Equal(d.Host(n.Number), given) {
			t.Fatalf("%v has become %v", given, n)
		}
		if version%100 == 0 {
			d = d.clone()
		}

		selected, candidates := roaring.New(), d.MayMatch(selector)
		for _, host := range d.Nodes() {
			if !host.Retired && fleet.Selects(selector, host) {
				if selected.Add(host.Number); !slices.Contains(candidates, host) {
					t.Fatalf("%v was not found for %v", host, selector)
				}
			}
		}
		for _, region := range d.Regions() {
			var want []int
			for place, rack := range region.Racks {
				if rack.Hosts.Intersects(selected) {
					want = append(want, place)
				}
			}
			if got := d.RacksWith(region, selected); !slices.Equal(got, want) {
				t.Fatalf("the racks are %v, and not %v", want, got)
			}
		}
	}
}
