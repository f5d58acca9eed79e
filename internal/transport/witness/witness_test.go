package witness

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/checksum"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	store = &api.Node{Name: "s0", Role: api.Role_ROLE_STORE, Region: "here", Address: "s0:1"}
)

type position struct{ term, index uint64 }

func markOf(m *api.Mark) position { return position{m.GetTerm(), m.GetIndex()} }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestWitness(t *testing.T) {
	fleet, dir := identitytest.NewFleet(t), t.TempDir()
	id := fleet.Identity(store)
	w := must(Open(id, dir, quiet))
	expect := func(what string, mark *api.Mark, nonce []byte, want position, fence uint64) Testimony {
		t.Helper()
		call := &api.GuardCall{Probe: true, Nonce: nonce}
		if mark != nil {
			call.Mark = fleet.Sign(mark)
		}
		state := must(Verify(id, must(w.answer(t.Context(), call)).Testimony))
		if markOf(state.Mark) != want || state.Fence != fence {
			t.Fatalf("%s: it has %v and a fence at %d", what, markOf(state.Mark), state.Fence)
		}
		return state
	}
	stale := expect("new, it takes no mark unasked", &api.Mark{Term: 2, Index: 5}, nil, position{}, 2).Nonce
	w = must(Open(id, dir, quiet))
	nonce := expect("nor with an old nonce", &api.Mark{Term: 2, Index: 5}, stale, position{}, 2).Nonce
	expect("with its nonce it does", &api.Mark{Term: 2, Index: 5}, nonce, position{2, 5}, 2)
	expect("a late mark", &api.Mark{Term: 2, Index: 4}, nil, position{2, 5}, 2)
	expect("a fence", &api.Mark{Term: 9}, nil, position{2, 5}, 9)
	w = must(Open(id, dir, quiet))
	expect("a mark from a fenced term", &api.Mark{Term: 2, Index: 6}, nil, position{2, 5}, 9)
	expect("a later term's shorter log", &api.Mark{Term: 10, Index: 3}, nil, position{10, 3}, 10)

	forged := identity.NewAuthority().Sign(&api.Mark{Term: 99, Index: 99})
	if _, err := w.answer(t.Context(), &api.GuardCall{Mark: forged}); err == nil {
		t.Error("it took another fleet's mark")
	}
	for _, lie := range []*api.Testimony{{Mark: forged}, {Fence: forged}, {Mark: fleet.Sign(&api.Mark{Term: 9})}} {
		if _, err := Verify(id, lie); err == nil {
			t.Errorf("a controller believed %v", lie)
		}
	}

	path := filepath.Join(dir, "mark")
	damage := func(offset int) {
		slots := must(os.ReadFile(path))
		slots[offset] ^= 1
		must(0, os.WriteFile(path, slots, 0))
		w = must(Open(id, dir, quiet))
	}
	damage(20)
	expect("with one copy damaged", nil, nil, position{10, 3}, 10)
	damage(slotBytes + 20)
	expect("with both damaged", nil, nil, position{}, 0)
}

func TestAMarkAndAFenceFitAfterTheLastRotation(t *testing.T) {
	founded := identitytest.NewFleet(t)
	leader := founded.Identity(&api.Node{Name: "c0", Role: api.Role_ROLE_CONTROLLER})
	id := founded.Identity(store)
	for range fleet.MaxRoots - 1 {
		keys := must(leader.Authority().Rotate([]*api.Node{leader.Node()}, leader.MemberList().Keys))
		must(0, leader.IssueMemberList(&api.MemberList{Keys: keys}))
	}
	must(0, id.AdoptMemberList(leader.SignedMemberList()))

	w := must(Open(id, t.TempDir(), quiet))
	stores := slices.Repeat([]string{strings.Repeat("s", 63)}, 100) // Ten in each of nine regions would be plenty.
	mark := leader.Authority().Sign(&api.Mark{Term: 2, Index: 5, Witnesses: stores})
	reply, err := w.answer(t.Context(), &api.GuardCall{Mark: mark, Nonce: w.state.Nonce})
	if err != nil || markOf(must(Verify(leader, reply.Testimony)).Mark) != (position{2, 5}) {
		t.Errorf("the witness answered %v, %v", reply, err)
	}
}

func FuzzTestimony(f *testing.F) {
	fleet := identitytest.NewFleet(f)
	id := fleet.Identity(store)
	body := must(proto.Marshal(&api.Testimony{Mark: fleet.Sign(&api.Mark{Term: 2, Index: 5})}))
	f.Add(body)
	f.Add(append([]byte{0, 0, 0, byte(len(body) + 4)}, checksum.Append(body)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		sent := new(api.Testimony)
		_ = proto.Unmarshal(data, sent)
		for _, testimony := range []*api.Testimony{sent, parseSlots(data)} {
			if state, err := Verify(id, testimony); err == nil && state.Mark != nil && markOf(state.Mark) != (position{2, 5}) {
				t.Errorf("believed %v", state.Mark)
			}
		}
	})
}
