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
