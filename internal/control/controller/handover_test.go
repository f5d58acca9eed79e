package controller

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// keepLink stands in for a relay that can reach only this controller.
func keepLink(ctx context.Context, relay *identity.Identity, to *api.Node) {
	for wait.Sleep(ctx, fleet.HeartbeatEvery) {
		conn, err := wire.Dial(ctx, relay, to, wire.LeaderLink)
		if err != nil {
			continue
		}
		go func() {
			for conn.Receive(new(api.FromLeader), 1<<20) == nil {
			}
		}()
		for m := (&api.ToLeader{Greeting: &api.Greeting{MemberList: relay.SignedMemberList()}}); conn.Send(m) == nil && wait.Sleep(ctx, fleet.HeartbeatEvery); {
			m = new(api.ToLeader)
		}
		conn.Close()
	}
}

func awaitLeader(ctx context.Context, t *testing.T, admin *identity.Identity, among []*api.Node) *api.Node {
	for wait.Sleep(ctx, 100*time.Millisecond) {
		for _, n := range among {
			c := client.Pinned(admin, n)
			described, _ := c.Describe(ctx, &api.DescribeRequest{})
			if c.Close(); described.GetIsLeader() {
				return n
			}
		}
	}
	t.Fatalf("none of %v leads", among)
	return nil
}

func TestALeaderThatReachesNoRelayMakesWay(t *testing.T) {
	t.Parallel()
	f := devtest.Start(t)
	admin := load(t, f.Admin())
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for _, relay := range f.Of(api.Role_ROLE_RELAY) {
		if err := f.Signal(relay.Name, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}

	stranded := awaitLeader(ctx, t, admin, f.Of(api.Role_ROLE_CONTROLLER))
	others := slices.DeleteFunc(f.Of(api.Role_ROLE_CONTROLLER), func(n *api.Node) bool { return n.Name == stranded.Name })
	relay := load(t, f.IdentityDir(f.Of(api.Role_ROLE_RELAY)[0].Name))
	for _, n := range others {
		go keepLink(ctx, relay, n)
	}
	awaitLeader(ctx, t, admin, others)
}

func TestReachIsInOrderOfWhatALeaderCanDo(t *testing.T) {
	memberList := &api.MemberList{}
	for _, region := range []string{"a", "b", "c"} {
		memberList.Servers = append(memberList.Servers,
			&api.Node{Name: "relay-" + region, Role: api.Role_ROLE_RELAY, Region: region},
			&api.Node{Name: "spare-" + region, Role: api.Role_ROLE_RELAY, Region: region},
			&api.Node{Name: "store-" + region, Role: api.Role_ROLE_STORE, Region: region})
	}
	worstFirst := [][]string{
		{"retired"},
		{"store-a", "store-b", "store-c"},
		{"relay-a", "relay-b", "relay-c"},
		{"relay-a", "relay-b", "relay-c", "store-a"},
		{"relay-a", "spare-a", "store-a", "store-b"},
		{"relay-a", "relay-b", "store-a", "store-b"},
		{"relay-a", "relay-b", "store-a", "store-b", "store-c"},
	}
	for i, links := range worstFirst[1:] {
		if slices.Compare(reach(memberList, links), reach(memberList, worstFirst[i])) <= 0 {
			t.Errorf("%v is no better than %v", links, worstFirst[i])
		}
	}
	if !slices.Equal(reach(memberList, []string{"relay-a", "spare-a"}), reach(memberList, []string{"relay-a"})) {
		t.Error("a second relay in a region is worth an election")
	}
}

func TestHandoversComeEverMoreSeldom(t *testing.T) {
	count := func(outreached func(second int) bool) (n int) {
		var h handovers
		for second := range 3600 {
			if h.due(time.Unix(int64(second), 0), outreached(second)) {
				n++
			}
		}
		return n
	}
	if n := count(func(second int) bool { return second%5 > 0 }); n > 0 {
		t.Errorf("links that were lost for moments caused %d handovers", n)
	}
	if n := count(func(int) bool { return true }); n < 10 || n > 20 {
		t.Errorf("a controller that was always outreached handed over %d times in an hour", n)
	}
}
