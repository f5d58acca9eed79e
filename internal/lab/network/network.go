// Package network builds a scenario's network on one machine, out of namespaces, bridges and token buckets, with the
// distance between regions added in user space. Its namespaces have no names, so they end with the lab.
//
//	host ── rack's bridge ── uplink ──┐
//	store, builders ── bridge ── link ─┼─ region's router ── TUN ~ delay ~ TUN ── another region's router
//	controller, relay ── bridge ──────┘
package network

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A Network connects a scenario's nodes, and the process that made it. It is safe for concurrent use, and its faults
// may overlap.
type Network interface {
	// Attach plugs a node in.
	Attach(n scenario.Node) (Endpoint, error)
	// Port is the ith port that a node may use, on its IP or its Loopback.
	Port(i int) uint16
	// Shaped reports whether links are limited at all.
	Shaped() bool
	// SetSpeed runs every link at a multiple of its rate.
	SetSpeed(factor float64) error
	// Slow limits a node's own link, both ways.
	Slow(node string, mbit float64) (undo func() error, err error)
	// Delay adds to the round trip between a node and everything else, and loses nothing. Delays add up.
	Delay(node string, roundTrip time.Duration) (undo func() error, err error)
	// Isolate loses all that a node sends and is sent.
	Isolate(node string) (undo func() error, err error)
	// Partition loses what the sides send each other or, one way, what each sends to the sides after it.
	Partition(sides [][]string, oneWay bool) (undo func() error, err error)
	// Traffic reads the kernel's counters.
	Traffic() (Traffic, error)
	Close()
}

// An Endpoint is a node's place in the network.
type Endpoint struct {
	IP netip.Addr
	// Loopback is where clients on the node find its programs.
	Loopback netip.Addr
	ns       *namespace // nil where all nodes share one
}

// Do calls f on a thread inside the node's network, so that the sockets and processes that it makes are the node's.
func (e Endpoint) Do(f func() error) error { return e.ns.do(f) }

// Dial opens a TCP connection from the node.
func (e Endpoint) Dial(ctx context.Context, to netip.AddrPort) (conn net.Conn, err error) {
	if e.ns == nil {
		return new(net.Dialer).DialContext(ctx, "tcp4", to.String())
	}
	// With one numeric address the dialer makes its socket on the calling thread.
	err = e.Do(func() error {
		dialer := net.Dialer{Control: setOption(unix.SOL_SOCKET, unix.SO_MARK, passMark)}
		conn, err = dialer.DialContext(ctx, "tcp4", to.String())
		return err
	})
	return conn, err
}

// Traffic is bytes on the wire, headers and retransmissions included.
type Traffic struct {
	// Into and OutOf are by node, on its own link.
	Into, OutOf map[string]int64
	IntoRack    map[string]int64
	// IntoRegion counts what other regions sent, lost packets included.
	IntoRegion map[string]int64
	// OutOfStore is by store, on the link that joins it to its router.
	OutOfStore map[string]int64
}

// Since returns the traffic between an earlier reading and this one.
func (t Traffic) Since(earlier Traffic) Traffic {
	minus := func(now, then map[string]int64) map[string]int64 {
		d := make(map[string]int64, len(now))
		for k, v := range now {
			d[k] = v - then[k]
		}
		return d
	}
	return Traffic{
		Into:       minus(t.Into, earlier.Into),
		OutOf:      minus(t.OutOf, earlier.OutOf),
		IntoRack:   minus(t.IntoRack, earlier.IntoRack),
		IntoRegion: minus(t.IntoRegion, earlier.IntoRegion),
		OutOfStore: minus(t.OutOfStore, earlier.OutOfStore),
	}
}
