package wire

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

// largeBytes is the size of a write that spans many TLS records.
const largeBytes = 256 << 10

// A bench is a relay that serves hosts, and one of those hosts.
type bench struct {
	*identitytest.Fleet
	t        testing.TB
	relay    *identity.Identity
	host     *identity.Identity
	server   *Server
	listener *Listener
	to       *api.Node
}

func newBench(t testing.TB) *bench {
	b := &bench{Fleet: identitytest.NewFleet(t), t: t}
	b.relay = b.Identity(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Address: "127.0.0.1:1"})
	b.host = b.Identity(&api.Node{Name: "host", Role: api.Role_ROLE_HOST, Number: 1})
	var err error
	b.server, err = Listen("127.0.0.1:0", b.relay)
	b.ok(err)
	t.Cleanup(func() { b.server.Close() })
	b.listener = b.server.Stream(HostLink, api.Role_ROLE_HOST)
	b.to = identitytest.At(b.relay, b.server.Addr().String())
	return b
}

func (b *bench) ok(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) pair() (dialled, accepted *Conn) {
	b.t.Helper()
	dialled, err := Dial(b.t.Context(), b.host, b.to, HostLink)
	b.ok(err)
	b.t.Cleanup(func() { dialled.Close() })
	accepted, err = b.listener.AcceptConn()
	b.ok(err)
	return dialled, accepted
}

func TestEachEndKnowsTheOther(t *testing.T) {
	dialled, accepted := newBench(t).pair()
	if dialled.Peer().Name != "relay" || accepted.Peer().Name != "host" || accepted.Peer().Number != 1 {
		t.Errorf("the peers are %v and %v", dialled.Peer(), accepted.Peer())
	}
	dialled.Close()
	if err := accepted.Receive(&api.Done{}, 1); err != io.EOF {
		t.Errorf("a hang-up between messages gave %v", err)
	}
}

func TestConcurrentMessagesOfEverySizeArriveWhole(t *testing.T) {
	b := newBench(t)
	dialled, accepted := b.pair()
	random := make([]byte, 3*largeBytes+5)
	rand.Read(random)
	sizes := []int{0, 1, recordBytes - 8, recordBytes, largeBytes - 8, largeBytes, len(random)}
	var senders sync.WaitGroup
	for _, size := range sizes {
		senders.Go(func() {
			for range 10 {
				dialled.Send(&api.Signed{Body: random[:size]})
			}
		})
	}
	got := map[int]int{}
	for range 10 * len(sizes) {
		var m api.Signed
		b.ok(accepted.Receive(&m, 1<<20))
		if got[len(m.Body)]++; !bytes.HasPrefix(random, m.Body) {
			t.Fatalf("a message of %d bytes was garbled", len(m.Body))
		}
	}
	senders.Wait()
	for _, size := range sizes {
		if got[size] != 10 {
			t.Errorf("got %d messages of %d bytes", got[size], size)
		}
	}
}

func TestWriteAllJoinsItsParts(t *testing.T) {
	dialled, accepted := newBench(t).pair()
	want := make([]byte, 2*largeBytes)
	rand.Read(want)
	go func() {
		dialled.WriteAll(want[:3], nil, want[3:largeBytes+1], want[largeBytes+1:], nil)
		dialled.Close()
	}()
	if got, err := io.ReadAll(accepted); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes of %d: %v", len(got), len(want), err)
	}
}

func TestReadSurvivesItsDeadlineAndWriteDoesNot(t *testing.T) {
	b := newBench(t)
	dialled, accepted := b.pair()
	accepted.SetReadDeadline(time.Now())
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	accepted.SetReadDeadline(time.Time{})
	b.ok(dialled.Send(&api.Done{}))
	b.ok(accepted.Receive(&api.Done{}, 0))

	// Records that were encrypted and never sent leave a gap that the peer could not read across.
	dialled.SetWriteDeadline(time.Now())
	dialled.Write(make([]byte, largeBytes))
	dialled.SetWriteDeadline(time.Time{})
	if err := dialled.Send(&api.Done{}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write after a failed one gave %v", err)
	}
}

func TestClosingTheServerClosesEverything(t *testing.T) {
	b := newBench(t)
	dialled, _ := b.pair()
	b.server.Close()
	if _, err := b.listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Error(err)
	}
	if err := dialled.Receive(&api.Done{}, 1); err == nil {
		t.Error("the connection is still open")
	}
}

func TestPortInUseSaysWhatToDo(t *testing.T) {
	b := newBench(t)
	if _, err := Listen(b.to.Address, b.relay); err == nil || !strings.Contains(err.Error(), "choose another") {
		t.Error(err)
	}
}

func heapBytes() int64 {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestIdleConnectionsHoldNoBuffers(t *testing.T) {
	const pairs = 100
	b := newBench(t)
	before := heapBytes()
	for range pairs {
		dialled, accepted := b.pair()
		b.ok(dialled.Send(&api.Report{Number: 1}))
		b.ok(accepted.Receive(&api.Report{}, 100))
		go dialled.Receive(&api.Report{}, 100)
		go accepted.Receive(&api.Report{}, 100)
	}
	each := (heapBytes() - before) / (2 * pairs)
	t.Logf("%d bytes of heap for each end", each)
	if each > largeBytes/8 {
		t.Errorf("an idle connection takes %d bytes", each)
	}
}

func FuzzReadFrame(f *testing.F) {
	frame, _ := Frame(&api.HostToRelay{Report: &api.Report{Number: 1}})
	f.Add(frame)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		const limit = 64
		r := bytes.NewReader(data)
		readFrame(r, new([headerBytes]byte), &api.HostToRelay{}, limit, 4)
		if read := len(data) - r.Len(); read > headerBytes+limit {
			t.Errorf("read %d bytes", read)
		}
	})
}

func BenchmarkBulk(b *testing.B) {
	dialled, accepted := newBench(b).pair()
	piece, into := make([]byte, 128<<10), make([]byte, 128<<10)
	go func() {
		for dialled.WriteAll(piece) == nil {
		}
	}()
	b.SetBytes(int64(len(piece)))
	for b.Loop() {
		io.ReadFull(accepted, into)
	}
}

func BenchmarkHandshake(b *testing.B) {
	bench := newBench(b)
	for b.Loop() {
		dialled, accepted := bench.pair()
		accepted.Close()
		dialled.Close()
	}
}

// BenchmarkReconnectStorm is a relay's hosts all coming back at once. The figures are for both ends together.
func BenchmarkReconnectStorm(b *testing.B) {
	const hosts = 8000
	for b.Loop() {
		bench, before := newBench(b), heapBytes()
		var dialers sync.WaitGroup
		for range hosts {
			dialers.Go(func() {
				if conn, err := Dial(b.Context(), bench.host, bench.to, HostLink); err != nil {
					b.Error(err)
					bench.server.Close()
				} else {
					go func() { conn.Receive(&api.Done{}, 0); conn.Close() }()
				}
			})
		}
		for range hosts {
			conn, err := bench.listener.AcceptConn()
			bench.ok(err)
			go conn.Receive(&api.Done{}, 0)
		}
		dialers.Wait()
		b.ReportMetric(float64(heapBytes()-before)/hosts, "heap-B/host")
		bench.server.Close()
	}
}
