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
	// byName has those of its named ports again, for the clients of their former addresses.
	byName map[string]*Backend

	// These carry requests to the program. pass chooses among them.
	upgrades, http2 *http.Transport
	idle            pool
}

// NewBackend returns the backend of a program with the given settings.
func NewBackend(address string, run *api.Run) *Backend {
	b := &Backend{Address: address, run: run, byAddress: map[string]*Backend{}, byName: map[string]*Backend{}}
	b.Connect = func(ctx context.Context) (net.Conn, error) {
		client, ok := ctx.Value(clientKey{}).(net.Conn)
		if !ok || run.GetFront() != api.Run_FRONT_INHERIT {
			return connect(ctx, address)
		}
		source, err := sourceFor(client.RemoteAddr(), client.LocalAddr(), net.InterfaceAddrs)
		if err != nil {
			return nil, err
		}
		return connectFrom(ctx, source, address)
	}
	b.upgrades, b.http2 = b.newTransport(), b.newTransport()
	b.http2.Protocols = new(http.Protocols)
	b.http2.Protocols.SetUnencryptedHTTP2(true)
	b.idle.dial = b.Dial
	return b
}

// Route sends the clients of the front at an address to one of the program's ports. It must be called before the switch.
func (b *Backend) Route(address string, port *Backend) { b.byAddress[address] = port }

// RouteNamed is Route for a named port.
func (b *Backend) RouteNamed(name, address string, port *Backend) {
	b.byName[name], b.byAddress[address] = port, port
}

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
		if conn, err = connectFrom(ctx, net.IPv4(127, 0, 0, last), address); err == nil {
			return conn, nil
		}
	}
	return conn, first
}

func connectFrom(ctx context.Context, source net.IP, address string) (net.Conn, error) {
	bound := dialer
	bound.LocalAddr = &net.TCPAddr{IP: source}
	bound.Control = func(_, _ string, raw syscall.RawConn) error {
		// The port is then chosen when the destination is known, so other destinations can use it too.
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}
	return bound.DialContext(ctx, "tcp", address)
}

// sourceFor returns the IPv4 address from which to pass a client on to a program that inherits a private socket. That program expects
// its clients' true addresses, and may trust loopback. So a client from elsewhere comes from an address of this host that is not
// loopback: the one that it has reached, if possible.
func sourceFor(client, reached net.Addr, hostAddresses func() ([]net.Addr, error)) (net.IP, error) {
	if ip := client.(*net.TCPAddr).IP; ip.Equal(net.IPv6loopback) {
		return net.IPv4(127, 0, 0, 1), nil
	} else if ip.IsLoopback() {
		return ip, nil
	}
	usable := func(ip net.IP) bool { return ip.To4() != nil && !ip.IsLoopback() }
	if ip := reached.(*net.TCPAddr).IP; usable(ip) {
		return ip, nil
	}
	addresses, err := hostAddresses()
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && usable(network.IP) {
			return network.IP, nil
		}
	}
	return net.IPv4(127, 0, 0, 2), err // The host has nothing better.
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
