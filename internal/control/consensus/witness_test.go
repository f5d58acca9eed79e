package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

func TestWitness(t *testing.T) {
	fleet, dir := identitytest.NewFleet(t), t.TempDir()
	id := fleet.Identity(serverNamed("s0", api.Role_ROLE_STORE))
	w := must(OpenWitness(id, dir, quiet))
	expect := func(what string, mark *api.Mark, nonce []byte, want position, fence uint64) testimony {
		t.Helper()
		call := &api.GuardCall{Probe: true, Nonce: nonce}
		if mark != nil {
			call.Mark = fleet.Sign(mark)
		}
		state := must(verifyTestimony(id, must(w.answer(t.Context(), call)).Testimony))
		if markOf(state.mark) != want || state.fence != fence {
			t.Fatalf("%s: it has %v and a fence at %d", what, markOf(state.mark), state.fence)
		}
		return state
	}
	stale := expect("new, it takes no mark unasked", &api.Mark{Term: 2, Index: 5}, nil, position{}, 2).nonce
	w = must(OpenWitness(id, dir, quiet))
	nonce := expect("nor with an old nonce", &api.Mark{Term: 2, Index: 5}, stale, position{}, 2).nonce
	expect("with its nonce it does", &api.Mark{Term: 2, Index: 5}, nonce, position{2, 5}, 2)
	expect("a late mark", &api.Mark{Term: 2, Index: 4}, nil, position{2, 5}, 2)
	expect("a fence", &api.Mark{Term: 9}, nil, position{2, 5}, 9)
	w = must(OpenWitness(id, dir, quiet))
	expect("a mark from a fenced term", &api.Mark{Term: 2, Index: 6}, nil, position{2, 5}, 9)
	expect("a later term's shorter log", &api.Mark{Term: 10, Index: 3}, nil, position{10, 3}, 10)

	forged := identity.NewAuthority().Sign(&api.Mark{Term: 99, Index: 99})
	if _, err := w.answer(t.Context(), &api.GuardCall{Mark: forged}); err == nil {
		t.Error("it took another fleet's mark")
	}
	for _, lie := range []*api.Testimony{{Mark: forged}, {Fence: forged}, {Mark: fleet.Sign(&api.Mark{Term: 9})}} {
		if _, err := verifyTestimony(id, lie); err == nil {
			t.Errorf("a controller believed %v", lie)
		}
	}

	path := filepath.Join(dir, "mark")
	damage := func(offset int) {
		slots := must(os.ReadFile(path))
		slots[offset] ^= 1
		must(0, os.WriteFile(path, slots, 0))
		w = must(OpenWitness(id, dir, quiet))
	}
	damage(20)
	expect("with one copy damaged", nil, nil, position{10, 3}, 10)
	damage(slotBytes + 20)
	expect("with both damaged", nil, nil, position{}, 0)
}

func FuzzTestimony(f *testing.F) {
	fleet := identitytest.NewFleet(f)
	id := fleet.Identity(serverNamed("s0", api.Role_ROLE_STORE))
	body := must(proto.Marshal(&api.Testimony{Mark: fleet.Sign(&api.Mark{Term: 2, Index: 5})}))
	f.Add(body)
	f.Add(append([]byte{0, 0, 0, byte(len(body) + 4)}, withChecksum(body)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		sent := new(api.Testimony)
		_ = proto.Unmarshal(data, sent)
		for _, testimony := range []*api.Testimony{sent, parseSlots(data)} {
			if state, err := verifyTestimony(id, testimony); err == nil && state.mark != nil && markOf(state.mark) != (position{2, 5}) {
				t.Errorf("believed %v", state.mark)
			}
		}
	})
}
