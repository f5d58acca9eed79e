package testbed

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// A swarm connection that carries pieces opens with this byte. The proxy knows nothing else of the protocol.
	carriesPieces = 1
	// Shorter writes are greetings or refusals, and are left intact.
	minTamperBytes = 64
)

// A tamperProxy implements the "lie" fault. It intercepts every swarm connection of one node, in both directions, using the
// keys of both ends. Peers receive the altered bytes under that node's certificate, so the product needs no test mode in
// which it serves wrong bytes.
type tamperProxy struct {
	node  *Node
	lying atomic.Int32
	lies  atomic.Int64
}

func newTamperProxy(n *Node) (*tamperProxy, error) {
	listener, err := n.Intercept(n.Address.Port())
	if err != nil {
		return nil, err
	}
	l := &tamperProxy{node: n}
	context.AfterFunc(n.bed.life, func() { listener.Close() })
	go accept(listener, l.serve)
	return l, nil
}

// listenAddress is where the node's own process listens: behind its tamperProxy, if it has one.
func (n *Node) listenAddress() netip.AddrPort {
	if n.tamperProxy != nil {
		return netip.AddrPortFrom(n.IP, n.bed.Network.Port(innerPort))
	}
	return n.Address
}

// Lie has the node serve wrong bytes to its peers until stop is called, which says how many writes were altered.
func (n *Node) Lie() (stop func() (lies int64), err error) {
	switch {
	case !n.bed.Network.Shaped():
		return nil, network.ErrUnshaped
	case n.tamperProxy == nil:
		return nil, errors.New(n.Name + " has no proxy that can alter its traffic")
	}
	before := n.tamperProxy.lies.Load()
	n.tamperProxy.lying.Add(1)
	return func() int64 {
		n.tamperProxy.lying.Add(-1)
		return n.tamperProxy.lies.Load() - before
	}, nil
}

func (l *tamperProxy) serve(caller net.Conn) {
	n, to := l.node, caller.LocalAddr().(*net.TCPAddr).AddrPort()
	to = netip.AddrPortFrom(to.Addr().Unmap(), to.Port())
	inbound, nodes := to == n.Address, n.bed.Nodes()
	target := slices.IndexFunc(nodes, func(n *Node) bool { return n.Address == to })
	if inbound {
		to = n.listenAddress()
	}
	ctx, cancel := context.WithTimeout(n.bed.life, wire.HandshakeTimeout)
	defer cancel()
	callee, err := n.Dial(ctx, to)
	if err != nil || target < 0 {
		return
	}
	defer callee.Close()
	defer context.AfterFunc(n.bed.life, func() { caller.Close(); callee.Close() })()

	caller, protocols := peekProtocols(caller)
	if !slices.Contains(protocols, wire.Swarm) {
		splice(caller, callee, caller, callee)
		return
	}
	near, far, err := l.open(ctx, caller, callee, nodes[target])
	if err != nil {
		return
	}
	calling := bufio.NewReader(near)
	fromCaller, fromCallee := io.Reader(calling), io.Reader(far)
	switch first, err := calling.Peek(1); {
	case err != nil || first[0] != carriesPieces:
	case inbound:
		fromCallee = altered{fromCallee, l}
	default:
		fromCaller = altered{fromCaller, l}
	}
	splice(near, far, fromCaller, fromCallee)
}

// open completes a TLS handshake with each end, using the other end's certificate. It verifies nothing itself.
func (l *tamperProxy) open(ctx context.Context, caller, callee net.Conn, target *Node) (near, far *tls.Conn, err error) {
	as := func(n *Node) (*tls.Config, error) {
		id, err := identity.Load(n.IdentityDir)
		if err != nil {
			return nil, err
		}
		return &tls.Config{
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.Certificate(), nil },
			Certificates:         []tls.Certificate{*id.Certificate()}, NextProtos: []string{wire.Swarm},
			ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, SessionTicketsDisabled: true,
		}, nil
	}
	config, err := as(target)
	if err != nil {
		return nil, nil, err
	}
	near = tls.Server(caller, config)
	if err := near.HandshakeContext(ctx); err != nil {
		return nil, nil, err
	}
	peer, err := identity.PeerOf(near.ConnectionState().PeerCertificates[0])
	if err != nil {
		return nil, nil, err
	}
	source := l.node.bed.Node(peer.Name)
	if source == nil {
		return nil, nil, errors.New("the caller is not one of the lab's nodes")
	}
	if config, err = as(source); err != nil {
		return nil, nil, err
	}
	far = tls.Client(callee, config)
	return near, far, far.HandshakeContext(ctx)
}

// splice copies both ways until either ends.
func splice(a, b io.Writer, fromA, fromB io.Reader) {
	ended := make(chan struct{}, 2)
	go func() { io.Copy(b, fromA); ended <- struct{}{} }()
	go func() { io.Copy(a, fromB); ended <- struct{}{} }()
	<-ended
}

type altered struct {
	from        io.Reader
	tamperProxy *tamperProxy
}

func (a altered) Read(p []byte) (int, error) {
	n, err := a.from.Read(p)
	if n >= minTamperBytes && a.tamperProxy.lying.Load() > 0 {
		p[n/2] ^= 0x20
		a.tamperProxy.lies.Add(1)
	}
	return n, err
}

// A redirectedConn is a connection whose reads come from r and whose writes go to w.
type redirectedConn struct {
	net.Conn
	r io.Reader
	w io.Writer
}

func (d redirectedConn) Read(p []byte) (int, error)  { return d.r.Read(p) }
func (d redirectedConn) Write(p []byte) (int, error) { return d.w.Write(p) }

// peekProtocols reads a TLS caller's hello, and returns a connection from which that can be read again.
func peekProtocols(conn net.Conn) (whole net.Conn, protocols []string) {
	var seen bytes.Buffer
	tls.Server(redirectedConn{conn, io.TeeReader(conn, &seen), io.Discard}, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			protocols = hello.SupportedProtos
			return nil, errors.ErrUnsupported
		},
	}).Handshake()
	return redirectedConn{conn, io.MultiReader(&seen, conn), conn}, protocols
}
