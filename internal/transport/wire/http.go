package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// An error response with FateHeader set to FateRefused promises that the order was not, and never will be, carried out.
const (
	FateHeader  = "Fleetwave-Fate"
	FateRefused = "refused"
)

// FoundingHeader is set in the responses of a controller that has yet to see a member list that a leader has issued.
const FoundingHeader = "Fleetwave-Founding"

const (
	// An HTTP/2 client pings a server that has been silent for pingAfter, and disconnects after pingTimeout more.
	pingAfter   = time.Second
	pingTimeout = 3 * time.Second
	// A client closes a connection that it has not used for idleTimeout.
	idleTimeout     = time.Minute
	serverPingAfter = 30 * time.Second

	maxHeaderBytes = 32 << 10
	// anonymousLifetime is how long a caller without a good certificate may stay connected.
	anonymousLifetime = time.Minute
)

// anonymousProcedures are the calls that need no certificate, because their purpose is to get one.
var anonymousProcedures = []string{
	apiconnect.MembershipEnrolProcedure, apiconnect.MembershipListProvidersProcedure, apiconnect.MembershipSignInProcedure,
}

var httpProtocols = []string{"h2", "http/1.1"}

// RecordedHeader marks a refusal that is on record under the order's key, so that no other attempt can be carried out either.
const RecordedHeader = "Fleetwave-Recorded"

// OutOfDateHeader marks the refusal of a certificate that has lapsed by the server's clock, which may be the wrong one.
const OutOfDateHeader = "Fleetwave-Out-Of-Date"

// Refusal returns an error that tells the client that its order will never be carried out.
func Refusal(code connect.Code, err error) *connect.Error {
	refusal := connect.NewError(code, err)
	refusal.Meta().Set(FateHeader, FateRefused)
	return refusal
}

type (
	connKey         struct{}
	lapsedCallerKey struct{}
)

// Caller returns the node that made an HTTP request, or nil on the paths that need no certificate. A caller that is
// renewing a lapsed certificate, one that has expired or whose root is retired, has a name and a key, but no role.
func Caller(ctx context.Context) *api.Node {
	if lapsed, ok := ctx.Value(lapsedCallerKey{}).(*api.Node); ok {
		return lapsed
	}
	if conn, ok := ctx.Value(connKey{}).(*tls.Conn); ok {
		return socketOf(conn).peer
	}
	return nil
}

// HTTP serves HTTP/2 and HTTP/1.1 in the background, to any member of the fleet: the handler must check Caller's role.
// Callers without a certificate reach only Enrol.
func (s *Server) HTTP(handler http.Handler) {
	// net/http sets HTTP/2 limits per server, not per connection, so each quota has its own server.
	listeners := map[*quota]*Listener{}
	for _, q := range quotas {
		listeners[q] = newListener(s.Addr())
		server := newHTTPServer(&authHandler{id: s.id, usage: s.usage, checkClient: s.checkClient, next: handler}, q)
		if q == anonymousQuota {
			go server.Serve(&anonymousListener{listeners[q], newAdmissionQueue(q.connections, callPatience)})
		} else {
			go server.Serve(listeners[q])
		}
	}

	// A client that names no protocol means HTTP/1.1.
	all := newListener(s.Addr())
	all.http = true
	s.register(all, "h2", "http/1.1", "")
	go func() {
		for conn, err := all.Accept(); err == nil; conn, err = all.Accept() {
			if sock := socketOf(conn.(*tls.Conn)); listeners[quotaOf(sock.peer)].offer(conn) != nil {
				sock.Close()
			}
		}
		for _, l := range listeners {
			l.Close()
		}
	}()
}

// newHTTPServer returns a server that keeps each connection within a quota.
//
// It must have no IdleTimeout or ReadTimeout. If an HTTP/2 connection closes with a call open, net/http starts its idle timer
// again, and the timer keeps all of the connection's buffers in memory until it fires. Quotas bound idle connections, and
// pings end dead ones.
func newHTTPServer(handler http.Handler, q *quota) *http.Server {
	return &http.Server{
		Handler:           handler,
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ReadHeaderTimeout: HandshakeTimeout,
		MaxHeaderBytes:    q.headerBytes,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: serverPingAfter, MaxConcurrentStreams: q.callsPerConnection, MaxReadFrameSize: recordBytes,
			MaxReceiveBufferPerConnection: q.receiveBufferBytes, MaxReceiveBufferPerStream: q.receiveBufferBytes,
		},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), q.errorLevel),
	}
}

// An anonymousListener bounds the connections without a valid certificate. Each holds a slot in an admission queue until
// it closes, and is closed after anonymousLifetime.
type anonymousListener struct {
	*Listener
	admission *admissionQueue
}

func (l *anonymousListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	sock := socketOf(conn.(*tls.Conn))
	hangUp := func() { sock.Close() }
	sock.onClose(l.admission.enter(sock, hangUp))
	timer := time.AfterFunc(anonymousLifetime, hangUp)
	sock.onClose(func() { timer.Stop() })
	return conn, nil
}

// An authHandler authenticates every request, because a certificate can expire or be revoked while its connection is
// open.
type authHandler struct {
	id    *identity.Identity
	usage *usage
	next  http.Handler
	// checkClient refuses a caller that is too old.
	checkClient func(*http.Request, *socket) error
}

func (g *authHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	sock := socketOf(r.Context().Value(connKey{}).(*tls.Conn))
	member, share := Caller(r.Context()), sock.share
	if share != nil {
		defer share.hold(callBytes)()
		if r.ProtoMajor > 1 {
			defer http.NewResponseController(w).Flush() // Even a small answer, or a refusal, keeps its call in memory until it is taken.
		}
	}
	ctx, err := g.authenticate(r)
	if err != nil {
		code := connect.CodeUnauthenticated
		// The client tries again: with a renewed certificate, or through a controller that has not just been removed.
		if errors.Is(err, identity.ErrRetired) || errors.Is(err, identity.ErrRevoked) && claimsToBeController(r) {
			code = connect.CodeUnavailable
		}
		if errors.Is(err, identity.ErrOutOfDate) {
			w.Header().Set(OutOfDateHeader, "true")
		}
		w.Header().Set("Connection", "close")
		refuse(w, r, code, err)
		return
	}
	if err := g.checkClient(r, sock); err != nil {
		refuse(w, r, connect.CodeFailedPrecondition, err)
		return
	}
	if member != nil {
		end, err := g.usage.beginCall(ctx, member, r.URL.Path)
		if err != nil {
			refuse(w, r, connect.CodeUnavailable, err)
			return
		}
		defer end()
		if share != nil && isFollowing(r.URL.Path) {
			bounded := &followersWriter{ResponseWriter: w, usage: g.usage, member: member, share: share}
			defer bounded.begin()
			w = bounded
		} else if share != nil && isRead(r.URL.Path) {
			w = readersWriter{w, share}
		}
	}
	r = r.WithContext(ctx)
	if member.GetSession() != nil {
		r.Body = vouchedBody{r.Body, member}
	}
	if limit := quotaOf(member).requestBytes; limit > 0 {
		r.Body = http.MaxBytesReader(w, r.Body, limit)
	}
	if member == nil {
		g.serveStranger(w, r)
	} else if quotaOf(member).requestBytes == 0 || awaitBody(w, r, new(bytes.Buffer)) {
		g.next.ServeHTTP(w, r)
	}
}

// A vouchedBody keeps a session from beginning a call, and holding its body back until after the session should have been renewed.
type vouchedBody struct {
	io.ReadCloser
	caller *api.Node
}

func (b vouchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if until, expires := identity.VouchedUntil(b.caller); expires && clock.Wall().After(until.Add(sessionGrace)) {
		return 0, identity.CheckVouched(b.caller)
	}
	return n, err
}

// awaitBody reads a request's whole body into a buffer, or refuses the call. Otherwise a controller would pass an unfinished call on
// to the leader, and hold far more memory for it.
func awaitBody(w http.ResponseWriter, r *http.Request, into *bytes.Buffer) (ok bool) {
	if _, err := into.ReadFrom(r.Body); err != nil {
		refuse(w, r, connect.CodeResourceExhausted, err)
		return false
	}
	r.Body = io.NopCloser(into)
	return true
}

func (g *authHandler) serveStranger(w http.ResponseWriter, r *http.Request) {
	// Forbid compression, so that a small body cannot expand into a large one.
	for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		r.Header.Del(header)
	}
	// A buffer that grew as it went would take half as much memory again.
	if !awaitBody(w, r, bytes.NewBuffer(make([]byte, 0, anonymousQuota.requestBytes+bytes.MinRead))) {
		return
	}

	sock := socketOf(r.Context().Value(connKey{}).(*tls.Conn))
	sock.answering.Add(1)
	answered := sync.OnceFunc(func() {
		sock.firstAnswer.CompareAndSwap(nil, new(time.Now()))
		sock.answering.Add(-1)
	})
	defer answered()
	g.next.ServeHTTP(answerWriter{w, answered}, r)
}

// An answerWriter tells when an answer begins. From then on it is the caller who may be holding things up, by not reading.
type answerWriter struct {
	http.ResponseWriter
	begins func()
}

func (w answerWriter) Write(p []byte) (int, error) {
	w.begins()
	return w.ResponseWriter.Write(p)
}

// authenticate returns the context in which the request is to be served.
func (g *authHandler) authenticate(r *http.Request) (context.Context, error) {
	ctx := r.Context()
	chain := ctx.Value(connKey{}).(*tls.Conn).ConnectionState().PeerCertificates
	switch {
	case Caller(ctx) != nil:
		return ctx, g.id.StillGood(chain[0])
	case len(chain) == 0 && slices.Contains(anonymousProcedures, r.URL.Path):
		return ctx, nil
	case len(chain) == 0:
		return nil, errors.New("this call needs a client certificate: cert.pem and key.pem, from an identity's folder")
	}
	_, err := g.id.Verify(chain[0])
	if err == nil {
		return nil, errors.New("the certificate was not good when this connection was made: connect again")
	}
	lapsed := errors.Is(err, identity.ErrRetired) || errors.Is(err, identity.ErrOutOfDate)
	if !lapsed || r.URL.Path != apiconnect.MembershipRenewProcedure {
		return nil, err
	}
	// The certificate has expired or its root is retired, so it proves nothing. But the handshake proved possession of
	// the key, and the handler checks that key against the fleet's records.
	claimed, err := identity.PeerOf(chain[0])
	if err != nil {
		return nil, err
	}
	return context.WithValue(ctx, lapsedCallerKey{}, &api.Node{Name: claimed.Name, PublicKey: claimed.PublicKey}), nil
}

// claimsToBeController reads the certificate of a request that has one. Caller is nil if that was revoked before the connection was made.
func claimsToBeController(r *http.Request) bool {
	claimed, _ := identity.PeerOf(r.Context().Value(connKey{}).(*tls.Conn).ConnectionState().PeerCertificates[0])
	return claimed.GetRole() == api.Role_ROLE_CONTROLLER
}

func refuse(w http.ResponseWriter, r *http.Request, code connect.Code, err error) {
	w.Header().Set(FateHeader, FateRefused)
	connect.NewErrorWriter().Write(w, r, connect.NewError(code, err))
}

// HTTPClient calls https://ADDRESS of nodes that have one of these roles. It sets no limit on how long a call takes,
// but notices within seconds that a peer has gone silent.
func HTTPClient(id *identity.Identity, roles ...api.Role) *http.Client {
	return newHTTPClient(func(ctx context.Context, address string) (*tls.Conn, error) {
		return dial(ctx, id, address, httpProtocols, func(peer *api.Node) error { return checkRole(peer, roles) })
	})
}

// HTTPClientOf is HTTPClient for one node. It sends nothing to another that has got that one's address.
func HTTPClientOf(id *identity.Identity, to *api.Node) *http.Client {
	return newHTTPClient(func(ctx context.Context, address string) (*tls.Conn, error) {
		return dial(ctx, id, address, httpProtocols, only(to))
	})
}

// AnsweredBy lets a client that is shared among nodes take answers only from the one that is meant. Connections are kept by address, so
// the request may reach another, and must be one that changes nothing.
func AnsweredBy(node *api.Node, shared *http.Client) connect.HTTPClient {
	return answeredBy{node, shared}
}

type answeredBy struct {
	node   *api.Node
	shared *http.Client
}

func (a answeredBy) Do(request *http.Request) (*http.Response, error) {
	response, err := a.shared.Do(request)
	if err != nil {
		return nil, err
	}
	peer, err := identity.PeerOf(response.TLS.PeerCertificates[0])
	if err == nil {
		err = only(a.node)(peer)
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// EnrolmentClient has no certificate, and speaks only to controllers of the token's fleet. It passes the fleet's roots
// to found, before any request is sent.
func EnrolmentClient(token identity.Token, found func(roots *[]*x509.Certificate)) *http.Client {
	config := newConfig(withSeries(httpProtocols))
	config.VerifyConnection = func(state tls.ConnectionState) error {
		roots, err := token.VerifyController(state.PeerCertificates)
		if err == nil {
			found(&roots)
		}
		return err
	}
	return newHTTPClient(func(ctx context.Context, address string) (*tls.Conn, error) {
		return handshake(ctx, address, config)
	})
}

func newHTTPClient(dial func(ctx context.Context, address string) (*tls.Conn, error)) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				return nil, errors.New("nodes speak https only")
			},
			DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				conn, err := dial(ctx, address)
				if err != nil {
					return nil, err
				}
				return conn, nil
			},
			ForceAttemptHTTP2:      true,
			IdleConnTimeout:        idleTimeout,
			MaxResponseHeaderBytes: maxHeaderBytes,
			HTTP2:                  &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		},
	}
}
