package proxy

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	headerTimeout = time.Minute
	// programIdleTimeout is how long an idle connection to a program is kept. A request fails if it is sent just as the
	// program closes the connection, so the proxy must close first. Common servers wait two seconds or more.
	programIdleTimeout = time.Second
	maxIdleToProgram   = 4096
	copyBufferBytes    = 32 << 10
	// maxHeldBack is how long a part of an answer may wait for the next.
	maxHeldBack = 50 * time.Millisecond
)

// Failed requests are not logged, because a client could fill the disk with them.
var discard = log.New(io.Discard, "", 0)

// An httpServer passes each request to the backend of that moment, so kept-alive clients move at a switch. It is also
// the net.Listener of its http.Server, and yields the connections that the Front gives it.
type httpServer struct {
	server *http.Server
	local  net.Addr
	conns  chan net.Conn
	closed chan struct{}
}

func newHTTPServer(router *Router, local net.Addr) *httpServer {
	h := &httpServer{local: local, conns: make(chan net.Conn), closed: make(chan struct{})}
	h.server = &http.Server{
		Handler: http.HandlerFunc(router.passRequest), ConnContext: withClient, ReadHeaderTimeout: headerTimeout, ErrorLog: discard,
		DisableGeneralOptionsHandler: true,
	}
	h.server.Protocols = new(http.Protocols)
	h.server.Protocols.SetHTTP1(true)
	h.server.Protocols.SetUnencryptedHTTP2(true)
	go h.server.Serve(h)
	return h
}

func (h *httpServer) serve(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		conn.Close()
	}
}

func (h *httpServer) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *httpServer) Addr() net.Addr { return h.local }
func (h *httpServer) Close() error   { close(h.closed); return nil }

// keepsAlive reports whether connections to the program are reused. Clients can outlast a change to another kind of front, and
// then they cannot be: a PROXY header names only one client, and a connection to an inherited socket may belong to a program that
// is exiting.
func (b *Backend) keepsAlive() bool { return b.run.GetFront() == api.Run_FRONT_HTTP }

func (b *Backend) newTransport() *http.Transport {
	return &http.Transport{
		DialContext:         func(ctx context.Context, _, _ string) (net.Conn, error) { return b.Dial(ctx) },
		DisableKeepAlives:   !b.keepsAlive(),
		MaxIdleConnsPerHost: maxIdleToProgram,
		IdleConnTimeout:     programIdleTimeout,
		DisableCompression:  true,
	}
}

func isRepeatable(r *http.Request) bool {
	return r.ContentLength == 0 && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

func (router *Router) passRequest(w http.ResponseWriter, r *http.Request) {
	if router.answersReadiness(w, r) {
		return
	}
	// Otherwise the server would read and discard the request's body as soon as the answer begins.
	_ = http.NewResponseController(w).EnableFullDuplex()
	if r.Trailer == nil && r.ContentLength < 0 {
		r.Trailer = http.Header{} // The server adds the trailer to this, even if it was not announced.
	}
	// The server's own request must keep its body, by which it knows whether the connection can be used again.
	hungUp := r.Context()
	if r.ProtoMajor == 1 {
		// A client that has closed its sending side may still be waiting for the answer.
		r = r.WithContext(context.WithoutCancel(hungUp))
	} else {
		r = r.WithContext(hungUp)
	}
	if (router.parting.Load() || router.closed.Load()) && r.ProtoMajor == 1 && r.Header.Get("Upgrade") == "" {
		w.Header().Set("Connection", "close")
	}
	// In HTTP/1.0 an orderly close ends an answer, so until that is whole any close must be a reset.
	client, _ := hungUp.Value(clientKey{}).(*net.TCPConn)
	endsByClosing := client != nil && !r.ProtoAtLeast(1, 1)
	if endsByClosing {
		_ = client.SetLinger(0)
	}
	body := &requestBody{source: r.Body}
	r.Body = body
	addForwarding(r)
	refuse := func(why string, status int) {
		closeIfEarly(w, r, body)
		http.Error(w, why, status)
	}
	// A request that failed half way may be what crashed the program, so it is repeated once at most, and goes to two
	// programs at most. A refusal counts towards those: the transport may have sent the request on a kept-alive connection,
	// and then dialled again.
	repeatable := isRepeatable(r)
	var repeated bool
	var failedOn *Backend

	taken := router.route(r.Context(), func(b *Backend) bool {
		e := &exchange{
			backend: b, links: b.linksFor(hungUp), client: w, body: body, hungUp: hungUp, versions: &router.versions, began: time.Now(),
		}
		if e.isRepeat = failedOn != nil && failedOn != b; e.isRepeat {
			b.repeats.open.Add(1)
		}
		err := e.pass(r)
		var op *net.OpError
		refused := (errors.As(err, &op) && op.Op == "dial" || errors.Is(err, ErrDiverted)) && !body.touched.Load()
		switch {
		case err == nil:
		case e.malformed:
			refuse("the request is malformed", http.StatusBadRequest)
		case refused && !repeatable:
			return false
		case repeatable && (failedOn == nil || failedOn == b) && (refused || !repeated && hungUp.Err() == nil):
			failedOn, repeated = b, repeated || !refused
			return false
		default:
			refuse("the program did not answer", http.StatusBadGateway)
		}
		return true
	})
	if !taken && router.closed.Load() {
		panic(http.ErrAbortHandler) // Hang up, so that it is turned away like those who come a moment later.
	} else if !taken {
		refuse("no program is serving", http.StatusServiceUnavailable)
	}
	if endsByClosing {
		_ = client.SetLinger(-1)
	}
	batchWrites() // The server writes a short response when this function returns.
}

// closeIfEarly makes an HTTP/1 answer the last on its connection if the request has not yet been read to its end, and reports whether it
// did. The rest of the request may never be read, and must not be taken for the next one.
func closeIfEarly(w http.ResponseWriter, r *http.Request, body *requestBody) bool {
	early := r.ProtoMajor == 1 && r.ContentLength != 0 && !body.ended.Load()
	if early {
		w.Header().Set("Connection", "close")
	}
	return early
}

// An exchange is one attempt to pass a request to a program, and its answer to the client.
type exchange struct {
	backend  *Backend
	links    *links
	client   http.ResponseWriter
	body     *requestBody
	versions *versions
	hungUp   context.Context // ends when the client leaves or, in HTTP/1, closes its sending side

	begun  atomic.Bool // the program has begun its answer to an HTTP/1 request
	began  time.Time
	answer *http.Response // nil until the program has begun it
	// The time until then is divided into that spent waiting for the client's body, and the rest.
	waitedForClient, latency time.Duration

	conn     *net.TCPConn // to the program, if a transport has made it
	tape     *tape        // nil unless an HTTP/2 request has a body
	isStream bool         // the answer has begun, and may never end

	isRepeat bool // another program has failed to answer the request, and this one has yet to

	rejected  bool // the transport would not send the request
	malformed bool // there is no answer, and no program could have given one
}

// pass passes one request to the program. It returns an error only if nothing has been written to the client.
func (e *exchange) pass(r *http.Request) error {
	b := e.backend
	if b.run.GetFront() != api.Run_FRONT_HTTP {
		// The service has changed its front since this client connected. Have it connect again.
		e.client.Header().Set("Connection", "close")
	}
	e.client.Header()["Content-Type"] = nil // the program's answer is passed on as it is, with no guessed type
	b.requests.Add(1)
	defer e.finish(r) // It is deferred because a response that breaks off ends in a panic.
	switch {
	case isPlainGet(r):
		return e.passGet(r)
	case r.ProtoMajor == 2:
		if r.ContentLength != 0 {
			e.tape, r = &tape{source: e.body}, r.WithContext(r.Context())
			r.Body, _ = e.tape.rewind()
			before := e.links.protocolErrors.Load()
			r.GetBody = func() (io.ReadCloser, error) {
				// The transport would repeat a request after one of those too, although the program may have acted on it.
				if e.links.protocolErrors.Load() != before {
					return nil, errNotKept
				}
				return e.tape.rewind()
			}
		}
		return e.passToTransport(exactHTTP2{e.links.http2}, r)
	case httpguts.HeaderValuesContainsToken(r.Header["Connection"], "Upgrade") && r.Header.Get("Upgrade") != "" && r.ContentLength == 0:
		e.client = upgradable{e.client}
		return e.passToTransport(exactHTTP1{e.links.upgrades}, r)
	}
	r.Header.Del("Upgrade") // A server may always decline an upgrade, and the body matters more.
	return e.passThrough(e, r)
}

// passToTransport passes a request that ends if its client hangs up. In HTTP/1 that may be a half-close, which a transport cannot pass
// on, so the program then has abandonLimit to finish.
func (e *exchange) passToTransport(transport http.RoundTripper, r *http.Request) error {
	ctx := e.hungUp
	if r.ProtoMajor == 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(e.hungUp, func() {
			wait.Sleep(ctx, abandonLimit)
			cancel()
		})()
	}
	// The transport repeats a request without a body unasked, even after a protocol error. The program may have acted on it by then.
	sending, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	protocolErrors := e.links.protocolErrors.Load()
	var connecting, sent atomic.Bool
	trace := &httptrace.ClientTrace{
		GetConn: func(string) {
			if connecting.Store(true); sent.Load() && e.links.protocolErrors.Load() != protocolErrors {
				giveUp(errNotKept)
			}
		},
		WroteHeaders: func() { sent.Store(true) },
		GotConn:      func(got httptrace.GotConnInfo) { e.conn = bare(got.Conn) },
	}
	err := e.passThrough(transport, r.WithContext(httptrace.WithClientTrace(sending, trace)))
	if err != nil && context.Cause(sending) == errNotKept {
		err = errNotKept
	}
	e.rejected = !connecting.Load() && e.hungUp.Err() == nil
	return err
}

func (e *exchange) answered(response *http.Response) {
	e.answer, e.waitedForClient = response, e.body.timeWaiting()
	e.latency = time.Since(e.began) - e.waitedForClient
	if e.isRepeat {
		e.isRepeat = false
		e.backend.repeats.end(response != nil)
	}
}

// finish counts the exchange, unless it failed and the client may be to blame.
func (e *exchange) finish(r *http.Request) {
	if !e.isStream {
		e.backend.requests.Add(-1)
	}
	if e.answer == nil {
		e.answered(nil)
		e.malformed = e.isMalformed(r)
	} else {
		e.versions.note(r)
	}
	failed := isFailure(e.answer)
	if !failed && e.answer.StatusCode < http.StatusBadRequest {
		e.backend.Meter.noteServed(r, e.answer)
	}
	if !failed || !e.mayBeClientsFault(r) {
		// A client that hangs up is not the program's failure, though it may show that the program was slow.
		e.backend.Meter.count(e.latency, failed && e.hungUp.Err() == nil)
	}
}

// passThrough can pass any request, in the version of HTTP that the transport speaks.
func (e *exchange) passThrough(transport http.RoundTripper, r *http.Request) (err error) {
	var proxy httputil.ReverseProxy
	proxy = httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.RawQuery = "http", e.backend.Address, r.In.URL.RawQuery
			r.Out.Trailer = r.In.Trailer // Its values arrive after the body.
			for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
				if values := r.In.Header[name]; values != nil {
					r.Out.Header[name] = values
				}
			}
		},
		ModifyResponse: func(response *http.Response) error {
			e.answered(response)
			if e.isStream = isStream(response); e.isStream {
				e.backend.requests.Add(-1)
			}
			if response.StatusCode == http.StatusSwitchingProtocols && e.conn != nil {
				response.Body = upgraded(e.conn, response.Body)
			}
			if closeIfEarly(e.client, r, e.body) {
				proxy.FlushInterval = -1 // The client may be waiting for this before it sends more.
			}
			if e.tape != nil {
				e.tape.answered.Store(true)
			}
			if r.ProtoMajor == 2 {
				response.Body = streamBody{ReadCloser: response.Body, request: e.body.source}
			}
			return nil
		},
		Transport:     transport,
		FlushInterval: maxHeldBack,
		BufferPool:    copyBuffers{},
		ErrorLog:      discard,
		ErrorHandler:  func(_ http.ResponseWriter, _ *http.Request, cause error) { err = cause },
	}
	// Given a context that never ends, ReverseProxy would make its own, which ends at a half-close.
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	proxy.ServeHTTP(e.client, r.WithContext(ctx))
	return err
}

// isStream reports whether an answer is of a kind that lasts for as long as its client stays.
func isStream(answer *http.Response) bool {
	kind := answer.Header.Get("Content-Type")
	return answer.StatusCode == http.StatusSwitchingProtocols || strings.HasPrefix(kind, "text/event-stream") ||
		strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "multipart/x-mixed-replace")
}

// addForwarding adds the client's address to X-Forwarded-For. The proxy is part of the host, so it keeps the other
// forwarding headers that the program would have received, and sets only those that are missing.
func addForwarding(r *http.Request) {
	for name := range r.Header {
		// Some servers take an underscore for a hyphen, and would add such a header's entries after the true one.
		if len(name) == len("X-Forwarded-For") && strings.Contains(name, "_") && strings.EqualFold(strings.ReplaceAll(name, "_", "-"), "X-Forwarded-For") {
			delete(r.Header, name)
		}
	}
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	if earlier := r.Header["X-Forwarded-For"]; earlier != nil {
		address = strings.Join(earlier, ", ") + ", " + address
	}
	r.Header["X-Forwarded-For"] = []string{address}
	if r.Header["X-Forwarded-Host"] == nil {
		r.Header["X-Forwarded-Host"] = []string{r.Host}
	}
	if r.Header["X-Forwarded-Proto"] == nil {
		r.Header["X-Forwarded-Proto"] = []string{"http"}
	}
}

// A streamBody is the response in an HTTP/2 stream. The transport does not close it while it waits for more of the
// request, so the request is closed first. Otherwise a program could not end a stream in which its client is silent.
type streamBody struct {
	io.ReadCloser
	request io.Closer
}

func (b streamBody) Close() error {
	b.request.Close()
	return b.ReadCloser.Close()
}

type copyBuffers struct{}

var bufferPool = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

func (copyBuffers) Get() []byte  { return bufferPool.Get().(*[copyBufferBytes]byte)[:] }
func (copyBuffers) Put(b []byte) { bufferPool.Put((*[copyBufferBytes]byte)(b)) }
