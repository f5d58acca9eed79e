package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Many programs trust whoever connects from loopback, or from their own host or its network. So only a client that came from an address
// of this host is passed on from that. Any other comes from a spare address that stands for nobody, if the host can have those.

var (
	localOrigin = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	// otherOrigin is that of a client from elsewhere.
	otherOrigin = netip.IPv4Unspecified()

	// spareSources are for those, and for when no port is left on an address of the host. RFC 7526 retired this range without
	// giving it to anybody. Unlike 240.0.0.0/4, private networks do not use it, and libraries do not count it as private.
	spareSources = netip.MustParsePrefix("192.88.99.128/25")
)

// originOf returns the address from which the context's client should reach the program. A health check has no client, and is local.
func originOf(ctx context.Context) netip.Addr {
	client, ok := ctx.Value(clientKey{}).(net.Conn)
	if !ok || ipOf(client.RemoteAddr()).IsLoopback() {
		return localOrigin
	}
	if reached := ipOf(client.LocalAddr()); canPassRemoteClients(reached) && (reached == ipOf(client.RemoteAddr()) || routeSpareSourcesSeldom() != nil) {
		return reached
	}
	return otherOrigin
}

func ipOf(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }

func canPassRemoteClients(ip netip.Addr) bool { return ip.Is4() && !ip.IsLoopback() }

// TCP keep-alive is off, because programs are on this machine and cannot vanish unnoticed.
var dialer = net.Dialer{KeepAlive: -1}

// connect connects to a program for the context's client. One address of this machine can have only as many connections to the program
// as there are ephemeral ports, so further ones come from others of the same kind.
func connect(ctx context.Context, address string) (conn net.Conn, err error) {
	origin := originOf(ctx)
	sources := remoteSources(origin)
	if origin == localOrigin {
		sources = localSources
	}
	for source, lack := range sources {
		if lack != nil {
			return nil, lack
		}
		if conn, err = connectFrom(ctx, source, address); !errors.Is(err, unix.EADDRNOTAVAIL) {
			break
		}
	}
	return conn, err
}

// sourceTo returns the one address from which to connect to another of this host's, for the context's client.
func sourceTo(ctx context.Context, to netip.Addr) (netip.Addr, error) {
	origin := originOf(ctx)
	if origin == localOrigin || !to.IsLoopback() {
		return to, nil
	}
	if to.Is4() {
		for source, lack := range remoteSources(origin) {
			return source, lack
		}
	}
	return netip.Addr{}, noSource(unix.EAFNOSUPPORT)
}

// noSource is a failure to dial, so the client waits and is offered again.
func noSource(why error) error {
	return &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("the host has no address but loopback to pass a client on from: %w", why)}
}

func localSources(yield func(netip.Addr, error) bool) {
	for source := localOrigin; source.As4()[3] < math.MaxUint8 && yield(source, nil); {
		source = source.Next()
	}
}

// remoteSources yields the origin, and then the spare addresses. A host that cannot have those has only its own.
func remoteSources(origin netip.Addr) iter.Seq2[netip.Addr, error] {
	return func(yield func(netip.Addr, error) bool) {
		if origin != otherOrigin && !yield(origin, nil) {
			return
		}
		unrouted := routeSpareSourcesSeldom()
		if unrouted == nil {
			for source := spareSources.Addr().Next(); spareSources.Contains(source) && yield(source, nil); {
				source = source.Next()
			}
			return
		}
		addresses, listErr := net.InterfaceAddrs()
		for _, address := range addresses {
			source := ipOf(&net.TCPAddr{IP: address.(*net.IPNet).IP})
			if canPassRemoteClients(source) && source != origin && !yield(source, nil) {
				return
			}
		}
		yield(netip.Addr{}, noSource(cmp.Or(listErr, unrouted)))
	}
}

// lastRouting is how routeSpareSources last went.
var lastRouting struct {
	sync.Mutex
	at  time.Time
	err error
}

// routeSpareSourcesSeldom asks the kernel once a second at most, and not for each client.
func routeSpareSourcesSeldom() error {
	lastRouting.Lock()
	defer lastRouting.Unlock()
	if time.Since(lastRouting.at) > time.Second {
		lastRouting.at, lastRouting.err = time.Now(), routeSpareSources()
	}
	return lastRouting.err
}

// routeSpareSources makes those addresses this host's own, as the kernel does with 127.0.0.0/8. It takes root, unless it has been done.
// All of the host's supervisors share the route, so it stays until the next boot.
func routeSpareSources() error {
	const loopbackIndex = 1
	if hasSpareSources() {
		return nil
	}
	return netlink.RouteReplace(&netlink.Route{
		Dst:   &net.IPNet{IP: spareSources.Addr().AsSlice(), Mask: net.CIDRMask(spareSources.Bits(), spareSources.Addr().BitLen())},
		Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, LinkIndex: loopbackIndex,
	})
}

func hasSpareSources() bool {
	routes, _ := netlink.RouteGet(spareSources.Addr().AsSlice())
	return len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL
}

// CheckRemoteClients returns an error if this process would have to pass remote clients on from the host's own address. It changes nothing.
func CheckRemoteClients() error {
	var capabilities [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	if capabilities[0].Effective&(1<<unix.CAP_NET_ADMIN) != 0 || hasSpareSources() {
		return nil
	}
	return fmt.Errorf("programs see remote clients as coming from this host's own address: run the agent as root, or run `ip route add local %v dev lo` at each boot", spareSources)
}

func connectFrom(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	if source == localOrigin {
		return dialer.DialContext(ctx, "tcp", address)
	}
	bound := dialer
	bound.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	bound.Control = func(_, _ string, raw syscall.RawConn) error {
		// The port is then chosen when the destination is known, so other destinations can use it too.
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	}
	return bound.DialContext(ctx, "tcp", address)
}
