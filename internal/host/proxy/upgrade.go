package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"syscall"
)

// An upgradable keeps the bytes that a client has sent right after its request. The server has read them already, and ReverseProxy
// copies only from the bare connection.
type upgradable struct{ http.ResponseWriter }

func (u upgradable) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func (u upgradable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffer, err := http.NewResponseController(u.ResponseWriter).Hijack()
	if tcp, ok := conn.(*net.TCPConn); ok {
		conn = upgraded(tcp, io.MultiReader(io.LimitReader(buffer, int64(buffer.Reader.Buffered())), conn))
	}
	return conn, buffer, err
}

// An upgradedConn is either side of an upgraded connection. It makes ReverseProxy pass on a reset as one, as forward does.
type upgradedConn struct {
	net.Conn
	side *side
	in   io.Reader
}

func upgraded(conn *net.TCPConn, in io.Reader) upgradedConn {
	return upgradedConn{conn, newSide(conn), in}
}

func (c upgradedConn) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	if err == io.EOF && c.side.wasReset() {
		err = syscall.ECONNRESET
	}
	return n, err
}

func (c upgradedConn) CloseWrite() error { return c.side.finish() }

func (c upgradedConn) Close() error {
	if !c.side.finished.Load() {
		c.side.flush()
	}
	return c.Conn.Close()
}

// bare returns the TCP connection under one that a transport has made.
func bare(conn net.Conn) *net.TCPConn {
	if filtered, ok := conn.(filteredConn); ok {
		conn = filtered.Conn
	}
	tcp, _ := conn.(*net.TCPConn)
	return tcp
}
