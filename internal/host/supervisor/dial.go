package supervisor

import (
	"context"
	"fmt"
	"net"

	"github.com/pires/go-proxyproto"
)

// The programs are on this machine: keep-alive probes would tell nothing.
var dialer = net.Dialer{KeepAlive: -1}

type clientKey struct{}

// onBehalfOf returns a context in which connections to a program are made for the given client.
func onBehalfOf(ctx context.Context, client net.Conn) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// dial connects to the program. If the service asks for the PROXY protocol, the connection begins with the addresses of
// the client that the context names. A health check has no client, and gives the supervisor's own address.
func (p *program) dial(ctx context.Context) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", p.address)
	version := p.run.GetProxyProtocol()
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
