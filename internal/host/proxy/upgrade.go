package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
)

// An upgradable keeps the bytes that a client has sent right after its request. The server has read them already, and ReverseProxy
// copies only from the bare connection.
type upgradable struct{ http.ResponseWriter }

func (u upgradable) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func (u upgradable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffer, err := http.NewResponseController(u.ResponseWriter).Hijack()
	if tcp, ok := conn.(halfCloser); ok && buffer.Reader.Buffered() > 0 {
		conn = bufferedConn{tcp, io.MultiReader(io.LimitReader(buffer, int64(buffer.Reader.Buffered())), conn)}
	}
	return conn, buffer, err
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

type bufferedConn struct {
	halfCloser
	in io.Reader
}

func (c bufferedConn) Read(p []byte) (int, error) { return c.in.Read(p) }
