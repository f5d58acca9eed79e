package relay_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay"
	"github.com/fleetwave/fleetwave/internal/relay/relaydriver"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const patience = 30 * time.Second

// A rig is a real relay, with the test at the other end of its connections.
type rig struct {
	*identitytest.Fleet
	t                 *testing.T
	controller, relay *api.Node
	uplinks           *wire.Listener
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t *testing.T) *rig {
	f := identitytest.NewFleet(t)
	controllerID := f.Identity(&api.Node{Name: "c", Role: api.Role_ROLE_CONTROLLER})
	relayID := f.Identity(&api.Node{Name: "r", Role: api.Role_ROLE_RELAY})
	controller, server := must(wire.Listen("127.0.0.1:0", controllerID)), must(wire.Listen("127.0.0.1:0", relayID))
	r := &rig{
		Fleet: f, t: t, uplinks: controller.Stream(wire.LeaderLink, api.Role_ROLE_RELAY),
		controller: identitytest.At(controllerID, controller.Addr().String()),
		relay:      identitytest.At(relayID, server.Addr().String()),
	}
	f.SetServers(r.controller, r.relay)

	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		ended <- relay.Serve(ctx, relay.Config{Identity: relayID, Log: slog.New(slog.DiscardHandler)}, server)
	}()
	t.Cleanup(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		controller.Close()
	})
	return r
}

func (r *rig) lead(first *api.FromLeader) *wire.Conn {
	conn := must(r.uplinks.AcceptConn())
	r.send(conn, first)
	go func() {
		for conn.Send(&api.FromLeader{Term: first.Term}) == nil {
			time.Sleep(fleet.HeartbeatEvery)
		}
	}()
	return conn
}

func (r *rig) host(number uint32) *wire.Conn {
	id := r.Identity(&api.Node{Name: fmt.Sprint("h", number), Role: api.Role_ROLE_HOST, Number: number})
	conn := must(wire.Dial(r.t.Context(), id, r.relay, wire.HostLink))
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

func (r *rig) send(conn *wire.Conn, m proto.Message) {
	r.t.Helper()
	if err := conn.Send(m); err != nil {
		r.t.Fatal(err)
	}
}

// await reads until a message is the one wanted.
func await[M any, P interface {
	*M
	proto.Message
}](t *testing.T, conn *wire.Conn, what string, wanted func(P) bool) P {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(patience))
	for {
		m := P(new(M))
		if err := conn.Receive(m, fleet.MaxLeaderLinkBytes); err != nil {
			t.Fatalf("waiting for %s: %v", what, err)
		}
		if wanted(m) {
			return m
		}
	}
}

func (r *rig) goal(epoch uint64, padding int) []*api.Signed {
	return []*api.Signed{
		r.Sign(&api.Goal{Service: "web", Epoch: epoch, Stable: &api.Release{Id: "v1"}, Withdrawn: []string{string(make([]byte, padding))}}),
	}
}

func TestAHostAndALeaderHearEachOtherAcrossAFailover(t *testing.T) {
	r := newRig(t)
	leader := r.lead(&api.FromLeader{Term: 1, Goals: r.goal(1, 0)})
	host := r.host(7)
	await(t, host, "the goal", func(m *api.RelayToHost) bool { return len(m.Goals) == 1 })

	nonce := bytes.Repeat([]byte{1}, fleet.NonceBytes)
	r.send(host, &api.HostToRelay{
		FindsFolders: true,
		Report:       &api.Report{Number: 1, Services: []*api.ServiceReport{{Service: "web", Epoch: 1, Trouble: "none to speak of"}}},
		Ask:          &api.Ask{Nonce: nonce, Activation: &api.Activation{Service: "web", Release: "v1"}},
	})
	root := await(t, leader, "the ask", func(m *api.ToLeader) bool { return m.Asks != nil }).Asks.Root
	r.send(leader, &api.FromLeader{Term: 1, Grants: []*api.GrantReply{{Root: root, Grant: r.Sign(&api.Grant{Root: root})}}})
	permit := await(t, host, "the permit", func(m *api.RelayToHost) bool { return m.Permit != nil }).Permit
	if !fleet.Answers(&api.Grant{Root: root}, nonce, permit.Path) {
		t.Error("the permit does not answer the ask")
	}

	leader.Close()
	leader = r.lead(&api.FromLeader{Term: 2, Challenges: []*api.Challenge{{Service: "web", Nonce: nonce}}})
	r.send(host, &api.HostToRelay{
		FindsFolders: true,
		Report:       &api.Report{Number: 2, Services: []*api.ServiceReport{{Service: "web", Trouble: "still"}}},
	})
	await(t, leader, "the report", func(m *api.ToLeader) bool {
		return len(m.Summary.GetAggregates()) == 1 && m.Summary.Aggregates[0].Troubles[7] == "still"
	})
	await(t, host, "the challenge", func(m *api.RelayToHost) bool { return m.Challenge != nil })
	r.send(host, &api.HostToRelay{Proof: &api.Proof{Nonce: nonce}})
	await(t, leader, "the proof", func(m *api.ToLeader) bool { return len(m.Proofs) == 1 && m.Proofs[0].Hosts[0] == 7 })

	host.Close()
	await(t, leader, "the host's absence", func(m *api.ToLeader) bool {
		return m.Summary.GetPresentHosts() != nil && must(fleet.DecodeHosts(m.Summary.PresentHosts)).IsEmpty()
	})
}

func TestAHostThatDoesNotReadHoldsUpNobody(t *testing.T) {
	r := newRig(t)
	leader := r.lead(&api.FromLeader{Term: 1})
	stuck, host := r.host(1), r.host(2)
	// A second relay, which has no stuck host, shows how long the same work takes on this machine.
	control := newRig(t)
	controlLeader, controlHost := control.lead(&api.FromLeader{Term: 1}), control.host(2)
	deliver := func(goal []*api.Signed, from, to *wire.Conn) time.Duration {
		began := time.Now()
		r.send(from, &api.FromLeader{Term: 1, Goals: goal})
		r.send(to, &api.HostToRelay{})
		await(t, to, "the next goal", func(m *api.RelayToHost) bool { return len(m.Goals) == 1 })
		return time.Since(began)
	}

	const goals, padding = 40, 1 << 20 // far more than a socket holds
	received, lastRead := 0, time.Now()
	var beside, alone time.Duration
	for epoch := range uint64(goals) {
		goal := r.goal(epoch+1, padding)
		r.send(stuck, &api.HostToRelay{})
		beside += deliver(goal, leader, host)
		alone += deliver(control.goal(epoch+1, padding), controlLeader, controlHost)

		// The stuck host reads at the end, and on a slow machine also before the relay would rightly hang up on it.
		if epoch+1 == goals || time.Since(lastRead) > relaydriver.HostTimeout/2 {
			await(t, stuck, "the latest goal", func(m *api.RelayToHost) bool {
				received += len(m.Goals)
				return len(m.Goals) == 1 && bytes.Equal(m.Goals[0].Body, goal[0].Body)
			})
			lastRead = time.Now()
		}
	}
	if received == goals {
		t.Error("every goal was queued for the host that did not read")
	}
	if beside > 2*alone+relaydriver.HostTimeout/2 {
		t.Errorf("the goals took %v beside the stuck host, and %v without it", beside, alone)
	}
}

func TestStatusIsForOperators(t *testing.T) {
	r := newRig(t)
	as := func(role api.Role) *client.Client {
		c := client.Pinned(r.Identity(&api.Node{Name: "someone", Role: role, Number: 1}), r.relay)
		t.Cleanup(c.Close)
		return c
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()

	leader := r.lead(&api.FromLeader{Term: 1, Statuses: []*api.ServiceStatus{{Service: "web", Epoch: 1, Regions: []*api.RegionStatus{
		{Region: "us", Racks: []*api.RackStatus{{Rack: "r0"}}},
	}}}})
	await(t, leader, "a summary", func(m *api.ToLeader) bool { return m.Summary != nil })

	if _, err := as(api.Role_ROLE_HOST).GetStatus(ctx,
		&api.StatusRequest{}); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a host got %v", err)
	}
	viewer := as(api.Role_ROLE_VIEW)
	for _, racks := range []bool{false, true} {
		status := must(viewer.GetStatus(ctx, &api.StatusRequest{WithRacks: racks}))
		if got := len(status.Services[0].Regions[0].Racks) > 0; got != racks {
			t.Errorf("asked for racks: %v, and got them: %v", racks, got)
		}
	}

	watch := must(viewer.WatchStatus(ctx, &api.StatusRequest{Service: "web"}))
	defer watch.Close()
	r.send(leader, &api.FromLeader{Term: 1, Statuses: []*api.ServiceStatus{{Service: "web", Epoch: 2}}})
	for watch.Receive() && watch.Msg().Services[0].Epoch != 2 {
	}
	leader.Close()
	for watch.Receive() && watch.Msg().AgeMs < 500 {
	}
	if err := watch.Err(); err != nil {
		t.Fatalf("waiting for a change, and then for it to age: %v", err)
	}
	r.lead(&api.FromLeader{Term: 2, Statuses: []*api.ServiceStatus{{Service: "web", Deleted: true}}})
	for watch.Receive() {
	}
	if connect.CodeOf(watch.Err()) != connect.CodeNotFound {
		t.Errorf("a watcher of a service that is gone got %v", watch.Err())
	}
}

func TestAMemberListThatClaimsNewerKeysThanSignedItDisplacesNoOther(t *testing.T) {
	r := newRig(t)
	forged := r.Sign(&api.MemberList{Version: 1 << 63, Keys: &api.Keys{Generation: 9}})
	leader := r.lead(&api.FromLeader{Term: 1, MemberList: forged})
	genuine := r.Sign(&api.MemberList{Version: 5, Servers: []*api.Node{r.controller, r.relay}})
	r.send(leader, &api.FromLeader{Term: 1, MemberList: genuine})
	await(t, r.host(1), "the genuine member list", func(m *api.RelayToHost) bool {
		if proto.Equal(m.MemberList, forged) {
			t.Fatal("the relay passed on a member list that it had itself refused")
		}
		return proto.Equal(m.MemberList, genuine)
	})
}
