package proxy

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// lingerLimit is how long a client may stay silent after the program has finished with its own half of a connection.
const lingerLimit = 10 * time.Second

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
		go func() {
			defer close(sent)
			forward(server, client)
		}()
		forward(client, server)
		linger(client, sent)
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

// forward copies one direction of a connection, with splice(2). An orderly end is passed on as one, and an error as a
// reset, so that the receiver cannot mistake a broken stream for a whole one.
func forward(to, from *net.TCPConn) {
	if _, err := io.Copy(to, from); err != nil {
		_ = to.SetLinger(0)
		to.Close()
		return
	}
	_ = to.CloseWrite()
}
