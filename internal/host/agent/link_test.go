package agent

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/failover"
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
	link := failover.Link{Config: failover.Config{
		Host:   &api.Node{Name: "h1", Region: "east"},
		Relays: func() []*api.Node { return []*api.Node{sibling.node, home.node} },
	}}
	if link.Preferred()[0] != home.node {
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

func TestAHostSendsARepeatInPlaceOfAnUnchangedReport(t *testing.T) {
	_, home, _ := twoRelays(t)
	home.await(t, "a repeat", func() bool { return home.repeats > 0 })
}

func TestALargeFanInWaitsAMomentWhenItsRelaysAllSeemToRestart(t *testing.T) {
	_, home, abroad := twoRelays(t)
	home.send(&api.RelayToHost{FanIn: 4000})
	abroad.server.Close()
	began := time.Now()
	home.with(func() { home.conn.Close() })
	home.await(t, "a second connection", func() bool { return home.dialled == 2 })
	if took := time.Since(began); took < fleet.AckInterval(4000)/failover.RestartShare {
		t.Errorf("the host was back after only %v", took)
	}
}
