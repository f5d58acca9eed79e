package consensus

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

// realNode is a controller or a store, on a real port and in a real folder.
type realNode struct {
	id   *identity.Identity
	port *net.TCPListener // held throughout, so that nothing else takes it during a restart
	dir  string
	node *Node
	fsm  *words
	stop func()
}

func (n *realNode) start(t *testing.T, terms chan<- leading) {
	server := wire.Serve(must(net.FileListener(closedLater(t, must(n.port.File())))).(*net.TCPListener), n.id)
	log := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.id.Node().Name)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	n.stop = func() { cancel(); <-done; server.Close() }
	if n.id.Node().Role == api.Role_ROLE_STORE {
		w, listener := must(witness.Open(n.id, n.dir, log)), server.Stream(wire.Guard, api.Role_ROLE_CONTROLLER)
		go func() { w.Serve(ctx, listener); close(done) }()
		return
	}
	fsm := new(words)
	node := must(Open(Config{Identity: n.id, Dir: n.dir, Server: server, FSM: fsm, Log: log}))
	n.node, n.fsm = node, fsm
	context.AfterFunc(ctx, func() { node.Close(); close(done) })
	go func() {
		for term := range node.Terms() {
			terms <- leading{term, fsm}
		}
	}()
}

type leading struct {
	*Term
	fsm *words
}

func closedLater(t *testing.T, f *os.File) *os.File {
	t.Cleanup(func() { f.Close() })
	return f
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// This test runs in real time, so it is not parallel. The others run in virtual time, and can stall the whole process for longer than a
// heartbeat may take.
func TestOnRealSocketsAndDisks(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	authority, memberList := identity.NewAuthority(), new(api.MemberList)
	var nodes []*realNode
	for i, role := range []api.Role{api.Role_ROLE_CONTROLLER, api.Role_ROLE_CONTROLLER, api.Role_ROLE_CONTROLLER,
		api.Role_ROLE_STORE} {
		port := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer port.Close()
		server := &api.Node{Name: fmt.Sprint("n", i), Role: role, Region: "here", Address: port.Addr().String()}
		memberList.Servers = append(memberList.Servers, server)
		nodes = append(nodes, &realNode{port: port, dir: t.TempDir()})
	}
	terms := make(chan leading, 100)
	for i, n := range nodes {
		n.id = must(authority.NewIdentity(memberList.Servers[i], authority.Sign(memberList)))
		n.start(t, terms)
		defer func() { n.stop() }()
	}
	var term leading
	makeDurable := func(word string) {
		t.Helper()
		for ; ctx.Err() == nil; time.Sleep(retryEvery) {
			if term.Term != nil {
				if _, index, err := term.Commit(ctx, []byte(word)); err == nil && term.MakeDurable(ctx, index) == nil &&
					term.Confirm(ctx) == nil {
					return
				}
			}
			select {
			case term = <-terms:
			default:
			}
		}
		t.Fatalf("%.10s was never durable", word)
	}
	await := func(what string, holds func() bool) {
		t.Helper()
		for ; !holds(); time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("never saw that %s", what)
			}
		}
	}
	a, b, c := nodes[0], nodes[1], nodes[2]

	large := strings.Repeat("large ", 100_000)
	makeDurable(large)
	makeDurable("legible")
	await("a has both", func() bool { return a.fsm.has("legible") })

	t.Log("a damaged log is set aside and fetched again")
	a.stop()
	path := filepath.Join(a.dir, "log.db")
	if err := os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte("legible"), []byte("garbled")), 0); err != nil {
		t.Fatal(err)
	}
	a.start(t, terms)
	await("a has caught up", func() bool { return a.fsm.has(large) && a.fsm.has("legible") })
	if makeDurable("all three"); term.LostEntries {
		t.Error("a restart among all its peers made the term report lost entries")
	}

	t.Log("a bare majority goes on after a power cut, with one empty disk, from a snapshot")
	c.stop()
	makeDurable("bare")
	await("a has it", func() bool { return a.fsm.has("bare") })
	if err := a.node.replica.Load().raft.Snapshot().Error(); err != nil {
		t.Fatal(err)
	}
	b.dir = t.TempDir()
	for _, n := range []*realNode{a, b, nodes[3]} {
		n.stop()
	}
	for _, n := range []*realNode{a, b, nodes[3]} {
		n.start(t, terms)
	}
	makeDurable("after")
	if !term.fsm.has("bare") || !term.fsm.has(large) || era(term.Number) == 0 {
		t.Errorf("term %d has %d commands", term.Number, len(term.fsm.all()))
	}
	c.start(t, terms)
	await("all have caught up", func() bool { return b.fsm.has("after") && c.fsm.has("after") })
}
