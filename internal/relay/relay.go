// Package relay stands between a region's hosts and the leader. Goals and permits go down to the hosts, and their reports
// come up as aggregates. A relay stores nothing that a decision needs, so a host may use any relay, and any may be replaced.
//
// Package aggregate decides what to send and package relaydriver carries that out. This package adds the sockets.
package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/aggregate"
	"github.com/fleetwave/fleetwave/internal/relay/eventlog"
	"github.com/fleetwave/fleetwave/internal/relay/relaydriver"
	"github.com/fleetwave/fleetwave/internal/relay/statusapi"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/goalcall"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
	"github.com/fleetwave/fleetwave/internal/transport/uplink"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Config is what a relay needs.
type Config struct {
	Identity *identity.Identity
	Listen   string
	Log      *slog.Logger
	Metrics  *metrics.Registry // may be nil
}

// Neighbourhoods are planned at most every planGap, and for at most one part in planShare of the time.
const (
	planGap    = 50 * time.Millisecond
	maxPlanGap = 10 * time.Second
	planShare  = 10
)

type relay struct {
	id      *identity.Identity
	log     *slog.Logger
	board   *statusapi.Board
	events  *eventlog.Log
	running sync.WaitGroup

	mu     sync.Mutex
	driver *relaydriver.Relay
	// introduced has every host's connection, and the restore after which the controllers were last known to have that host on record.
	introduced map[*wire.Conn]uint64
}

// Run listens, and serves until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	server, err := wire.Listen(cfg.Listen, cfg.Identity)
	if err != nil {
		return fmt.Errorf("relay: %w", err)
	}
	return Serve(ctx, cfg, server)
}

// Serve is Run on a server that is already listening. It closes the server.
func Serve(ctx context.Context, cfg Config, server *wire.Server) error {
	core := aggregate.New(cfg.Identity.Open)
	r := &relay{id: cfg.Identity, log: cfg.Log, board: statusapi.New(), driver: relaydriver.New(core), introduced: map[*wire.Conn]uint64{}}
	ctx, cancel := context.WithCancel(ctx)
	defer r.running.Wait()
	defer cancel()
	defer server.Close()
	if memberList := cfg.Identity.SignedMemberList(); memberList != nil {
		if err := core.AdoptMemberList(memberList); err != nil {
			return fmt.Errorf("relay: %w", err)
		}
	}

	r.openEvents()
	r.running.Go(func() { r.saveEvents(ctx) })
	hosts := server.Stream(wire.HostLink, api.Role_ROLE_HOST)
	cfg.Metrics.AddRole(r.measure)
	server.HTTP(r.statusAPI())
	r.running.Go(func() { r.accept(ctx, hosts) })
	r.running.Go(func() { r.expire(ctx) })
	r.running.Go(func() { r.plan(ctx) })
	r.running.Go(func() { r.keepIntroducing(ctx) })
	err := uplink.Run(ctx, uplink.Config{Identity: cfg.Identity, Log: r.log, DirectoryVersion: r.directoryVersion}, r.follow)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// locked runs one event under the lock. It uses the boot clock, which runs on while the process is frozen, so that reports
// expire meanwhile.
func (r *relay) locked(event func(now time.Duration)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	event(clock.Boot())
}

func (r *relay) directoryVersion() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.driver.DirectoryVersion()
}

func (r *relay) accept(ctx context.Context, hosts *wire.Listener) {
	for {
		conn, err := hosts.AcceptConn()
		if err != nil {
			return // the server has closed
		}
		r.running.Go(func() { r.serveHost(ctx, conn) })
	}
}

func (r *relay) expire(ctx context.Context) {
	for wait.Sleep(ctx, aggregate.ExpireEvery) {
		r.locked(r.driver.Expire)
	}
}

func (r *relay) plan(ctx context.Context) {
	var planner aggregate.Planner
	for gap := planGap; wait.Sleep(ctx, gap); {
		began := time.Now()
		var survey *aggregate.Survey
		r.locked(func(time.Duration) { survey = r.driver.Survey() })
		placements := planner.Plan(survey)
		r.locked(func(time.Duration) { r.driver.Place(placements) })
		gap = min(max(planGap, time.Since(began)*(planShare-1)), maxPlanGap)
	}
}

// statusAPI serves the board to operators.
func (r *relay) statusAPI() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewStatusHandler(r.board, connect.WithReadMaxBytes(fleet.MaxSmallRequestBytes),
		wire.StrictJSON, rights.Enforce(wire.Caller), statusapi.SeldomCompressed))
	mux.Handle(goalcall.Handler(func(service string) (goal *api.Signed) {
		r.locked(func(time.Duration) { goal = r.driver.Goal(service) })
		return goal
	}))
	mux.Handle(r.eventsHandler())
	refuse := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		role := wire.Caller(req.Context()).GetRole()
		forEvents := role == api.Role_ROLE_CONTROLLER && req.URL.Path == apiconnect.RelayEventsListHostEventsProcedure
		if !fleet.IsOperator(role) && !forEvents {
			_ = refuse.Write(w, req, wire.Refusal(connect.CodePermissionDenied,
				errors.New("status is for operators: use an identity with the role view, deploy or admin")))
			return
		}
		mux.ServeHTTP(w, req)
	})
}
