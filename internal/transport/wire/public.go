package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
)

// maxStrangerRequests is how many requests a stranger may have open on one connection. HTTP/2 would allow hundreds, and
// a caller that does not read the answers keeps them all in memory.
const maxStrangerRequests = 8

// A Public is an HTTP server for callers who have no certificate of the fleet's, such as browsers and Prometheus. It bounds
// the memory that strangers can take, and they cannot keep others out by staying connected.
type Public struct {
	Handler http.Handler
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Connections is how many strangers may be connected at once. When more come, the oldest is closed.
	Connections int
	// Knows, if set, reports whether a request is from somebody who has signed in. Its connection is then no stranger's.
	Knows func(*http.Request) bool
}

// A publicConn is a connection to a Public.
type publicConn struct {
	*socket
	leaveAdmission func()
	known          atomic.Bool
	requests       atomic.Int32
}

// Serve answers requests from a TCP listener until ctx ends.
func (p Public) Serve(ctx context.Context, tcp net.Listener) (err error) {
	server := newHTTPServer(http.HandlerFunc(p.serveRequest), publicQuota)
	server.TLSConfig = p.TLS
	defer context.AfterFunc(ctx, func() { server.Close() })()
	listener := publicListener{tcp, newAdmissionQueue(p.Connections, handshakePatience)}
	if p.TLS == nil {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (p Public) serveRequest(w http.ResponseWriter, r *http.Request) {
	conn := r.Context().Value(connKey{})
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	caller := conn.(*publicConn)
	if p.Knows != nil && p.Knows(r) {
		caller.known.Store(true)
		caller.leaveAdmission()
	}
	if r.ProtoMajor > 1 && !caller.known.Load() {
		defer caller.requests.Add(-1)
		if caller.requests.Add(1) > maxStrangerRequests {
			panic(http.ErrAbortHandler)
		}
		defer http.NewResponseController(w).Flush() // The request counts until its answer has been taken.
	}
	p.Handler.ServeHTTP(w, r)
}

type publicListener struct {
	net.Listener
	admission *admissionQueue
}

func (l publicListener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	sock := newSocket(tcp)
	leave := l.admission.enter(sock, func() { sock.Close() })
	sock.onClose(leave)
	return &publicConn{socket: sock, leaveAdmission: leave}, nil
}
