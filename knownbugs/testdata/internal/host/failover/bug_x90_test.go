package failover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The host reaches every relay, and only that of one region in twenty has a leader.
func TestBugX90AHostFindsALeaderInTimeForARollback(t *testing.T) {
	var all []*api.Node
	for i := range 20 {
		all = append(all, &api.Node{Name: fmt.Sprint("relay-", i), Region: fmt.Sprint("region-", i)})
	}
	for seed := range uint64(100) {
		l := &Link{Config: Config{
			Host:   &api.Node{Name: fmt.Sprint("host-", seed), Region: "region-0"},
			Random: rand.New(rand.NewPCG(seed, 2)).Float64, Relays: func() []*api.Node { return slices.Clone(all) },
		}}
		for now, region := time.Second, ""; region != "region-1"; now += time.Second {
			if relay := l.Step(now, Situation{HeardAt: now}).Dial; relay != nil {
				l.Connected(now, relay)
				region = relay.Region
			}
			if l.Received(now, &api.RelayToHost{Leaderless: true, FanIn: 4000}); now > 10*time.Minute {
				t.Fatalf("host %d is still looking after %v", seed, now)
			}
		}
	}
}
