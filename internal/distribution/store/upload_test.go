package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func (r *rig) offer(b *build) *api.Offer {
	return &api.Offer{Signature: r.fleet.Sign(&api.BuildSignature{Build: b.id}), Manifest: b.source.Manifest.Bytes()}
}

func delivery(chunk uint32, piece []byte) []byte {
	header, _ := wire.Frame(&api.Delivery{Chunk: chunk, PieceBytes: uint32(len(piece))})
	return append(header, piece...)
}

func dialUpload(t testing.TB, id *identity.Identity, s *rigStore) (*wire.Conn, error) {
	conn, err := wire.Dial(t.Context(), id, s.node, wire.Upload)
	if err == nil {
		conn.SetDeadline(time.Now().Add(time.Minute))
	}
	return conn, err
}

// verdict returns the store's last receipt or, with orLacks, the first receipt that asks for chunks.
func verdict(conn *wire.Conn, orLacks bool) (*api.Receipt, error) {
	for {
		receipt := new(api.Receipt)
		err := conn.Receive(receipt, 1<<20)
		if err != nil || receipt.Stored || receipt.Failure != "" || orLacks && len(receipt.Lacks) > 0 {
			return receipt, err
		}
	}
}

func TestWhoMayUpload(t *testing.T) {
	r, east, _, b := twoStores(t)
	for role, may := range map[api.Role]bool{
		api.Role_ROLE_BUILDER: true, api.Role_ROLE_DEPLOY: true, api.Role_ROLE_ADMIN: true,
		api.Role_ROLE_VIEW: false, api.Role_ROLE_HOST: false, api.Role_ROLE_RELAY: false, api.Role_ROLE_STORE: false,
	} {
		conn, err := dialUpload(t, r.member("some-"+fleet.RoleName(role), role, "east"), east)
		if err == nil {
			conn.Send(r.offer(b))
			_, err = verdict(conn, true)
			conn.Close()
		}
		if may != (err == nil) {
			t.Errorf("%v: %v", role, err)
		}
	}
}

func TestBadUploadsAreRejected(t *testing.T) {
	r, east, _, b := twoStores(t)
	other, good := newBuild(t, random(100)), r.offer(b)
	m := b.source.Manifest
	first := b.content[:m.ChunkLen(0)]
	deliverAll := func(d []byte) func(*wire.Conn) {
		return func(c *wire.Conn) {
			c.Send(good)
			for range maxRounds * m.NumChunks() {
				c.Write(d)
			}
		}
	}
	offer := func(signature *api.Signed, manifest []byte) func(*wire.Conn) {
		return func(c *wire.Conn) { c.Send(&api.Offer{Signature: signature, Manifest: manifest}) }
	}
	for name, test := range map[string]struct {
		send func(*wire.Conn)
		want string
	}{
		"no signature":                {offer(nil, good.Manifest), "no signature"},
		"another fleet's signature":   {offer(identitytest.NewFleet(t).Sign(&api.BuildSignature{Build: b.id}), good.Manifest), "no signature"},
		"a signature on no signature": {offer(r.fleet.Sign(&api.Goal{Service: b.id}), good.Manifest), "no signature"},
		"another build's signature":   {offer(r.offer(other).Signature, good.Manifest), "the signature is for"},
		"half a manifest":             {offer(good.Signature, good.Manifest[:len(good.Manifest)/2]), "manifest"},
		"an enormous offer":           {func(c *wire.Conn) { c.Write(binary.BigEndian.AppendUint32(nil, 1<<31)) }, "too large"},
		"an oversized chunk":          {deliverAll(delivery(0, b.content[:2*len(first)])), "too large"},
		"the wrong bytes":             {deliverAll(delivery(1, first)), "does not match"},
		"a chunk beyond the last":     {deliverAll(delivery(1<<31, first)), "no chunk"},
		"one chunk over and over":     {deliverAll(delivery(0, first)), "still missing"},
	} {
		conn, err := dialUpload(t, r.builder, east)
		must(t, err)
		go test.send(conn)
		receipt, err := verdict(conn, false)
		if conn.Close(); err != nil || receipt.Stored || !strings.Contains(receipt.Failure, test.want) {
			t.Errorf("%s: got %v, %v; want %q", name, receipt, err, test.want)
		}
	}
	if east.lists(b.id) {
		t.Error("a bad upload was listed")
	}
	r.publish(b)
	east.awaitStored(b)
}

func TestATruncatedUploadIsResumed(t *testing.T) {
	r, east, _, b := twoStores(t)
	conn, err := dialUpload(t, r.builder, east)
	must(t, err)
	conn.Send(r.offer(b))
	m := b.source.Manifest
	for i := range m.NumChunks() {
		frame := delivery(uint32(i), b.content[m.ChunkOffset(i):][:m.ChunkLen(i)])
		if i == m.NumChunks()-1 {
			frame = frame[:len(frame)-1]
		}
		conn.Write(frame)
	}
	for receipt := new(api.Receipt); receipt.DoneBytes < m.ChunkOffset(m.NumChunks()-1); {
		must(t, conn.Receive(receipt, 1<<20))
	}
	conn.Close()
	if east.lists(b.id) {
		t.Error("a build that is one byte short was listed")
	}
	if sent := r.publish(b).Sent; sent > 2*int64(m.ChunkBytes()) {
		t.Errorf("the last chunk took %d bytes", sent)
	}
	east.awaitStored(b)
}

// FuzzUpload sends arbitrary bytes, with or without a valid offer first. The store must stay up, and list no build.
func FuzzUpload(f *testing.F) {
	r := newRig(f)
	east, b := r.store("east", quiet), newBuild(f, random(40<<10))
	offer, _ := wire.Frame(r.offer(b))
	f.Add(true, delivery(1, []byte{1, 0x28, 0xb5, 0x2f, 0xfd}))
	f.Add(false, offer[:len(offer)/2])
	f.Fuzz(func(t *testing.T, offered bool, data []byte) {
		conn, err := dialUpload(t, r.builder, east)
		must(t, err)
		defer conn.Close()
		if offered {
			conn.Write(offer)
		}
		conn.Write(data)
		must(t, conn.Conn.(interface{ CloseWrite() error }).CloseWrite())
		if receipt, err := verdict(conn, false); err != nil || receipt.Stored {
			t.Fatalf("got %v, %v", receipt, err)
		}
	})
}

func TestAPublisherLeavesAStoreThatAsksForEver(t *testing.T) {
	r := newRig(t)
	honest, b := r.store("west"), newBuild(t, random(100))
	thief := r.member("thief", api.Role_ROLE_STORE, "east")
	server := listen(t, thief)
	defer server.Close()
	uploads := server.Stream(wire.Upload)
	go func() {
		conn, err := uploads.AcceptConn()
		for done := int64(0); err == nil; done++ {
			err = conn.Send(&api.Receipt{Lacks: []uint32{0}, DoneBytes: done})
			time.Sleep(time.Millisecond)
		}
	}()
	registry := listing{r, []*api.Node{identitytest.At(thief, server.Addr().String()), honest.node}}
	publication, err := publish.Register(t.Context(), registry, r.member("ci", api.Role_ROLE_BUILDER, "east"), "web", b.source)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	must(t, publication.Upload(ctx, nil))
}

func TestAPublisherSoonLeavesAStoreWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	sound, b := r.store("west"), newBuild(t, random(100))
	hung := r.member("hung", api.Role_ROLE_STORE, "east")
	server := listen(t, hung)
	defer server.Close()
	uploads := server.Stream(wire.Upload)
	go func() {
		for conn, err := uploads.AcceptConn(); err == nil; conn, err = uploads.AcceptConn() {
			for conn.Send(&api.Receipt{DoneBytes: b.source.Manifest.Size()}) == nil {
				time.Sleep(receiptEvery)
			}
		}
	}()
	registry := listing{r, []*api.Node{identitytest.At(hung, server.Addr().String()), sound.node}}
	publication, err := publish.Register(t.Context(), registry, r.member("ci", api.Role_ROLE_BUILDER, "east"), "web", b.source)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
	defer cancel()
	must(t, publication.Upload(ctx, nil))
}

// Each of these stores takes 20 s to show any progress. To try each for 15 s would use up all of the publisher's patience.
func TestAPublisherWithASlowLinkFinishesAlthoughThereAreManyStores(t *testing.T) {
	t.Parallel()
	r, b := newRig(t), newBuild(t, random(100))
	registry := listing{rig: r}
	for i := range 10 {
		slow := r.member(fmt.Sprint("slow", i), api.Role_ROLE_STORE, "east")
		server := listen(t, slow)
		defer server.Close()
		registry.stores = append(registry.stores, identitytest.At(slow, server.Addr().String()))
		uploads := server.Stream(wire.Upload)
		go func() {
			for conn, err := uploads.AcceptConn(); err == nil; conn, err = uploads.AcceptConn() {
				for began := time.Now(); conn.Send(&api.Receipt{Stored: time.Since(began) > 20*time.Second}) == nil; {
					time.Sleep(receiptEvery)
				}
			}
		}()
	}
	publication, err := publish.Register(t.Context(), registry, r.member("ci", api.Role_ROLE_BUILDER, "east"), "web", b.source)
	must(t, err)
	must(t, publication.Upload(t.Context(), nil))
}

// A listing is a registry that names other stores than the rig's.
type listing struct {
	*rig
	stores []*api.Node
}

func (l listing) RegisterBuild(ctx context.Context, req *api.RegisterBuildRequest) (*api.RegisterBuildResponse, error) {
	answer, err := l.rig.RegisterBuild(ctx, req)
	answer.Stores = l.stores
	return answer, err
}

// relink returns the content with one byte in every 256 changed, so that no chunk stays the same.
func relink(content []byte) []byte {
	next := slices.Clone(content)
	for i := 0; i < len(next); i += 256 {
		next[i]++
	}
	return next
}

func TestAPublisherWithABaseSendsOnlyDeltas(t *testing.T) {
	for name, test := range map[string]struct {
		harm        func(t *testing.T, old *build, east *rigStore)
		least, most float64
	}{
		"both bases are sound":            {func(*testing.T, *build, *rigStore) {}, 0, 0.02},
		"the publisher's base is damaged": {func(t *testing.T, old *build, _ *rigStore) { flip(t, old.path, 5000) }, 0.001, 0.1},
		"the store's base is damaged": {
			func(t *testing.T, old *build, east *rigStore) { flip(t, east.path(old), 5000) }, 0.001, 0.1,
		},
		"the publisher's base is gone": {func(t *testing.T, old *build, _ *rigStore) { must(t, os.Remove(old.path)) }, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			east, old := r.store("east"), newBuild(t, random(2<<20))
			r.publish(old)
			next := newBuild(t, relink(old.content))
			test.harm(t, old, east)

			p, err := publish.Register(t.Context(), r, r.builder, "search", next.source, old.source)
			must(t, err)
			var sent int64
			must(t, p.Upload(t.Context(), func(p publish.Progress) { sent = p.Sent }))
			east.awaitStored(next)
			if share := float64(sent) / float64(len(next.content)); share < test.least || share > test.most {
				t.Errorf("sent %.3f of the build, want %v to %v", share, test.least, test.most)
			}
		})
	}
}

func TestALargeUploadIsDividedAndSendsEachChunkOnce(t *testing.T) {
	r := newRig(t)
	east, b := r.store("east"), newBuild(t, random(64<<20))
	if sent := r.publish(b).Sent; sent != int64(len(b.content)) {
		t.Errorf("sent %d bytes of a build of %d", sent, len(b.content))
	}
	east.awaitStored(b)

	// The damage is in a chunk of the second part, and only the first connection looks for it.
	chunk := int64(b.source.Manifest.ChunkBytes())
	flip(t, east.path(b), chunk)
	if sent := r.publish(b).Sent; sent == 0 || sent > 2*chunk {
		t.Errorf("mending one chunk took %d bytes", sent)
	}
	east.awaitStored(b)
}

func TestOneTeamCannotTakeEveryPlaceForUploads(t *testing.T) {
	r, b := newRig(t), newBuild(t, random(1000))
	east := r.store("east", quiet)
	for n := range maxUploads {
		deployer := r.fleet.Identity(&api.Node{
			Name: fmt.Sprint("ci-", n), Role: api.Role_ROLE_DEPLOY, Scope: &api.Scope{Services: map[string]api.Role{"mail": api.Role_ROLE_DEPLOY}},
		})
		conn, err := dialUpload(t, deployer, east)
		must(t, err)
		defer conn.Close()
		_ = conn.Receive(new(api.Receipt), 1<<20) // It has a place now, or has been turned away.
	}
	conn, err := dialUpload(t, r.builder, east)
	must(t, err)
	defer conn.Close()
	_ = conn.Send(r.offer(b))
	if receipt, err := verdict(conn, true); len(receipt.Lacks) == 0 {
		t.Errorf("the builder got %v (%v)", receipt, err)
	}
}
