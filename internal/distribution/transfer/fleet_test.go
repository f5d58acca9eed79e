package transfer

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const service = "search"

// A testFleet is real nodes on the loopback address, each with its own cache.
type testFleet struct {
	*identitytest.Fleet
	t             *testing.T
	hosts, stores []*member
}

type member struct {
	*Node
	node *api.Node
	dir  string
	disk cache.Options
	stop func()
}

func newFleet(t *testing.T) *testFleet { return &testFleet{Fleet: identitytest.NewFleet(t), t: t} }

func (f *testFleet) addStore(region string) *member {
	m := &member{dir: f.t.TempDir(), disk: cache.Options{Seed: true}}
	f.start(m, f.Identity(&api.Node{Name: "store-" + region, Role: api.Role_ROLE_STORE, Region: region}), "127.0.0.1:0")
	f.stores = append(f.stores, m)
	f.SetServers(nodesOf(f.stores)...)
	return m
}

func (f *testFleet) addHosts(region, rack string, count int) []*member {
	for range count {
		f.addHost(region, rack, cache.Options{})
	}
	return f.hosts[len(f.hosts)-count:]
}

func (f *testFleet) addHost(region, rack string, disk cache.Options) *member {
	m, number := &member{dir: f.t.TempDir(), disk: disk}, len(f.hosts)+1
	node := &api.Node{
		Name: fmt.Sprint("h", number), Role: api.Role_ROLE_HOST, Region: region, Rack: rack, Number: uint32(number),
	}
	f.start(m, f.Identity(node), "127.0.0.1:0")
	f.hosts = append(f.hosts, m)
	return m
}

// start runs the member, afresh if it ran before, on whatever its folder holds.
func (f *testFleet) start(m *member, id *identity.Identity, address string) {
	server := must(wire.Listen(address, id))
	m.node = identitytest.At(id, server.Addr().String())
	m.Node = New(Config{
		Identity: id, Cache: must(cache.Open(m.dir, m.disk)), Listener: server.Stream(wire.Swarm),
		Log: slog.New(slog.NewTextHandler(f.t.Output(), nil)).With("node", m.node.Name),
	})
	m.SetHosts(service, nil)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	m.stop = func() {
		cancel()
		running.Wait()
		server.Close()
	}
	f.t.Cleanup(m.stop)
}

// arrange gives each host its neighbourhood, and waits until it is connected.
func (f *testFleet) arrange(hosts ...*member) {
	layout := swarm.NewLayout(service, nodesOf(hosts), nodesOf(f.stores))
	for _, h := range hosts {
		h.SetNeighbourhood(layout.Neighbourhood(h.node.Name))
	}
	for _, h := range hosts {
		eventually(f.t, h.node.Name+" to connect", func() bool {
			h.mu.Lock()
			defer h.mu.Unlock()
			for _, neighbour := range h.core.Neighbours() {
				if c := h.contacts[neighbour.Name]; c == nil || c.link == nil {
					return false
				}
			}
			return true
		})
	}
}

// A testBuild is one file of random bytes.
type testBuild struct {
	*artifact.Source
	content   []byte
	signature *api.Signed
	stage     *api.Stage
}

func (f *testFleet) newBuild(size int) *testBuild {
	content := make([]byte, size)
	for i := range content {
		content[i] = byte(rand.Uint32())
	}
	return f.buildOf(content)
}

func (f *testFleet) buildOf(content []byte) *testBuild {
	path := filepath.Join(f.t.TempDir(), "program")
	if err := os.WriteFile(path, content, 0o755); err != nil {
		f.t.Fatal(err)
	}
	return f.buildAt(path, content)
}

func (f *testFleet) buildAt(path string, content []byte) *testBuild {
	source := must(artifact.Cut(path))
	id := source.Manifest.ID()
	return &testBuild{source, content, f.Sign(&api.BuildSignature{Build: id, Service: service}), &api.Stage{Build: id, SizeBytes: source.Manifest.Size()}}
}

// put stores the chunks from first up to end in the member's cache, as an upload does.
func (m *member) put(b *testBuild, first, end int) {
	c := must(m.Cache.Begin(b.Manifest, b.signature, b.stage.Base))
	m.Added(b.stage.Build)
	for i := first; i < end; i++ {
		if err := c.PutPiece(i, must(b.ReadChunk(i, nil))); err != nil {
			panic(err)
		}
	}
}

func (m *member) putAll(b *testBuild) { m.put(b, 0, b.Manifest.NumChunks()) }

func want(b *testBuild, members ...*member) {
	for _, m := range members {
		m.Want(service, []*api.Stage{b.stage})
	}
}

// await waits until each member has the build whole, and compares its bytes.
func (f *testFleet) await(b *testBuild, members ...*member) {
	f.t.Helper()
	for _, m := range members {
		eventually(f.t, m.node.Name+" to have the build", func() bool {
			c, ok := m.Cache.Get(b.stage.Build)
			return ok && c.IsWhole()
		})
		if !bytes.Equal(must(os.ReadFile(m.path(b))), b.content) {
			f.t.Fatalf("%s holds other bytes than the build's", m.node.Name)
		}
	}
}

func (m *member) path(b *testBuild) string {
	c, _ := m.Cache.Get(b.stage.Build)
	return filepath.Join(c.Dir(), b.Manifest.Files[0].Path)
}

func (m *member) held(b *testBuild) int64 { return m.Flow(b.stage.Build).GetDoneBytes() }

func (m *member) received(b *testBuild) int64 {
	f := m.Flow(b.stage.Build)
	return f.GetRackBytes() + f.GetRegionBytes() + f.GetWanBytes() + f.GetStoreBytes()
}

func nodesOf(members []*member) (nodes []*api.Node) {
	for _, m := range members {
		nodes = append(nodes, m.node)
	}
	return nodes
}

var eventually = waittest.Poller(5*time.Millisecond, time.Minute)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
