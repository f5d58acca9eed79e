package agent

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/identity/identitytest"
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

func TestAHostComesHome(t *testing.T) {
	f, home, abroad := twoRelays(t)
	home.with(func() { home.conn.Close() })
	abroad.await(t, "a report abroad", func() bool { return abroad.report != nil })
	// It would in time anyway, but a new roster brings the moment forward.
	abroad.send(&api.RelayToHost{Roster: f.Sign(&api.Roster{Version: 9, Servers: []*api.Node{home.node, abroad.node}})})
	abroad.await(t, "it has left", func() bool { return abroad.conn == nil })
	home.await(t, "it is at home", func() bool { return home.conn != nil })
}

func TestHostsSpreadOverTheirRegionsRelays(t *testing.T) {
	const hosts = 3000
	relays := []*api.Node{{Name: "a", Region: "east"}, {Name: "far", Region: "west"}, {Name: "b", Region: "east"}, {Name: "c", Region: "east"}}
	first, second := map[string]int{}, map[string]int{}
	for i := range hosts {
		host := &api.Node{Name: fmt.Sprint("host-", i), Region: "east"}
		first[preferredRelays(host, relays, nil)[0].Name]++
		second[preferredRelays(host, relays, []string{"a"})[0].Name]++
	}
	if min(first["a"], first["b"], first["c"]) < hosts*3/10 || min(second["b"], second["c"]) < hosts*45/100 || second["far"] > 0 {
		t.Fatalf("hosts chose %v, and without a %v", first, second)
	}
}
