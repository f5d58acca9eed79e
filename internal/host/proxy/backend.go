package proxy

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/pires/go-proxyproto"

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
	// requests counts those that the http front is passing, without the streams.
	requests atomic.Int64
	repeats  repeats
	// unready is set while the path of run.advertise is to fail.
	unready atomic.Bool
	// byAddress has the backend for each of the program's fronts, by the front's address. Their clients all count as this one's.
	byAddress map[string]*Backend
	// byName has those of its named ports again, for the clients of their former addresses.
	byName map[string]*Backend

	mu    sync.RWMutex
	links map[netip.Addr]*links // by origin
}

// links carry requests of one origin to a program. A connection is never used for another origin's clients, since the program may
// trust it for its address. exchange.pass chooses among the three.
type links struct {
	upgrades, http2 *http.Transport
	idle            pool
	// protocolErrors counts the HTTP/2 streams that the program has reset with that code.
	protocolErrors atomic.Int64
}

// NewBackend returns the backend of a program with the given settings.
func NewBackend(address string, run *api.Run) *Backend {
	return &Backend{
		Address: address, Connect: func(ctx context.Context) (net.Conn, error) { return connect(ctx, address) },
		run: run, byAddress: map[string]*Backend{}, byName: map[string]*Backend{}, links: map[netip.Addr]*links{},
	}
}

// linksFor returns the links for the client that the context names.
func (b *Backend) linksFor(ctx context.Context) *links {
	origin := originOf(ctx)
	b.mu.RLock()
	l := b.links[origin]
	b.mu.RUnlock()
	if l != nil {
		return l
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.links[origin] == nil {
		l = &links{upgrades: b.newTransport(), http2: b.newTransport(), idle: pool{dial: b.Dial}}
		l.http2.Protocols = new(http.Protocols)
		l.http2.Protocols.SetUnencryptedHTTP2(true)
		l.http2.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := b.Dial(ctx)
			if err != nil {
				return nil, err
			}
			return &resetCounter{Conn: conn, protocolErrors: &l.protocolErrors}, nil
		}
		b.links[origin] = l
	}
	return b.links[origin]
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

// HasRequests reports whether a request is known to be under way that will end by itself.
func (b *Backend) HasRequests() bool {
	for _, port := range b.byAddress {
		if port.requests.Load() > 0 {
			return true
		}
	}
	return b.requests.Load() > 0
}

// CloseIdleConnections closes the connections that are kept for later requests.
func (b *Backend) CloseIdleConnections() {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, l := range b.links {
		l.upgrades.CloseIdleConnections()
		l.http2.CloseIdleConnections()
		l.idle.closeIdleFor(0)
	}
	for _, port := range b.byAddress {
		if port != b {
			port.CloseIdleConnections()
		}
	}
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
