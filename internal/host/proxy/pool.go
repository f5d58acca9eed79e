package proxy

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"
)

// maxResponseHeaderBytes is http.Transport's own limit.
const maxResponseHeaderBytes = 10 << 20

// A pool sends plain GETs to a program over kept-alive connections. It writes each request and reads its response on
// the caller's goroutine, whereas http.Transport passes them through two more. That is possible only because a GET has
// no body to send while the response arrives, and is safe to repeat if an idle connection turns out to have been closed.
type pool struct {
	dial func(context.Context) (net.Conn, error)

	mu      sync.Mutex
	idle    []*pooledConn // oldest first
	sweeper *time.Timer   // nil unless a sweep is due
}

type pooledConn struct {
	net.Conn
	allowance io.LimitedReader // what in reads from
	in        *bufio.Reader
	out       *bufio.Writer
	idleSince time.Time
}

// get returns the final response to a request. It passes informational ones on to the client.
func (p *pool) get(r *http.Request, client http.ResponseWriter) (*http.Response, error) {
	if conn := p.take(); conn != nil {
		if response, err := p.send(conn, r, client); err == nil || r.Context().Err() != nil {
			return response, err
		}
	}
	conn, err := p.dial(r.Context())
	if err != nil {
		return nil, err
	}
	fresh := &pooledConn{Conn: conn, allowance: io.LimitedReader{R: conn}, out: bufio.NewWriter(conn)}
	fresh.in = bufio.NewReader(&fresh.allowance)
	return p.send(fresh, r, client)
}

func (p *pool) send(conn *pooledConn, r *http.Request, client http.ResponseWriter) (*http.Response, error) {
	stopWatching := context.AfterFunc(r.Context(), func() { conn.Close() })
	response, err := conn.ask(r, client)
	if err != nil {
		stopWatching()
		conn.Close()
		return nil, err
	}
	response.Body = &pooledBody{
		Reader: response.Body, pool: p, conn: conn, stopWatching: stopWatching, keepAlive: !response.Close,
	}
	return response, nil
}

func (c *pooledConn) ask(r *http.Request, client http.ResponseWriter) (*http.Response, error) {
	if err := r.Write(c.out); err != nil {
		return nil, err
	}
	batchWrites()
	if err := c.out.Flush(); err != nil {
		return nil, err
	}
	batchWrites() // By then the answer has often come, which also saves a read that would find nothing.
	c.allowance.N = maxResponseHeaderBytes
	for {
		response, err := http.ReadResponse(c.in, r)
		switch {
		case err != nil:
			return nil, err
		case response.StatusCode >= http.StatusOK:
			c.allowance.N = math.MaxInt64
			return response, nil
		case response.StatusCode < http.StatusContinue || response.StatusCode == http.StatusSwitchingProtocols:
			return nil, errors.New("the program answered " + response.Status)
		}
		header := client.Header()
		maps.Copy(header, response.Header)
		client.WriteHeader(response.StatusCode)
		maps.DeleteFunc(header, func(name string, _ []string) bool { return response.Header[name] != nil })
	}
}

// batchWrites lets the other requests that are ready run first. Under load, their writes then follow each other closely,
// and the receiver is woken once for all of them. Waking another core costs more than parsing a request.
func batchWrites() { runtime.Gosched() }

// A pooledBody returns its connection to the pool when it is closed, if it has been read to its end.
type pooledBody struct {
	io.Reader
	pool             *pool
	conn             *pooledConn // nil once closed
	stopWatching     func() bool
	keepAlive, ended bool
}

func (b *pooledBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.ended = err == io.EOF
	return n, err
}

func (b *pooledBody) Close() error {
	conn := b.conn
	b.conn = nil
	switch {
	case conn == nil:
	case b.stopWatching() && b.keepAlive && b.ended && conn.in.Buffered() == 0:
		b.pool.put(conn)
	default:
		conn.Close()
	}
	return nil
}

// take returns the connection that was used last, or nil.
func (p *pool) take() *pooledConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 || time.Since(p.idle[last].idleSince) > programIdleTimeout {
		return nil
	}
	conn := p.idle[last]
	p.idle = slices.Delete(p.idle, last, last+1)
	return conn
}

func (p *pool) put(conn *pooledConn) {
	conn.idleSince = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, conn)
	if p.sweeper == nil {
		p.sweeper = time.AfterFunc(programIdleTimeout, func() { p.closeIdleFor(programIdleTimeout) })
	}
}

// closeIdleFor closes the connections that have been idle for at least so long.
func (p *pool) closeIdleFor(limit time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(conn *pooledConn) bool {
		expired := time.Since(conn.idleSince) >= limit
		if expired {
			conn.Close()
		}
		return expired
	})
	if len(p.idle) == 0 {
		p.sweeper = nil
	} else if p.sweeper != nil {
		p.sweeper.Reset(programIdleTimeout)
	}
}
