package network

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const testScenario = `
fleet:
  regions: [{name: a, racks: 1, hosts_per_rack: 2}, {name: b, racks: 1, hosts_per_rack: 1}]
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 40, rtt_ms: 60}
  controllers: [a]
  stores: [a]
  store_mbit: 200
services: [{name: s, size_mb: 1}]
`

// inOwnNamespace runs the test again in an empty network namespace, and reports whether this is that run.
func inOwnNamespace(t *testing.T) bool {
	const env = "LAB_TEST_IN_NAMESPACE"
	if os.Getenv(env) != "" {
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), env+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := cmd.CombinedOutput()
	if cmd.Process == nil {
		t.Skipf("needs root, for a network namespace: %v", err)
	}
	if t.Logf("%s", out); err != nil {
		t.Fail()
	}
	return false
}

// A busy computer can only make things slower, so every time here is checked from below.
func TestShapedNetwork(t *testing.T) {
	if !inOwnNamespace(t) {
		return
	}
	s, err := scenario.Parse([]byte(testScenario))
	must(t, err)
	n, err := Shaped(s, 1)
	must(t, err)
	defer n.Close()
	var hosts []Endpoint
	for _, h := range s.Fleet.Hosts() {
		e, err := n.Attach(h)
		must(t, err)
		hosts = append(hosts, e)
		must(t, e.Do(func() error {
			l, err := net.Listen("tcp4", ":1")
			go sink(l)
			return err
		}))
	}
	send := func(from, to int, bytes int, patience time.Duration) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		began := time.Now()
		conn, err := hosts[from].Dial(ctx, netip.AddrPortFrom(hosts[to].IP, 1))
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		conn.Write(make([]byte, bytes))
		conn.(*net.TCPConn).CloseWrite()
		_, err = io.Copy(io.Discard, conn)
		return time.Since(began), err
	}
	atLeast := func(what string, from, to, bytes int, least time.Duration) {
		took, err := send(from, to, bytes, time.Minute)
		must(t, err)
		if t.Logf("%s: %v", what, took); took < least {
			t.Errorf("%s took %v, want %v at least", what, took, least)
		}
	}

	atLeast("two round trips between regions", 0, 2, 1, 120*time.Millisecond)
	atLeast("5 MB in a rack", 0, 1, 5e6, 390*time.Millisecond)
	before, _ := n.Traffic()
	atLeast("5 MB between regions", 0, 2, 5e6, time.Second)
	after, _ := n.Traffic()
	moved := after.Since(before)
	into := map[string]int64{"region": moved.IntoRegion["b"], "rack": moved.IntoRack["b-r0"], "host": moved.Into["b-r0-h0"]}
	for what, got := range into {
		if got < 5e6 || got > 6e6 {
			t.Errorf("%d bytes went into the %s, want 5 MB and headers", got, what)
		}
	}

	// The store speaks first, so it is the one that asks where its router is.
	store, err := n.Attach(scenario.Node{Name: scenario.FirstStore, Role: scenario.Store, Region: "a"})
	must(t, err)
	hosts = append(hosts, store)
	atLeast("1 MB from a store", 3, 0, 1e6, 0)
	if after, _ = n.Traffic(); after.OutOfStore[scenario.FirstStore] < 1e6 {
		t.Errorf("only %d bytes crossed the store's link: the rest found a way round it", after.OutOfStore[scenario.FirstStore])
	}

	undo, err := n.Slow("a-r0-h1", 8)
	must(t, err)
	atLeast("0.5 MB to a slow host", 0, 1, 5e5, 480*time.Millisecond)
	must(t, undo())

	// Connecting takes one round trip and the answer to the close another, whichever end is delayed.
	undo, err = n.Delay("b-r0-h0", 700*time.Millisecond)
	must(t, err)
	atLeast("two round trips to a delayed host", 0, 2, 1, 1520*time.Millisecond)
	atLeast("two round trips from a delayed host", 2, 1, 5e4, 1520*time.Millisecond)
	must(t, undo())

	for name, cut := range map[string]func() (func() error, error){
		"isolate":   func() (func() error, error) { return n.Isolate("b-r0-h0") },
		"partition": func() (func() error, error) { return n.Partition([][]string{{"b"}, {"a"}}, true) },
	} {
		undo, err := cut()
		must(t, err)
		if _, err := send(0, 2, 1, 300*time.Millisecond); err == nil {
			t.Errorf("%s let a connection through", name)
		}
		must(t, undo())
		atLeast("after "+name, 0, 2, 1, 0)
	}
}

func sink(l net.Listener) {
	for l != nil {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			io.Copy(io.Discard, conn)
			conn.Close()
		}()
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
