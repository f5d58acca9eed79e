// Package wiretest has a network in memory, so that the tests of wire's users can run in the virtual time of testing/synctest.
package wiretest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/test/bufconn"

	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

var (
	listeners sync.Map // by address
	lastPort  atomic.Int32
)

// A test binary that imports this package makes none of wire's connections on the real network.
func init() { wire.DialTCP = dial }

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	if l, ok := listeners.Load(address); ok {
		return l.(listener).DialContext(ctx)
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}

type listener struct {
	*bufconn.Listener
	address net.Addr
}

func (l listener) Addr() net.Addr { return l.address }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l listener) Close() error {
	listeners.Delete(l.address.String())
	return l.Listener.Close()
}

// Listen opens a port that has not been used before.
func Listen() net.Listener {
	l := listener{bufconn.Listen(1 << 20), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1000 + int(lastPort.Add(1))}}
	listeners.Store(l.address.String(), l)
	return l
}

// Serve is wire.Listen on such a port.
func Serve(id *identity.Identity) *wire.Server { return wire.Serve(Listen(), id) }
