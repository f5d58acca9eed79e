package proxy

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
)

// A program gets a request's path byte for byte. If a path has a byte that net/http would have escaped, such as | or one of UTF-8, that
// package decodes all of the path and encodes it again, which turns %2F into a slash. It leaves only an opaque URL alone, so such a
// path is sent as one.

// isOddPath reports whether net/http would change the request's path.
func isOddPath(r *http.Request) bool {
	return r.URL.RawPath != "" && r.URL.EscapedPath() != r.URL.RawPath
}

// beforeOddPath is what net/http writes in front of the path of a request from withOpaquePath, besides its host.
const beforeOddPath = "http://"

// withOpaquePath returns a request whose target is beforeOddPath, the host, and then the original path. The path cannot stand alone,
// since one that begins with two slashes would be given a scheme.
func withOpaquePath(r *http.Request, host string) *http.Request {
	out, target := *r, *r.URL
	target.Scheme, target.Opaque = "http", "//"+host+r.URL.RawPath
	out.URL = &target
	return &out
}

// writeRequest is Request.Write with the original path. The caller flushes out.
func writeRequest(out *bufio.Writer, r *http.Request) error {
	if !isOddPath(r) {
		return r.Write(out)
	}
	return withOpaquePath(r, "").Write(newSchemeRemover(flushing{out}, r))
}

// flushing passes each write on at once, since Request.Write can flush only its own buffer.
type flushing struct{ *bufio.Writer }

func (f flushing) Write(p []byte) (int, error) {
	if _, err := f.Writer.Write(p); err != nil {
		return 0, err
	}
	return len(p), f.Flush()
}

// A schemeRemover takes beforeOddPath out of the request that is written through it.
type schemeRemover struct {
	to         io.Writer
	pass, drop int // how many bytes are still to come before it, and of it
}

func newSchemeRemover(to io.Writer, r *http.Request) *schemeRemover {
	return &schemeRemover{to: to, pass: len(r.Method + " "), drop: len(beforeOddPath)}
}

func (s *schemeRemover) Write(p []byte) (int, error) {
	if s.drop == 0 {
		return s.to.Write(p)
	}
	pass := min(s.pass, len(p))
	drop := min(s.drop, len(p)-pass)
	s.pass, s.drop = s.pass-pass, s.drop-drop
	if _, err := s.to.Write(append(p[:pass:pass], p[pass+drop:]...)); err != nil {
		return 0, err
	}
	return len(p), nil
}

// exactHTTP1 is a transport for HTTP/1 that sends the original path.
type exactHTTP1 struct{ *http.Transport }

func (t exactHTTP1) RoundTrip(r *http.Request) (*http.Response, error) {
	if !isOddPath(r) {
		return t.Transport.RoundTrip(r)
	}
	once := t.Clone()
	once.DisableKeepAlives = true
	once.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return filteredConn{Conn: conn, out: newSchemeRemover(conn, r)}, nil
	}
	return once.RoundTrip(withOpaquePath(r, ""))
}

type filteredConn struct {
	net.Conn
	out io.Writer
}

func (c filteredConn) Write(p []byte) (int, error) { return c.out.Write(p) }
func (c filteredConn) CloseWrite() error           { return c.Conn.(*net.TCPConn).CloseWrite() }

// exactHTTP2 is a transport for HTTP/2 that sends the original path. That transport takes the scheme and the host off by itself.
type exactHTTP2 struct{ *http.Transport }

func (t exactHTTP2) RoundTrip(r *http.Request) (*http.Response, error) {
	if isOddPath(r) {
		r = withOpaquePath(r, cmp.Or(r.Host, r.URL.Host))
	}
	return t.Transport.RoundTrip(r)
}
