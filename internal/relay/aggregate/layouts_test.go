package aggregate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
)

var oneBundle = []*api.Bundle{{Id: "bundle", Variants: []*api.Variant{{Processor: "amd64"}, {Processor: "arm64"}}}}

func TestAHostsPeersAndGatewaysNeedTheSameBytes(t *testing.T) {
	survey, all := &Survey{}, roaring.New()
	for i := range uint32(90) {
		processor := []string{"amd64", "amd64", "arm64"}[i%3]
		name, region := fmt.Sprint(processor, "-", i), fmt.Sprint("region", i%2)
		survey.hosts = append(survey.hosts, &api.Node{Name: name, Processor: processor, Region: region, Rack: fmt.Sprint(i / 20)})
		all.Add(i)
	}
	for _, bundles := range [][]*api.Bundle{nil, oneBundle} {
		layout, mixed := survey.layOut(&api.Goal{Bundles: bundles}, all, map[string]bool{"region0": true}), false
		for _, host := range survey.hosts {
			n := layout.Neighbourhood(host.Name)
			names := slices.Concat(n.RackGateways, n.Gateways)
			for _, peer := range n.Neighbours {
				names = append(names, peer.Name)
			}
			mixed = mixed || slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, host.Processor) })
		}
		if mixed != (bundles == nil) {
			t.Errorf("with the bundles %v, a swarm with both processors: %v", bundles, mixed)
		}
	}
}

func TestTheSwarmIsDividedAsSoonAsAGoalHasABundle(t *testing.T) {
	b := newBench(t)
	l, h := b.lead(1, sign(&api.Goal{Service: "web", Epoch: 1})), b.join(1, "us")
	mate := node(2, "us")
	mate.Processor = "arm64"
	for epoch, m := range []*api.FromLeader{
		{Directory: []*api.Node{node(1, "us"), mate}},
		{Goals: []*api.Signed{sign(&api.Goal{Service: "web", Epoch: 2, Bundles: oneBundle})}},
	} {
		b.must(b.FromLeader(b.now, l, m))
		b.Place(b.planner.Plan(b.Survey()))
		b.want("told", b.down(h), []string{fmt.Sprint("web@", epoch+1), "place:web"})
	}
}
