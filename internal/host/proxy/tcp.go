package proxy

import (
	"context"
	"io"
	"net"
	"time"
)

// lingerLimit is how long a client may keep its half of a connection open after the program has closed its own.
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
		_ = client.SetReadDeadline(time.Now().Add(lingerLimit))
		<-sent
		return true
	})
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
