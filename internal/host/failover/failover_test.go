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

func TestEachRelayIsDialledALittleBeforeTheNext(t *testing.T) {
	l, now := newLink("h"), time.Second
	order := l.Preferred()
	step := func(wantDial *api.Node, wantWait time.Duration) {
		t.Helper()
		if got := l.Step(now, Situation{}); got.Dial != wantDial || got.Wake != now+wantWait {
			t.Fatalf("at %v: got %+v, want to dial %v and wait for %v", now, got, wantDial, wantWait)
		}
	}
	step(order[0], attemptDelay)
	now += attemptDelay
	step(order[1], attemptDelay)
	l.DialFailed(now)
	step(order[2], attemptDelay)
	l.Accepted(now)
	step(nil, busyAttemptDelay)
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
func movesWithoutALeader(seed uint64, fanIn uint32, all []*api.Node) (moves []time.Duration) {
	l := newLink(fmt.Sprint("host-", seed))
	l.Random, l.Relays = rand.New(rand.NewPCG(seed, 2)).Float64, func() []*api.Node { return slices.Clone(all) }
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
		moves := movesWithoutALeader(seed, 4500, relays)
		if moves[0] > 20*time.Second {
			t.Fatalf("a host first looked for another relay after %v", moves[0])
		}
		further += len(moves) - 1
	}
	if further > hosts/4 {
		t.Errorf("%d hosts moved %d more times after their first move had not helped", hosts, further)
	}
	if moves := movesWithoutALeader(0, 10, relays); len(moves) < 3 {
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

// searchTime returns how long a host of region 0 takes to find a relay that has a leader. Only those of region 1 do, or just one of
// them if lone is set. Relays for which roundTrip returns zero cannot be reached. The search is given up after an hour.
func searchTime(seed uint64, regions, perRegion int, fanIn uint32, lone bool, roundTrip func(region int) time.Duration) (now time.Duration) {
	var all []*api.Node
	for i := range regions * perRegion {
		all = append(all, &api.Node{Name: fmt.Sprint("relay-", i), Region: fmt.Sprint(i % regions), Number: uint32(i % regions)})
	}
	l := newLink(fmt.Sprint("host-", seed))
	l.Host.Region = "0"
	l.Random, l.Relays = rand.New(rand.NewPCG(seed, 2)).Float64, func() []*api.Node { return slices.Clone(all) }
	const tick = 100 * time.Millisecond
	dials := map[time.Duration][]func(){}
	after := func(wait time.Duration, event func()) { dials[now+wait] = append(dials[now+wait], event) }
	for now = time.Second; now < time.Hour && (l.current == nil || l.current.relay.Region != "1" || lone && l.current.relay != all[1]); now += tick {
		if l.current != nil {
			l.Received(now, &api.RelayToHost{Leaderless: true, FanIn: fanIn})
		}
		effects := l.Step(now, Situation{HeardAt: now})
		if effects.AbandonDials {
			clear(dials)
		}
		if relay := effects.Dial; relay != nil {
			if trip := roundTrip(int(relay.Number)); trip == 0 {
				after(10*time.Second, func() { l.DialFailed(now) })
			} else {
				after(trip, func() { l.Accepted(now) })
				after(2*trip, func() { l.Connected(now, relay) })
			}
		}
		for _, event := range dials[now] {
			if l.Dialling() {
				event()
			}
		}
	}
	return now
}

func TestAHostFindsTheOnlyLeaderInTimeForARollback(t *testing.T) {
	const near, slow = 100 * time.Millisecond, 2500 * time.Millisecond
	for name, c := range map[string]struct {
		regions, perRegion int
		fanIn              uint32
		// Regions from this one on cannot be reached.
		reachable int
		toLeader  time.Duration
	}{
		"many regions":                {20, 1, 4000, 20, near},
		"many small regions":          {50, 1, 10, 50, near},
		"half of them out of reach":   {30, 3, 4000, 15, near},
		"its relay is slow":           {3, 1, 10, 3, slow},
		"slow, among the unreachable": {20, 1, 10, 5, slow},
	} {
		roundTrip := func(region int) time.Duration {
			if region == 1 {
				return c.toLeader
			} else if region < c.reachable {
				return near
			}
			return 0
		}
		for seed := range uint64(100) {
			if took := searchTime(seed, c.regions, c.perRegion, c.fanIn, false, roundTrip); took > 8*time.Minute {
				t.Errorf("%s: host %d took %v", name, seed, took)
				break
			}
		}
	}
}

func TestAHostFindsTheOneRelayOfARegionThatHasALeader(t *testing.T) {
	near := func(int) time.Duration { return 100 * time.Millisecond }
	for _, c := range []struct{ regions, perRegion int }{{3, 10}, {12, 3}} {
		for seed := range uint64(100) {
			if took := searchTime(seed, c.regions, c.perRegion, 4000, true, near); took > 10*time.Minute {
				t.Fatalf("%+v: host %d took %v", c, seed, took)
			}
		}
	}
}

func TestManyRegionsDoNotMakeALargeFleetMoveSooner(t *testing.T) {
	var many []*api.Node
	for i := range 30 {
		many = append(many, &api.Node{Name: fmt.Sprint("relay-", i), Region: fmt.Sprint("region-", i)})
	}
	const hosts = 500
	further := 0
	for seed := range uint64(hosts) {
		further += len(movesWithoutALeader(seed, 4000, many)) - 1
	}
	if further > hosts/4 {
		t.Errorf("%d hosts moved %d more times after their first move had not helped", hosts, further)
	}
}

func TestAHostFindsOneRelayOfVeryManyInTimeForARollback(t *testing.T) {
	const near, slow = 300 * time.Millisecond, 2500 * time.Millisecond
	for _, c := range []struct {
		regions, reachable int
		toLeader           time.Duration
	}{{50, 3, near}, {50, 25, near}, {50, 25, slow}, {50, 50, near}, {100, 3, slow}, {100, 50, near}, {100, 100, near}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			roundTrip := func(region int) time.Duration {
				if region == 1 {
					return c.toLeader
				} else if region < c.reachable {
					return near
				}
				return 0
			}
			var longest time.Duration
			for seed := range uint64(min(100, 1000/c.reachable)) { // Each move takes time to play.
				longest = max(longest, searchTime(seed, c.regions, 3, 4000, true, roundTrip))
			}
			if t.Log(longest); longest > fleet.MaxRollbackDeadline {
				t.Errorf("a host took %v", longest)
			}
		})
	}
}
