package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// abandonLimit is how long a program may stay silent once its client has closed its sending side. Most such clients have left.
const abandonLimit = time.Minute

// A pool keeps HTTP/1 connections to a program alive between requests.
type pool struct {
	dial func(context.Context) (net.Conn, error)

	mu      sync.Mutex
	idle    []*pooledConn // oldest first
	sweeper *time.Timer   // nil unless a sweep is due
}

type pooledConn struct {
	*net.TCPConn
	allowance  io.LimitedReader // what in reads from
	in         *bufio.Reader
	out        *bufio.Writer
	idleSince  time.Time
	halfClosed atomic.Bool
}

func (p *pool) connect(ctx context.Context) (*pooledConn, error) {
	conn, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	fresh := &pooledConn{TCPConn: conn.(*net.TCPConn), out: bufio.NewWriter(conn)}
	fresh.allowance.R = fresh
	fresh.in = bufio.NewReader(&fresh.allowance)
	return fresh, nil
}

// add makes one more idle connection, if it can.
func (p *pool) add(ctx context.Context) {
	if conn, err := p.connect(ctx); err == nil {
		p.put(conn)
	}
}

// halfClose tells the program that its client will send no more. What that means is for the program to decide.
func (c *pooledConn) halfClose() {
	c.halfClosed.Store(true)
	_ = c.CloseWrite()
	_ = c.SetReadDeadline(time.Now().Add(abandonLimit))
}

func (c *pooledConn) Read(p []byte) (int, error) {
	if c.halfClosed.Load() {
		_ = c.SetReadDeadline(time.Now().Add(abandonLimit))
	}
	return c.TCPConn.Read(p)
}

// isQuiet reports whether the program has neither closed an idle connection nor written to it.
func (c *pooledConn) isQuiet() (quiet bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
			quiet = err == syscall.EAGAIN
		})
	}
	return quiet
}

// take returns the open connection that was used last, or nil.
func (p *pool) take() *pooledConn {
	for {
		conn := p.takeLast()
		if conn == nil || conn.isQuiet() {
			return conn
		}
		conn.Close()
	}
}

func (p *pool) takeLast() *pooledConn {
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
