package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// An impostor is a host's stolen credential, linked to a victim in the same rack.
type impostor struct {
	t             *testing.T
	id            *identity.Identity
	control, data *wire.Conn
}

const impostorsLink = 1

func (f *testFleet) impostor(victim *member) impostor {
	id := f.Identity(&api.Node{Name: "a-thief", Role: api.Role_ROLE_HOST, Region: "east", Rack: "r0", Number: 999})
	var conns [2]*wire.Conn
	for purpose := range conns {
		conn := must(wire.Dial(f.t.Context(), id, victim.node, wire.Swarm))
		f.t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		must(conn.Write(hello{byte(purpose), impostorsLink}.encode()))
		conns[purpose] = conn
	}
	return impostor{f.t, id, conns[forControl], conns[forData]}
}

func (i impostor) say(msg swarm.Message) { i.control.Write(msg.Append(nil)) }

func (i impostor) answer(b []byte) {
	i.data.WriteAll(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b)
}

// await returns the victim's next message of that kind.
func (i impostor) await(kind swarm.Kind) swarm.Message {
	for b := []byte{}; ; {
		b = append(b, 0)
		must(io.ReadFull(i.control, b[len(b)-1:]))
		if msg, _, err := swarm.ParseMessage(b); err == nil {
			if b = nil; msg.Kind == kind {
				return msg
			}
		}
	}
}

// chainedLinks is a manifest of a thousand links, each of which leads through a chain of long ones.
func chainedLinks() []byte {
	const chain, links = 39, 1000
	b := binary.AppendUvarint(binary.AppendUvarint([]byte("fleetwave build 1\n"), artifact.MinChunkBytes), links)
	for i := range links {
		target := "0000"
		if i < chain-1 {
			target = fmt.Sprintf("%04d/", i+1) + strings.Repeat("x/", 1000)
		} else if i == chain-1 {
			target = "missing"
		}
		b = fmt.Appendf(b, "\x04%04d%c\x00", i, artifact.Symlink)
		b = append(binary.AppendUvarint(b, uint64(len(target))), target...)
	}
	return b
}

func TestAManifestIsNotParsedUntilItsSignatureAndHashAreKnownToBeRight(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	victim, b := f.addHost("east", "r0", cache.Options{}), f.newBuild(100)
	answer := must(proto.Marshal(&api.SignedManifest{Manifest: []byte("nonsense"), Signature: b.signature}))
	if _, _, err := victim.checkManifest(b.stage.Build, answer); !errors.Is(err, artifact.ErrOtherBuild) {
		t.Errorf("got %v", err)
	}
}

func TestAFalseManifestIsNeverStored(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(f *testFleet, b *testBuild) *api.SignedManifest{
		"of another build": func(f *testFleet, b *testBuild) *api.SignedManifest {
			other := f.newBuild(100)
			return &api.SignedManifest{Manifest: other.Manifest.Bytes(), Signature: b.signature}
		},
		"with another build's signature": func(f *testFleet, b *testBuild) *api.SignedManifest {
			return &api.SignedManifest{Manifest: b.Manifest.Bytes(), Signature: f.newBuild(100).signature}
		},
		"sealed by another fleet": func(f *testFleet, b *testBuild) *api.SignedManifest {
			return &api.SignedManifest{
				Manifest: b.Manifest.Bytes(), Signature: identitytest.NewFleet(f.t).Sign(&api.BuildSignature{Build: b.stage.Build}),
			}
		},
		"of chained links": func(f *testFleet, b *testBuild) *api.SignedManifest {
			return &api.SignedManifest{Manifest: chainedLinks(), Signature: b.signature}
		},
		"with no signature": func(f *testFleet, b *testBuild) *api.SignedManifest {
			return &api.SignedManifest{Manifest: b.Manifest.Bytes()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			victim, b := f.addHost("east", "r0", cache.Options{}), f.newBuild(1<<16)
			thief := f.impostor(victim)
			want(b, victim)
			thief.say(swarm.Message{Kind: swarm.Have, Slot: thief.await(swarm.Watch).Slot})
			thief.await(swarm.RequestManifest)
			thief.answer(must(proto.Marshal(forge(f, b))))
			thief.await(swarm.RequestManifest) // With nobody else to ask, it tries again.
			if builds := victim.Cache.List(); len(builds) > 0 {
				t.Fatalf("the cache holds %v", builds)
			}
		})
	}
}

func TestWrongPiecesAreFetchedAgainFromOthers(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, victim, b := f.addStore("east"), f.addHost("east", "r0", cache.Options{}), f.newBuild(1<<19)
	f.arrange(victim)
	store.put(b, 0, 0)
	thief := f.impostor(victim)
	want(b, victim)
	// Without this, the thief might be asked only for the manifest, and never for a piece.
	eventually(t, "the manifest", func() bool { return len(victim.Cache.List()) > 0 })
	thief.say(swarm.Message{Kind: swarm.Have, Slot: thief.await(swarm.Watch).Slot, Span: swarm.Span{Bits: 1<<64 - 1}})
	thief.await(swarm.Request)
	thief.answer(make([]byte, b.Manifest.ChunkBytes()))
	store.putAll(b)
	f.await(b, victim)
}

func TestAPeerThatBreaksTheProtocolIsHungUpOn(t *testing.T) {
	t.Parallel()
	for name, attack := range map[string]func(impostor, *testBuild){
		"an answer to nothing": func(i impostor, _ *testBuild) { i.answer([]byte("x")) },
		"an unknown msg":       func(i impostor, _ *testBuild) { i.say(swarm.Message{Kind: 0xff}) },
		"too many watches": func(i impostor, b *testBuild) {
			for slot := range uint32(1000) {
				i.say(swarm.Message{Kind: swarm.Watch, Slot: slot, Subject: &swarm.Subject{Build: b.stage.Build}})
			}
		},
		"asking without reading": func(i impostor, b *testBuild) {
			i.say(swarm.Message{Kind: swarm.Watch, Subject: &swarm.Subject{Build: b.stage.Build}})
			i.await(swarm.Have)
			for range 1000 {
				i.say(swarm.Message{Kind: swarm.Request, Span: swarm.Span{Bits: 1<<64 - 1}})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			victim, b := f.addHost("east", "r0", cache.Options{}), f.newBuild(1<<20)
			victim.putAll(b)
			thief := f.impostor(victim)
			attack(thief, b)
			// It keeps talking, so that silence is not the reason.
			eventually(t, "the victim to hang up", func() bool {
				_, err := thief.control.Write(swarm.Message{Kind: swarm.Pong}.Append(nil))
				return err != nil
			})
		})
	}
}

// A busy machine can only make this slower.
func TestAHostSendsNoFasterThanItsCap(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	hosts, b := f.addHosts("east", "r0", 2), f.newBuild(1<<20)
	f.arrange(hosts...)
	hosts[0].putAll(b)
	hosts[0].SetLimits(&api.Limits{HostMbit: 8})
	start := time.Now()
	want(b, hosts[1])
	f.await(b, hosts[1])
	if took := time.Since(start); took < time.Second {
		t.Errorf("8.4 Mbit passed in %v under a cap of 8 Mbit/s", took)
	}
}
