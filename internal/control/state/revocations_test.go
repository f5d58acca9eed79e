package state_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

var departures = flag.Int("departures", 5000, "how many hosts leave in the test of the member list's size")

// enrolAgain gives a name the key that a word stands for.
func enrolAgain(l *Log, name, key string) members.Enrolled {
	l.Time += 2 * time.Millisecond
	token := &api.Token{Hash: Hash("for " + key), Role: l.Node(name).Role, Name: name, TtlMs: 1}
	l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: token}})
	e := &api.Enrolment{TokenHash: token.Hash, Node: &api.Node{Name: name, Region: "a", Address: "x:1", PublicKey: Hash(key)}}
	return l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{e}}}}).Enrolled[0]
}

func changeNode(name string, action api.ChangeNodeRequest_Action) *api.Command {
	return &api.Command{Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: name, Action: action}}}
}

// expectRevoked checks what the controllers, and a node that has only the member list, make of some keys.
func expectRevoked(l *Log, want bool, holders ...*api.Node) {
	l.T.Helper()
	f := identitytest.NewFleet(l.T)
	peer := f.Identity(&api.Node{Name: "peer", Role: api.Role_ROLE_VIEW})
	if err := peer.AdoptMemberList(f.Sign(l.MemberList())); err != nil {
		l.T.Fatal(err)
	}
	for _, n := range holders {
		if byPeer, byState := peer.Revokes(n), l.Revoked(n.PublicKey); byPeer != want || byState != want {
			l.T.Fatalf("%v is revoked for a peer: %v, and for the controllers: %v", n, byPeer, byState)
		}
	}
}

func TestTheMemberListStaysSmallAndForgetsNoRevocation(t *testing.T) {
	l := New(t, 2**departures+4, nil)
	l.Enrol(api.Role_ROLE_ADMIN, &api.Node{Name: "eve"})
	twin := enrolAgain(l, "h4", "h1").Node // It shares the key of h1.
	backup, _ := l.Snapshot()
	gone, stayed := []*api.Node{l.Node("eve"), twin}, []*api.Node{l.Node("store-a")}
	l.Must(changeNode("eve", api.ChangeNodeRequest_ACTION_REVOKE))
	for i := range *departures {
		name := fmt.Sprint("h", 2*i+1)
		gone, stayed = append(gone, l.Node(name)), append(stayed, l.Node(fmt.Sprint("h", 2*i+6)))
		l.Must(changeNode(name, api.ChangeNodeRequest_ACTION_RETIRE))
	}
	var replaced []*api.Node
	for i := range 1000 {
		replaced = append(replaced, enrolAgain(l, "h1", fmt.Sprint("key ", i)).Node)
	}
	memberList := l.MemberList()
	t.Logf("after %d departures the member list has %d bytes", *departures, proto.Size(memberList))
	if size, limit := proto.Size(memberList), 10<<10+*departures/3; size > limit {
		t.Errorf("the member list has %d bytes, and should have at most %d", size, limit)
	}

	snapshot, _ := l.Snapshot()
	l.State, _ = state.Restore(snapshot)
	expectRevoked(l, true, append(replaced[:999], gone...)...)
	expectRevoked(l, false, append(stayed, l.Node("h1"))...)
	if enrolAgain(l, "h1", "key 0").Err == nil {
		t.Error("a revoked key enrolled again")
	}

	l.State, _ = state.Restore(backup)
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: memberList}}})
	expectRevoked(l, true, gone...)
	expectRevoked(l, false, append(stayed, enrolAgain(l, "h3", "after the restore").Node)...)
}

// Version 0.1.0 listed every key by value, and its hosts could read a list of 246,000.
func TestATermCanBeginWithTheLongestListOfKeys(t *testing.T) {
	l := New(t, 1, nil)
	lost := proto.CloneOf(l.MemberList())
	lost.Version += 1000
	for i := range 246_000 {
		lost.RevokedKeys = append(lost.RevokedKeys, Hash(fmt.Sprint("h", i)))
	}
	begin := &api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: lost}}}
	if size := proto.Size(begin); size > consensus.MaxCommandBytes {
		t.Errorf("the term's first command has %d bytes, and the log takes %d", size, consensus.MaxCommandBytes)
	}
	l.Must(begin)
	expectRevoked(l, true, l.Node("h1"))
}

func TestOnlyAnOperatorLetsALogTakeInAStoreThatItNeverKnew(t *testing.T) {
	l := New(t, 1, nil)
	other := proto.CloneOf(l.MemberList())
	stranger := &api.Node{Name: "stranger", Role: api.Role_ROLE_STORE, PublicKey: Hash("stranger")}
	other.Servers = append(other.Servers, stranger)
	jump := func(byStores bool) {
		other.Version = l.MemberList().Version + 1
		l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByStores: byStores, MemberList: other}}})
	}
	for range 2 {
		if jump(true); !l.Foreign(stranger) || !l.BeganAfter(l.Node("h1"), other) {
			t.Fatal("the stores' word made the log take another's store for its own")
		}
	}
	if jump(false); l.Node("stranger") == nil {
		t.Error("an operator's word did not bring the store back")
	}
	if jump(true); l.Foreign(&api.Node{Name: "late", PublicKey: Hash("late")}) {
		t.Error("the stores' word undid the operator's")
	}
}

func TestAStoreIsKnownByItsKeyAndNotByItsName(t *testing.T) {
	l := New(t, 1, nil)
	store := &api.Node{Name: "north", Region: "north"}
	l.Enrol(api.Role_ROLE_STORE, store)
	before, namesake := proto.CloneOf(l.MemberList()), proto.CloneOf(l.Node("north"))
	if namesake.PublicKey = Hash("another"); !l.Foreign(namesake) {
		t.Error("another log's store passed for the one that has its name")
	}

	token := &api.Token{Hash: Hash("again"), Role: api.Role_ROLE_STORE, Name: "north", TtlMs: 60_000}
	l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: token}})
	l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{{TokenHash: token.Hash, Node: namesake}}}}})
	if l.Foreign(namesake) || l.BeganAfter(store, before) {
		t.Error("a store that enrolled again made the log's own past look like another's")
	}
}

func TestAKeyThatWasListedTwiceStaysRevokedOnceItIsListedByItsSerialAlone(t *testing.T) {
	l := New(t, 3, nil)
	gone := l.Node("h1")
	l.Must(changeNode("h1", api.ChangeNodeRequest_ACTION_REVOKE))
	list := proto.CloneOf(l.MemberList())
	list.RevokedKeys = [][]byte{gone.PublicKey, Hash("no serial")}
	l.Data().MemberList = list
	l.RestartAsReleased()
	if expectRevoked(l, true, gone, &api.Node{PublicKey: Hash("no serial")}); len(l.MemberList().RevokedKeys) != 1 {
		t.Errorf("%d keys are listed by value", len(l.MemberList().RevokedKeys))
	}
}

func TestWhoeverARestoreForgetsHasNoRightsAnywhere(t *testing.T) {
	l := New(t, 1, nil)
	l.Enrol(api.Role_ROLE_ADMIN, &api.Node{Name: "ann"})
	backup, _ := l.Snapshot()
	l.Enrol(api.Role_ROLE_ADMIN, &api.Node{Name: "eve"})
	l.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	l.Enrol(api.Role_ROLE_RELAY, &api.Node{Name: "relay", Region: "a"})
	l.Enrol(api.Role_ROLE_VIEW, &api.Node{Name: "viewer"})
	forgotten, relay, memberList := []*api.Node{l.Node("eve"), l.Node("builder"), l.Node("viewer")}, l.Node("relay"), l.MemberList()

	l.State, _ = state.Restore(backup)
	l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: memberList}}})
	l.Enrol(api.Role_ROLE_ADMIN, &api.Node{Name: "newcomer"})
	f := identitytest.NewFleet(t)
	peer := f.Identity(&api.Node{Name: "peer", Role: api.Role_ROLE_STORE})
	if err := peer.AdoptMemberList(f.Sign(l.MemberList())); err != nil {
		t.Fatal(err)
	}
	for _, n := range forgotten {
		if _, err := l.AdmitCaller(n); err == nil || !peer.Revokes(n) {
			t.Errorf("the controllers tell %s: %v, and a store shuts it out: %v", n.Name, err, peer.Revokes(n))
		}
	}
	founder := &api.Node{Name: "admin", Role: api.Role_ROLE_ADMIN, PublicKey: Hash("admin")}
	for _, n := range []*api.Node{l.Node("ann"), l.Node("newcomer"), relay, founder} {
		if _, err := l.AdmitCaller(n); err != nil || peer.Revokes(n) {
			t.Errorf("the controllers tell %s: %v, and a store shuts it out: %v", n.Name, err, peer.Revokes(n))
		}
	}
}
