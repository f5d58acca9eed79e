package agent

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

// idle is the payload and the memory of a host that is in no service.
type idle struct {
	Payload
	Memory
}

func (idle) Load() ([]*api.HostMemory, error) { return nil, nil }
func (idle) SetLimits(*api.Limits)            {}
func (idle) Changed() <-chan struct{}         { return nil }

// twoRelays runs a host, and returns once it reports to the relay of its own region.
func twoRelays(t *testing.T) (f *identitytest.Fleet, home, abroad *fakeRelay) {
	t.Parallel()
	f = identitytest.NewFleet(t)
	home, abroad = newFakeRelay(t, f, "home", "east"), newFakeRelay(t, f, "abroad", "west")
	f.SetServers(abroad.node, home.node)
	host := Host{
		Identity: f.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Region: "east", Number: 1}),
		Payload:  idle{}, Memory: idle{}, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	var running sync.WaitGroup
	running.Go(func() { check(host.Run(t.Context())) })
	t.Cleanup(running.Wait)
	home.await(t, "a report at home", func() bool { return home.report != nil })
	return f, home, abroad
}

func TestAHostLeavesASilentRelay(t *testing.T) {
	_, home, abroad := twoRelays(t)
	home.with(func() { home.mute = true })
	abroad.await(t, "a report abroad", func() bool { return abroad.report != nil })
}

func TestAHostLeavesALeaderlessRelay(t *testing.T) {
	_, home, abroad := twoRelays(t)
	home.with(func() { home.leaderless = true })
	abroad.await(t, "a report abroad", func() bool { return abroad.report != nil })
	home.await(t, "the old connection is closed", func() bool { return home.conn == nil })
}

func TestAHostLeavesALeaderlessRelayForAnotherRegion(t *testing.T) {
	f, home, abroad := twoRelays(t)
	sibling := newFakeRelay(t, f, "sibling", "east")
	host := &api.Node{Name: "h1", Region: "east"}
	if preferredRelays(host, []*api.Node{sibling.node, home.node}, nil)[0] != home.node {
		t.Fatal("the host would go to the sibling by choice: give that another name")
	}
	f.SetServers(abroad.node, home.node, sibling.node)
	home.with(func() { home.leaderless = true })
	abroad.await(t, "a report abroad", func() bool { return abroad.report != nil })
}

func TestAHostComesHome(t *testing.T) {
	f, home, abroad := twoRelays(t)
	home.with(func() { home.conn.Close() })
	abroad.await(t, "a report abroad", func() bool { return abroad.report != nil })
	// It would in time anyway, but a new member list brings the moment forward.
	abroad.send(&api.RelayToHost{MemberList: f.Sign(&api.MemberList{Version: 9, Servers: []*api.Node{home.node, abroad.node}})})
	abroad.await(t, "it has left", func() bool { return abroad.conn == nil })
	home.await(t, "it is at home", func() bool { return home.conn != nil })
}

func TestAHostRepeatsItselfOnlyToARelayThatTakesThat(t *testing.T) {
	_, home, _ := twoRelays(t)
	home.await(t, "a second report in full", func() bool { return home.report.Number == 2 })
	home.send(&api.RelayToHost{TakesRepeats: true})
	home.await(t, "a repeat", func() bool { return home.repeats > 0 })
}

func TestALargeFanInWaitsAMomentWhenItsRelaysAllSeemToRestart(t *testing.T) {
	_, home, abroad := twoRelays(t)
	home.send(&api.RelayToHost{FanIn: 4000})
	abroad.server.Close()
	began := time.Now()
	home.with(func() { home.conn.Close() })
	home.await(t, "a second connection", func() bool { return home.dialled == 2 })
	if took := time.Since(began); took < fleet.AckInterval(4000)/restartShare {
		t.Errorf("the host was back after only %v", took)
	}
}

func TestHostsSpreadOverTheirRegionsRelays(t *testing.T) {
	const hosts = 3000
	relays := []*api.Node{
		{Name: "a", Region: "east"}, {Name: "far", Region: "west"}, {Name: "b", Region: "east"}, {Name: "c", Region: "east"},
	}
	first, second := map[string]int{}, map[string]int{}
	for i := range hosts {
		host := &api.Node{Name: fmt.Sprint("host-", i), Region: "east"}
		first[preferredRelays(host, relays, nil)[0].Name]++
		second[preferredRelays(host, relays, []string{"a"})[0].Name]++
	}
	if min(first["a"], first["b"], first["c"]) < hosts*3/10 ||
		min(second["b"], second["c"]) < hosts*45/100 || second["far"] > 0 {
		t.Fatalf("hosts chose %v, and without a %v", first, second)
	}
}

// inert is a Payload, Memory and Supervisor that hold every build and do nothing.
type inert struct{ idle }

func (inert) Save(string, *api.HostMemory) error   { return nil }
func (inert) Want(string, []*api.Stage)            {}
func (inert) Drop(string)                          {}
func (inert) Keep([]string)                        {}
func (inert) SetNeighbourhood(*api.Neighbourhood)  {}
func (inert) Holding(string) reconcile.Holding     { return reconcile.Holding{Whole: true} }
func (inert) Verify(context.Context, string) error { return nil }
func (inert) Untouched(string) bool                { return true }
func (inert) Send(*api.SupervisorOrder)            {}

// FuzzHear gives a host anything that a relay could send. It must not crash, nor take a goal that was not signed.
func FuzzHear(f *testing.F) {
	authority := identitytest.NewFleet(f)
	id := authority.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Number: 1})
	goal := authority.Sign(&api.Goal{Service: "web", Epoch: 1, Stable: &api.Release{Id: "r", Build: "b"}})
	f.Add(must(proto.Marshal(&api.RelayToHost{
		MemberList: id.SignedMemberList(), Goals: []*api.Signed{goal}, Neighbourhoods: []*api.Neighbourhood{{Service: "web"}},
		Permit: grantBy(authority)(&api.Ask{Activation: &api.Activation{}}), Challenge: &api.Challenge{Service: "web"},
	})))
	f.Add(must(proto.Marshal(&api.RelayToHost{Goals: []*api.Signed{goal, {}}})))
	f.Add(must(proto.Marshal(&api.RelayToHost{MemberList: &api.Signed{}, Permit: &api.Permit{}})))

	f.Fuzz(func(t *testing.T, data []byte) {
		m := new(api.RelayToHost)
		if proto.Unmarshal(data, m) != nil {
			return
		}
		c := &control{ctx: t.Context(), Host: Host{
			Identity: id, Payload: inert{}, Memory: inert{}, Log: slog.New(slog.DiscardHandler),
			Supervisor: func(context.Context, string, func(*api.SupervisorState)) Supervisor { return inert{} },
		}}
		_ = c.hear(m)
		c.stepServices()
		signed := slices.ContainsFunc(m.Goals, func(g *api.Signed) bool { return bytes.Equal(g.Body, goal.Body) })
		if len(c.services) > 0 && !signed {
			t.Fatalf("the host is in service %q", c.services[0].name)
		}
	})
}
