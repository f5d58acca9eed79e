package uplink_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/uplink"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func serveAll(listener *wire.Listener, serve func(*wire.Conn)) {
	for {
		conn, err := listener.AcceptConn()
		if err != nil {
			return
		}
		go serve(conn)
	}
}

func TestALeaderThatIsOutOfReachIsHeardByWayOfAFollower(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	say := func(term uint64) func(*wire.Conn) {
		return func(conn *wire.Conn) {
			for conn.Send(&api.FromLeader{Term: term}) == nil && wait.Sleep(ctx, fleet.HeartbeatEvery) {
			}
		}
	}
	f := identitytest.NewFleet(t)
	leader, dead := newController(t, f, "leader"), newController(t, f, "dead")
	addresses := map[string]string{"leader": leader.node.Address}
	leader.node.Address, dead.node.Address = "127.0.0.1:1", "127.0.0.1:1"
	go serveAll(leader.listener, say(7))

	follower := f.Identity(&api.Node{Name: "follower", Role: api.Role_ROLE_CONTROLLER, Region: "a", Address: "127.0.0.1:1"})
	server, err := wire.Listen("127.0.0.1:0", follower)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go serveAll(server.Stream(wire.LeaderLink), say(0))
	go serveAll(server.Stream(wire.Detour), func(conn *wire.Conn) {
		wire.Carry(ctx, conn, func(name string) string { return addresses[name] })
	})

	store := f.Identity(&api.Node{Name: "s", Role: api.Role_ROLE_STORE, Region: "a", Address: "127.0.0.1:1"})
	f.SetServers(leader.node, dead.node, identitytest.At(follower, server.Addr().String()))
	var heard uint64
	uplink.Run(ctx, uplink.Config{Identity: store, Log: slog.New(slog.DiscardHandler)}, func(_ context.Context, s *uplink.Session) error {
		heard = s.Term
		cancel()
		return nil
	})
	if heard != 7 {
		t.Errorf("the store has heard term %d", heard)
	}
}
