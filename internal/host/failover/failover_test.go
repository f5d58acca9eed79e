package failover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var relays = []*api.Node{
	{Name: "a", Region: "east"}, {Name: "far", Region: "west"}, {Name: "b", Region: "east"}, {Name: "c", Region: "east"},
}

func newLink(host string) *Link {
	return &Link{Config: Config{
		Host: &api.Node{Name: host, Region: "east"}, Random: rand.New(rand.NewPCG(1, 2)).Float64,
		Relays: func() []*api.Node { return slices.Clone(relays) },
	}}
}

func TestHostsSpreadOverTheirRegionsRelays(t *testing.T) {
	const hosts = 3000
	first, second := map[string]int{}, map[string]int{}
	for i := range hosts {
		l := newLink(fmt.Sprint("host-", i))
		first[l.Preferred()[0].Name]++
		l.avoid("a")
		second[l.Preferred()[0].Name]++
	}
	if min(first["a"], first["b"], first["c"]) < hosts*3/10 ||
		min(second["b"], second["c"]) < hosts*45/100 || second["far"] > 0 {
		t.Fatalf("hosts chose %v, and without a %v", first, second)
	}
}

func TestEachRelayHasAHeadStartOnTheNext(t *testing.T) {
	l, now := newLink("h"), time.Second
	order := l.Preferred()
	step := func(wantDial *api.Node, wantWait time.Duration) {
		t.Helper()
		if got := l.Step(now, Situation{}); got.Dial != wantDial || got.Wake != now+wantWait {
			t.Fatalf("at %v: got %+v, want to dial %v and wait for %v", now, got, wantDial, wantWait)
		}
	}
	step(order[0], headStart)
	now += headStart
	step(order[1], headStart)
	l.DialFailed(now)
	step(order[2], headStart)
	l.Accepted(now)
	step(nil, busyHeadStart)
}

func TestASilentRelayIsLeftAndTriedLast(t *testing.T) {
	l, now := newLink("h"), time.Second
	first := l.Step(now, Situation{}).Dial
	l.Connected(now, first)
	l.Received(now, &api.RelayToHost{})
	host := Situation{HeardAt: now}

	limit := now + fleet.ReportEvery + fleet.ReportAckTimeout
	if got := l.Step(limit-1, host); got.Disconnect || got.Wake != limit {
		t.Fatalf("just before the limit: %+v", got)
	}
	if got := l.Step(limit, host); !got.Disconnect {
		t.Fatalf("at the limit: %+v", got)
	}
	if order := l.Preferred(); order[len(order)-1] != first {
		t.Errorf("after %s failed, the order is %v", first.Name, order)
	}
}

func TestABlockedHostWaitsForARoundTripAndDoesNotMoveWhileItSearches(t *testing.T) {
	l, began := newLink("h"), time.Second
	l.Connected(began, l.Step(began, Situation{}).Dial)
	moves := func(after time.Duration, searching bool) bool {
		return l.Step(began+after, Situation{HeardAt: began + after, Blocked: true, Searching: searching}).Dial != nil
	}
	if moves(fleet.RelayStepTimeout, false) {
		t.Error("it moved before the slowest answer could have come")
	}
	if moves(2*fleet.RelayStepTimeout, true) {
		t.Error("it moved while it was searching")
	}
	if !moves(2*fleet.RelayStepTimeout, false) {
		t.Error("it stayed with a relay that brings no permit")
	}
}

func TestAHostOnASlowLinkWaitsLongerOnceMovingHasNotHelped(t *testing.T) {
	l, now := newLink("h"), time.Second
	// connect reports whether a new connection lasts until its first answer.
	connect := func(roundTrip time.Duration) bool {
		now += time.Minute
		l.Connected(now, l.Step(now, Situation{}).Dial)
		if l.Step(now+roundTrip, Situation{HeardAt: now}).Disconnect {
			return false
		}
		l.Received(now+roundTrip, &api.RelayToHost{})
		l.Lost(now+roundTrip, true)
		return true
	}
	const slow, fast = 4 * time.Second, time.Millisecond
	got := []bool{connect(slow), connect(slow), connect(slow), connect(fast), connect(slow)}
	if want := []bool{false, true, true, true, false}; !slices.Equal(got, want) {
		t.Errorf("the connections lasted %v, want %v", got, want)
	}
}

// movesWithoutALeader returns the times at which a host connects anew in a minute in which no relay has a leader.
func movesWithoutALeader(seed uint64, fanIn uint32) (moves []time.Duration) {
	l := newLink(fmt.Sprint("host-", seed))
	l.Random = rand.New(rand.NewPCG(seed, 2)).Float64
	for now := time.Second; now <= time.Minute; now += 100 * time.Millisecond {
		if relay := l.Step(now, Situation{HeardAt: now}).Dial; relay != nil {
			l.Connected(now, relay)
			moves = append(moves, now)
		}
		l.Received(now, &api.RelayToHost{Leaderless: true, FanIn: fanIn})
	}
	return moves[1:]
}

func TestALargeFleetWithoutALeaderDoesNotKeepMoving(t *testing.T) {
	const hosts = 500
	further := 0
	for seed := range uint64(hosts) {
		moves := movesWithoutALeader(seed, 4500)
		if moves[0] > 20*time.Second {
			t.Fatalf("a host first looked for another relay after %v", moves[0])
		}
		further += len(moves) - 1
	}
	if further > hosts/4 {
		t.Errorf("%d hosts moved %d more times after their first move had not helped", hosts, further)
	}
	if moves := movesWithoutALeader(0, 10); len(moves) < 3 {
		t.Errorf("a host of a small fleet moved only at %v", moves)
	}
}

// A rollback has ten minutes to reach such a host, and its program has to start in them too.
func TestAHostOfALargeFleetFindsTheOneRegionThatHasALeader(t *testing.T) {
	var all []*api.Node
	for i := range 30 {
		all = append(all, &api.Node{Name: fmt.Sprint("relay-", i), Region: []string{"east", "west", "north", "south", "middle"}[i%5]})
	}
	for seed := range uint64(200) {
		l := newLink(fmt.Sprint("host-", seed))
		l.Random, l.Relays = rand.New(rand.NewPCG(seed, 2)).Float64, func() []*api.Node { return slices.Clone(all) }
		for now, region := time.Second, ""; region != "middle"; now += time.Second {
			if relay := l.Step(now, Situation{HeardAt: now}).Dial; relay != nil {
				l.Connected(now, relay)
				region = relay.Region
			}
			if l.Received(now, &api.RelayToHost{Leaderless: true, FanIn: 4000}); now > 4*time.Minute {
				t.Fatalf("host %d is still looking after %v", seed, now)
			}
		}
	}
}

func TestAReturnDoesNotRestartTheSearchOfManyRegions(t *testing.T) {
	var all []*api.Node
	for i := range 20 {
		all = append(all, &api.Node{Name: fmt.Sprint("relay-", i), Region: fmt.Sprint("region-", i%10)})
	}
	for seed := range uint64(100) {
		l := newLink(fmt.Sprint("host-", seed))
		l.Host.Region = "region-0"
		l.Random, l.Relays = rand.New(rand.NewPCG(seed, 2)).Float64, func() []*api.Node { return slices.Clone(all) }
		for now, region := time.Second, ""; region != "region-1"; now += time.Second {
			if relay := l.Step(now, Situation{HeardAt: now}).Dial; relay != nil {
				l.Connected(now, relay)
				region = relay.Region
			}
			if l.Received(now, &api.RelayToHost{Leaderless: true, FanIn: 1000}); now > 6*time.Minute {
				t.Fatalf("host %d is still looking after %v", seed, now)
			}
		}
	}
}
