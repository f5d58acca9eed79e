package supervisor

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	headerTimeout = time.Minute
	// A request that meets the program's own idle timeout half way fails, so the supervisor hangs up first. Common servers
	// wait two seconds or more.
	programIdleTimeout = time.Second
	maxIdleToProgram   = 4096
	copyBufferBytes    = 32 << 10
)

// Failed requests are the client's to see; logging each would let a client fill the disk.
var discard = log.New(io.Discard, "", 0)

// An httpFront passes each request to whichever program serves at that moment, so kept-alive clients move at the
// switch. It is its own server's listener, fed by the front.
type httpFront struct {
	server *http.Server
	local  net.Addr
	conns  chan net.Conn
	closed chan struct{}
}

func newHTTPFront(k *supervisor, local net.Addr) *httpFront {
	h := &httpFront{local: local, conns: make(chan net.Conn), closed: make(chan struct{})}
	h.server = &http.Server{
		Handler: http.HandlerFunc(k.passRequest), ConnContext: onBehalfOf, ReadHeaderTimeout: headerTimeout, ErrorLog: discard,
	}
	go h.server.Serve(h)
	return h
}

func (h *httpFront) take(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		conn.Close()
	}
}

func (h *httpFront) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *httpFront) Addr() net.Addr { return h.local }
func (h *httpFront) Close() error   { close(h.closed); return nil }

func (p *program) newTransport() *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return p.dial(ctx) },
		// Clients of the http front can outlast a change to the tcp front, and a PROXY header names only one of them.
		DisableKeepAlives:   p.run.GetProxyProtocol() != 0,
		MaxIdleConnsPerHost: maxIdleToProgram,
		IdleConnTimeout:     programIdleTimeout,
		DisableCompression:  true,
	}
}

func (k *supervisor) passRequest(w http.ResponseWriter, r *http.Request) {
	body := &unsentBody{Reader: r.Body}
	r.Body = body
	// A request that broke off half way may be what killed the program, so it gets one more try at most.
	mayRepeat := r.ContentLength == 0 && (r.Method == http.MethodGet || r.Method == http.MethodHead)

	taken := k.pass(r.Context(), func(p *program) bool {
		err := p.proxy(w, r)
		var op *net.OpError
		switch {
		case err == nil:
		case errors.As(err, &op) && op.Op == "dial" && !body.touched.Load():
			return false
		case mayRepeat:
			mayRepeat = false
			return false
		default:
			http.Error(w, "the program did not answer", http.StatusBadGateway)
		}
		return true
	})
	if !taken {
		http.Error(w, "no program is serving", http.StatusServiceUnavailable)
	}
}

// proxy returns an error only if nothing has been written to the client.
func (p *program) proxy(w http.ResponseWriter, r *http.Request) (err error) {
	if p.run.GetFront() != api.Run_FRONT_HTTP {
		// The service has changed its front since this client connected. Have it connect again.
		w.Header().Set("Connection", "close")
	}
	w.Header()["Content-Type"] = nil // the program's answer is passed on as it is, with no guessed type
	proxy := httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.RawQuery = "http", p.address, r.In.URL.RawQuery
			// The supervisor is part of the host, so it trusts what the program would have trusted.
			r.Out.Header["X-Forwarded-For"] = r.In.Header["X-Forwarded-For"]
			r.SetXForwarded()
			for _, name := range []string{"Forwarded", "X-Forwarded-Host", "X-Forwarded-Proto"} {
				if values := r.In.Header[name]; values != nil {
					r.Out.Header[name] = values
				}
			}
		},
		Transport:    p.transport,
		BufferPool:   copyBuffers{},
		ErrorLog:     discard,
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
	}
	proxy.ServeHTTP(w, r)
	return err
}

// An unsentBody survives a try that never reached a program.
type unsentBody struct {
	io.Reader
	touched atomic.Bool
}

func (b *unsentBody) Read(p []byte) (int, error) {
	b.touched.Store(true)
	return b.Reader.Read(p)
}

func (b *unsentBody) Close() error { return nil }

type copyBuffers struct{}

var bufferPool = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

func (copyBuffers) Get() []byte  { return bufferPool.Get().(*[copyBufferBytes]byte)[:] }
func (copyBuffers) Put(b []byte) { bufferPool.Put((*[copyBufferBytes]byte)(b)) }
