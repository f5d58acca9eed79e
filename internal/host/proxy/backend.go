package proxy

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"

	"github.com/pires/go-proxyproto"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
)

// A Backend is the address at which one program listens, with the connections that the proxy has to it.
type Backend struct {
	Address string
	// Connect makes a bare connection to Address. It may be replaced before the backend is used.
	Connect func(context.Context) (net.Conn, error)
	// Meter counts the requests that the http front passes to the program. It may be nil.
	Meter *Meter

	run     *api.Run
	clients sync.WaitGroup // the connections and requests that are being passed to the program
	// byAddress has the backend for each of the program's fronts, by the front's address. Their clients all count as this one's.
	byAddress map[string]*Backend

	// These carry requests to the program. pass chooses among them.
	upgrades, http2 *http.Transport
	idle            pool
}

// NewBackend returns the backend of a program with the given settings.
func NewBackend(address string, run *api.Run) *Backend {
	b := &Backend{Address: address, run: run, byAddress: map[string]*Backend{}}
	b.Connect = func(ctx context.Context) (net.Conn, error) { return connect(ctx, address) }
	b.upgrades, b.http2 = b.newTransport(), b.newTransport()
	b.http2.Protocols = new(http.Protocols)
	b.http2.Protocols.SetUnencryptedHTTP2(true)
	b.idle.dial = b.Dial
	return b
}

// Route sends the clients of the front at an address to one of the program's ports. It must be called before the switch.
func (b *Backend) Route(address string, port *Backend) { b.byAddress[address] = port }

// Routed returns the port that Route gave to an address.
func (b *Backend) Routed(address string) *Backend { return b.byAddress[address] }

// AwaitClients returns once the backend has no clients. The router must have stopped sending it new ones.
func (b *Backend) AwaitClients() { b.clients.Wait() }

// CloseIdleConnections closes the connections that are kept for later requests.
func (b *Backend) CloseIdleConnections() {
	b.upgrades.CloseIdleConnections()
	b.http2.CloseIdleConnections()
	b.idle.closeIdleFor(0)
	for _, port := range b.byAddress {
		if port != b {
			port.CloseIdleConnections()
		}
	}
}

// TCP keep-alive is off, because programs are on this machine and cannot vanish unnoticed.
var dialer = net.Dialer{KeepAlive: -1}

// connect connects to a program. One address of this machine can have only as many connections to it as there are ephemeral ports, so
// further ones come from 127.0.0.2 and so on.
func connect(ctx context.Context, address string) (net.Conn, error) {
	conn, first := dialer.DialContext(ctx, "tcp", address)
	for err, last := first, byte(2); errors.Is(err, unix.EADDRNOTAVAIL) && last < math.MaxUint8; last++ {
		other := dialer
		other.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, last)}
		other.Control = func(_, _ string, raw syscall.RawConn) error {
			// The port is then chosen when the destination is known, so other destinations can use it too.
			return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
		}
		if conn, err = other.DialContext(ctx, "tcp", address); err == nil {
			return conn, nil
		}
	}
	return conn, first
}

type clientKey struct{}

// withClient returns a context in which connections to a program are made for the given client.
func withClient(ctx context.Context, client net.Conn) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// Dial connects to the program. If the service asks for the PROXY protocol, the connection begins with the addresses of
// the client that the context names. A health check has no client, and gives the supervisor's own address.
func (b *Backend) Dial(ctx context.Context) (net.Conn, error) {
	conn, err := b.Connect(ctx)
	version := b.run.GetProxyProtocol()
	if err != nil || version == 0 {
		return conn, err
	}
	source, destination := conn.LocalAddr(), conn.RemoteAddr()
	if client, ok := ctx.Value(clientKey{}).(net.Conn); ok {
		source, destination = client.RemoteAddr(), client.LocalAddr()
	}
	if _, err := proxyproto.HeaderProxyFromAddrs(byte(version), source, destination).WriteTo(conn); err != nil {
		conn.Close()
		return nil, fmt.Errorf("sending the PROXY header: %w", err)
	}
	return conn, nil
}
