package swarmsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
)

// In deepFleet, west has a store and south has none. Each has two gateway groups of gateways, and hosts that are in neither.
var deepFleet = strings.NewReplacer(
	"west, racks: 2, hosts_per_rack: 4", "west, racks: 6, hosts_per_rack: 4",
	"south, racks: 2, hosts_per_rack: 6", "south, racks: 8, hosts_per_rack: 9",
).Replace(smallFleet)

func TestGatewayGroupsBringEachPieceInOnce(t *testing.T) {
	f, b := newTrialOf(t, deepFleet), newBuild("a")
	f.ship("search", b, f.all())
	f.await(b, 1.35, f.all())
	f.atMost("entered each region", f.WANBytes()/2, b, 1.12)
}

func TestGatewayGroupsShareALinksCap(t *testing.T) {
	f, b := newTrialOf(t, deepFleet), newBuild("a")
	for _, m := range f.all() {
		m.SetLimits(&api.Limits{WanMbit: 20})
	}
	f.ship("search", b, f.all())
	const window = 10 * time.Second
	f.Run(window)
	for _, to := range []string{"west", "south"} {
		if mbit := float64(f.BytesBetween("east", to)) * 8 / 1e6 / window.Seconds(); mbit > 21 || mbit < 16 {
			t.Errorf("the link to %s is capped at 20 Mbit/s, and carried %.1f", to, mbit)
		}
	}
}

func TestARegionOutlivesAGatewayGroupThatNobodyReplaces(t *testing.T) {
	f, b := newTrialOf(t, deepFleet), newBuild("a")
	layout := swarm.NewLayout("search", nodesOf(f.Hosts), nodesOf(f.Stores))
	gatewayGroup := slices.DeleteFunc(f.in("south"), func(m *Machine) bool {
		return layout.Neighbourhood(m.Node.Name).OtherGroupsPieces&1 == 0
	})
	if len(gatewayGroup) != 8 {
		t.Fatalf("the second gateway group has %d gateways", len(gatewayGroup))
	}
	for _, m := range gatewayGroup {
		m.Kill()
	}
	f.ship("search", b, f.all())
	f.await(b, 3, without(f.all(), gatewayGroup...))
}
