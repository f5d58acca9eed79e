package proxy

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// lingerLimit is how long a client may stay silent after the program has finished with its own half of a connection.
const lingerLimit = 10 * time.Second

// After a reset, the last bytes are passed on unless their receiver takes none for stallLimit.
const stallLimit, flushPoll = time.Second, 5 * time.Millisecond

// passConnection joins a client to one backend for as long as the connection lasts.
func (r *Router) passConnection(client *net.TCPConn) {
	defer client.Close()
	ctx := withClient(context.Background(), client)
	r.route(ctx, func(b *Backend) bool {
		conn, err := b.Dial(ctx)
		if err != nil {
			return false
		}
		server := conn.(*net.TCPConn)
		defer server.Close()
		sent := make(chan struct{})
		near, far := newSide(client), newSide(server)
		go func() {
			defer close(sent)
			forward(far, near)
		}()
		forward(near, far)
		if linger(client, sent); far.wasReset() {
			near.flush() // Closing resets a client that is still sending.
		}
		return true
	})
}

// linger returns once the client has sent everything, or has been silent for lingerLimit. A program that has only closed its sending
// side cannot be told from one that has left, until something is sent to it.
func linger(client *net.TCPConn, sent <-chan struct{}) {
	for {
		select {
		case <-sent:
			return
		case <-time.After(lingerLimit / 10):
			if isSilent(client) {
				_ = client.SetReadDeadline(time.Now())
			}
		}
	}
}

// isSilent asks the kernel, because the bytes do not pass through this process.
func isSilent(client *net.TCPConn) (silent bool) {
	raw, err := client.SyscallConn()
	if err != nil {
		return true
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		unread, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		silent = err != nil || unread == 0 && time.Duration(min(info.Last_data_recv, info.Last_data_sent))*time.Millisecond > lingerLimit
	})
	return silent
}

// A side is the connection to the client, or that to the program.
type side struct {
	*net.TCPConn
	finished atomic.Bool // everything has been sent to it, and so has the end
}

// newSide makes every end of a connection a reset until finish is called, even if it is this process that ends.
func newSide(conn *net.TCPConn) *side {
	_ = conn.SetLinger(0)
	return &side{TCPConn: conn}
}

// finish passes on an orderly end.
func (s *side) finish() error {
	s.finished.Store(true)
	_ = s.SetLinger(-1)
	return s.CloseWrite()
}

// forward copies one direction of a connection, with splice(2). An orderly end is passed on as one, and an error as a
// reset, so that the receiver cannot mistake a broken stream for a whole one.
func forward(to, from *side) {
	switch _, err := io.Copy(to.TCPConn, from.TCPConn); {
	case to.wasReset():
		// The other direction passes that on, after any answer that came before it. It may be stuck on a peer that only sends.
		_ = from.SetWriteDeadline(time.Now().Add(stallLimit))
	case err != nil || from.wasReset():
		to.flush()
		to.Close()
	default:
		_ = to.finish()
	}
}

// wasReset asks the kernel, which tells only one call of a reset. If that is a write, the next read finds an orderly end.
func (s *side) wasReset() bool {
	info := s.info()
	return info != nil && info.State == unix.BPF_TCP_CLOSE && !s.finished.Load()
}

// flush waits until what was written has arrived, for as long as it moves. A reset discards the rest.
func (s *side) flush() {
	var arrived uint64
	for moved := time.Now(); time.Since(moved) < stallLimit; time.Sleep(flushPoll) {
		info := s.info()
		if info == nil || info.State == unix.BPF_TCP_CLOSE || info.Unacked+info.Notsent_bytes == 0 {
			return
		} else if info.Bytes_acked > arrived {
			arrived, moved = info.Bytes_acked, time.Now()
		}
	}
}

// info returns nil once the connection has been closed.
func (s *side) info() (info *unix.TCPInfo) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	}
	return info
}
