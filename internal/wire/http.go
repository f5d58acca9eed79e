package wire

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/identity"
)

// An error that carries FateHeader: FateRefused says that the order was not, and never will be, carried out.
const (
	FateHeader  = "Fleetwave-Fate"
	FateRefused = "refused"
)

const (
	// A silent HTTP/2 peer is pinged, and then given up.
	pingAfter   = time.Second
	pingTimeout = 3 * time.Second
	idleTimeout = 2 * time.Minute

	maxHeaderBytes = 32 << 10
	// What a caller without a good certificate may cost.
	maxAnonymousBodyBytes = 32 << 10
	anonymousLife         = time.Minute
)

var httpProtocols = []string{"h2", "http/1.1"}

// Refusal returns an error that tells the client that its order will never be carried out.
func Refusal(code connect.Code, err error) *connect.Error {
	refusal := connect.NewError(code, err)
	refusal.Meta().Set(FateHeader, FateRefused)
	return refusal
}

type (
	connKey   struct{}
	lapsedKey struct{}
)

// Caller is who made an HTTP request. It is nil only on the paths that need no certificate. Somebody who renews a
// certificate of a retired root has a name and a key, but no role.
func Caller(ctx context.Context) *api.Node {
	if lapsed, ok := ctx.Value(lapsedKey{}).(*api.Node); ok {
		return lapsed
	}
	if conn, ok := ctx.Value(connKey{}).(*tls.Conn); ok {
		return socketOf(conn).peer
	}
	return nil
}

// HTTP serves HTTP/2 and HTTP/1.1 in the background, to any member of the fleet: the handler must check Caller's role.
// Callers without a certificate reach only Enrol and the public paths.
func (s *Server) HTTP(handler http.Handler, public ...string) {
	server := &http.Server{
		Handler: &gate{id: s.id, next: handler, public: append(slices.Clip(public), apiconnect.MembershipEnrolProcedure)},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			conn := c.(*tls.Conn)
			if sock := socketOf(conn); sock.peer == nil {
				timer := time.AfterFunc(anonymousLife, func() { sock.Close() })
				sock.onClose(func() { timer.Stop() })
			}
			return context.WithValue(ctx, connKey{}, conn)
		},
		ReadHeaderTimeout: HandshakeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: idleTimeout / 4},
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	// A client that names no protocol means HTTP/1.1.
	go server.Serve(s.register(&Listener{http: true}, "h2", "http/1.1", ""))
}

// A gate judges the caller at every request, because a connection can outlive its certificate.
type gate struct {
	id     *identity.Identity
	next   http.Handler
	public []string
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var err error
	switch chain := r.Context().Value(connKey{}).(*tls.Conn).ConnectionState().PeerCertificates; {
	case Caller(r.Context()) != nil:
		err = g.id.StillGood(chain[0])
	case len(chain) > 0:
		if _, err = g.id.Verify(chain[0]); err == nil {
			err = errors.New("the certificate was not good when this connection was made: connect again")
		} else if errors.Is(err, identity.ErrRetired) && r.URL.Path == apiconnect.MembershipRenewProcedure {
			// The handshake has proved the key, and the log says whose it is. The certificate counts for nothing.
			var claimed *api.Node
			if claimed, err = identity.PeerOf(chain[0]); err == nil {
				r = r.WithContext(context.WithValue(r.Context(), lapsedKey{},
					&api.Node{Name: claimed.Name, PublicKey: claimed.PublicKey}))
				limitBody(w, r)
			}
		}
	case slices.Contains(g.public, r.URL.Path):
		limitBody(w, r)
	default:
		err = errors.New("this call needs a client certificate: cert.pem and key.pem, from an identity's folder")
	}
	if err != nil {
		code := connect.CodeUnauthenticated
		if errors.Is(err, identity.ErrRetired) {
			code = connect.CodeUnavailable // which the client tries again, having renewed
		}
		w.Header().Set("Connection", "close")
		w.Header().Set(FateHeader, FateRefused)
		connect.NewErrorWriter().Write(w, r, connect.NewError(code, err))
		return
	}
	g.next.ServeHTTP(w, r)
}

func limitBody(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxAnonymousBodyBytes)
	// A small body must not unpack into a large one.
	for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		r.Header.Del(header)
	}
}

// HTTPClient calls https://ADDRESS of nodes that have one of these roles. It sets no limit on how long a call takes,
// but notices within seconds that a peer has gone silent.
func HTTPClient(id *identity.Identity, roles ...api.Role) *http.Client {
	return newHTTPClient(func(ctx context.Context, address string) (*tls.Conn, error) {
		return dial(ctx, id, address, httpProtocols, func(peer *api.Node) error { return checkRole(peer, roles) })
	})
}

// EnrolmentClient has no certificate, and speaks only to controllers of the token's fleet. It passes the fleet's roots
// to found, before any request is sent.
func EnrolmentClient(token identity.Token, found func(roots *[]*x509.Certificate)) *http.Client {
	config := newConfig(httpProtocols)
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
			IdleConnTimeout:        idleTimeout / 2,
			MaxResponseHeaderBytes: maxHeaderBytes,
			HTTP2:                  &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		},
	}
}
