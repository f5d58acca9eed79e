package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// leaderCheckEvery is how often a forwarded call checks that the controller that it went to still leads.
	leaderCheckEvery = 50 * time.Millisecond
	// termStartTimeout is how long a call waits at a controller that has been elected and is still catching up.
	termStartTimeout = time.Second
)

// termForCall returns the term in which this controller leads, or nil.
func (c *controller) termForCall(ctx context.Context) *term {
	t, changed := c.currentTerm()
	if t == nil && c.raft.Status().Leading {
		wait.SleepUnless(ctx, termStartTimeout, changed)
		t, _ = c.currentTerm()
	}
	return t
}

// A forwarder passes calls to the leader, so that a client, curl included, needs to reach only one controller.
type forwarder struct {
	*controller
	transport, streams http.RoundTripper
}

func newForwarder(c *controller) *forwarder {
	return &forwarder{c, wire.HTTPClient(c.Identity, api.Role_ROLE_CONTROLLER).Transport, wire.StreamTransport(c.Identity)}
}

func (f *forwarder) forward(w http.ResponseWriter, r *http.Request, who *api.Node) {
	status, peers := f.raft.Status(), f.Identity.Servers(api.Role_ROLE_CONTROLLER)
	i := slices.IndexFunc(peers, func(n *api.Node) bool { return n.Name == status.Leader })
	if i < 0 || status.Leader == f.Identity.Node().Name {
		writeError(w, r, refusal(errors.New(cmp.Or(status.Waiting, "it knows of no leader"))))
		return
	}
	leader := peers[i]

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go f.watchLeader(ctx, leader.Name, cancel)

	// Nothing is sent before there is a connection, so a failure before that is certainly a refusal.
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	proxy := httputil.ReverseProxy{
		Transport: f.transport,
		ErrorLog:  slog.NewLogLogger(f.Log.Handler(), slog.LevelDebug),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host, p.Out.Host = "https", leader.Address, leader.Address
			p.Out.Header.Set(onBehalfHeader, encodeCaller(who))
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if connected.Load() {
				writeError(w, r, connect.NewError(connect.CodeUnavailable,
					fmt.Errorf("the leader %s stopped answering: %w", leader.Name, err)))
			} else {
				writeError(w, r, refusal(fmt.Errorf("the leader %s cannot be reached: %w", leader.Name, err)))
			}
		},
	}
	if r.URL.Path == apiconnect.StatusWatchStatusProcedure {
		proxy.Transport = f.streams
		wire.PassStreamOn(w)
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// watchLeader calls replaced if the leader changes before ctx ends.
func (f *forwarder) watchLeader(ctx context.Context, leader string, replaced func()) {
	for f.raft.Status().Leader == leader {
		if !wait.Sleep(ctx, leaderCheckEvery) {
			return
		}
	}
	replaced()
}
