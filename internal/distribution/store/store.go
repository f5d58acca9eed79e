// Package store is the role that keeps one region's copy of every build, and seeds the swarm with it.
//
// A build comes from a publisher's upload or from another store, and goes into a cache. If the bucket is a folder, the
// cache is that folder; if it is remote, the cache is a cache and each chunk is copied on. The invariants:
//
//  1. A build is in the inventory only while it is whole, verified and synced in the bucket. That is all that the
//     controllers know of a store, and what they call a build ready by (P7).
//  2. In a remote bucket the chunks are written before the manifest, and removed after it.
//  3. A build is removed only on a leader's fresh word (see retention).
//
// A store also keeps build logs, and is a witness for the controllers.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/transfer"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/uplink"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Config is how a store is run.
type Config struct {
	Identity *identity.Identity
	DataDir  string
	// Listen defaults to the port in the certificate.
	Listen string
	// Bucket is a folder, or a URL such as s3://name?region=eu-west-1. It defaults to DataDir, and must be this
	// store's alone.
	Bucket  string
	Log     *slog.Logger
	Metrics *metrics.Registry // may be nil
}

type store struct {
	id        *identity.Identity
	log       *slog.Logger
	cache     *cache.Cache
	remote    *remote // nil if the bucket is a folder
	swarm     *transfer.Node
	inventory inventory
	scrubs    pacer
	leftover  map[string]bool // the builds that an earlier process left in the cache
	opening   chan struct{}   // a semaphore, for hashing those
	begun     wait.Signal     // the cache may have a new copy
	running   sync.WaitGroup

	leaders           atomic.Int32
	damaged, failures atomic.Uint64

	// mu is held from the decision to remove builds until they are gone, so that none is wanted again in between.
	mu        sync.Mutex
	retention retention
	tenders   map[string]*tender
	wanted    map[string][]*api.Stage // by service
}

// Run is a store, until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	server, err := wire.Listen(cfg.Listen, cfg.Identity)
	if err != nil {
		return err
	}
	return serve(ctx, cfg, server, tuning{grace: unlistedGrace, scrubGap: minScrubGap})
}

// tuning is what tests hasten, or make fail.
type tuning struct {
	grace, scrubGap time.Duration
	beforeStep      func(cache.Step, string) error
}

func serve(ctx context.Context, cfg Config, server *wire.Server, tuning tuning) error {
	defer server.Close()
	s := &store{
		id: cfg.Identity, log: cmp.Or(cfg.Log, slog.Default()),
		leftover: map[string]bool{}, opening: make(chan struct{}, maxOpening), tenders: map[string]*tender{},
		scrubs: pacer{gap: tuning.scrubGap}, retention: retention{grace: tuning.grace},
	}
	folder, remote, err := openBucket(ctx, cfg.Bucket, cfg.DataDir)
	if err != nil {
		return err
	}
	if s.remote = remote; remote != nil {
		defer remote.bucket.Close()
	}
	options := cache.Options{Seed: true, BeforeStep: tuning.beforeStep}
	if s.cache, err = cache.Open(filepath.Join(folder, "builds"), options); err != nil {
		return err
	}
	for _, build := range s.cache.List() {
		s.leftover[build] = true
	}
	logs, err := openLogs(filepath.Join(cfg.DataDir, "logs"))
	if err != nil {
		return fmt.Errorf("opening the build logs: %w", err)
	}
	witness, err := consensus.OpenWitness(s.id, filepath.Join(cfg.DataDir, "witness"), s.log)
	if err != nil {
		return err
	}
	s.swarm = transfer.New(transfer.Config{
		Identity: s.id, Cache: s.cache, Log: s.log,
		Listener: server.Stream(wire.Swarm, api.Role_ROLE_HOST, api.Role_ROLE_STORE),
	})
	uploads := server.Stream(wire.Upload, api.Role_ROLE_BUILDER, api.Role_ROLE_DEPLOY, api.Role_ROLE_ADMIN)
	server.HTTP(logsHandler(logs))
	cfg.Metrics.AddRole(s.measure)

	ctx, stop := context.WithCancelCause(ctx)
	s.found(ctx, s.cache.List())
	s.running.Go(s.emptyTrash)
	s.running.Go(func() { s.findRemoteBuilds(ctx) })
	s.running.Go(func() { stop(s.swarm.Run(ctx)) })
	s.running.Go(func() { witness.Serve(ctx, server.Stream(wire.Guard, api.Role_ROLE_CONTROLLER)) })
	s.running.Go(func() { s.watchSwarm(ctx) })
	s.running.Go(func() { s.acceptUploads(ctx, uploads) })
	s.log.Info("store started", "address", server.Addr(), "builds", len(s.cache.List()))
	uplink.Run(ctx, uplink.Config{Identity: s.id, Log: s.log}, func(_ context.Context, session *uplink.Session) error {
		return s.follow(ctx, session)
	})
	server.Close()
	s.running.Wait()
	if err := context.Cause(ctx); !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}

// logsHandler serves build logs. Only builders write them, so only builders may send large requests.
func logsHandler(logs apiconnect.BuildLogsHandler) http.Handler {
	_, large := apiconnect.NewBuildLogsHandler(logs, connect.WithReadMaxBytes(fleet.MaxRequestBytes))
	_, small := apiconnect.NewBuildLogsHandler(logs, connect.WithReadMaxBytes(fleet.MaxSmallRequestBytes))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wire.Caller(r.Context()).GetRole() == api.Role_ROLE_BUILDER {
			large.ServeHTTP(w, r)
		} else {
			small.ServeHTTP(w, r)
		}
	})
}

// follow takes a leader's catalogues, and sends it the inventory the moment that it changes.
func (s *store) follow(ctx context.Context, session *uplink.Session) error {
	s.leaders.Add(1)
	defer s.leaders.Add(-1)
	over := make(chan struct{})
	defer close(over)
	s.running.Go(func() {
		for {
			builds, changed := s.inventory.list()
			if session.Send(&api.ToLeader{Inventory: &api.Inventory{Builds: builds}}) != nil {
				return
			}
			select {
			case <-changed:
			case <-over:
				return
			}
		}
	})
	for m := range session.Messages {
		s.hear(ctx, session.Term, m.Catalogue)
	}
	return nil
}

func (s *store) hear(ctx context.Context, term uint64, catalogue *api.Catalogue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retention.hear(term, catalogue, clock.Boot()) {
		s.fetch(ctx, catalogue)
	}
	expired := s.retention.expire()
	if len(expired) == 0 {
		return
	}
	for _, build := range expired {
		s.dismiss(build)
	}
	s.log.Info("removing builds that the catalogue no longer lists", "count", len(expired))
	if err := s.cache.TrashAllBut(s.retention.kept()); err != nil {
		s.log.Error("cannot remove old builds", "err", err)
	}
	s.running.Go(s.emptyTrash)
}

func (s *store) emptyTrash() {
	if err := s.cache.EmptyTrash(); err != nil {
		s.log.Error("cannot delete old builds", "err", err)
	}
}

// fetch has the swarm bring what the catalogue lists. Builds that are whole stay wanted, which is what repairs them.
func (s *store) fetch(ctx context.Context, catalogue *api.Catalogue) {
	for _, entry := range catalogue.Builds {
		s.tend(ctx, entry.GetStage().GetBuild())
	}
	wanted := FetchOrder(catalogue, s.swarm.Flow)
	for service, stages := range wanted {
		s.swarm.Want(service, stages)
	}
	for service := range s.wanted {
		if wanted[service] == nil {
			s.swarm.Drop(service)
		}
	}
	s.wanted = wanted
}

// found takes on builds that were in the bucket before the store started.
func (s *store) found(ctx context.Context, builds []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, build := range builds {
		s.retention.found(build, clock.Boot())
		s.tend(ctx, build)
	}
}

func (s *store) findRemoteBuilds(ctx context.Context) {
	for s.remote != nil {
		builds, err := s.remote.builds(ctx)
		if err == nil {
			s.found(ctx, builds)
			return
		}
		if !s.complain(ctx, "cannot list the bucket", err) {
			return
		}
	}
}

// watchSwarm passes the operator's limits to the swarm, and its news to the tenders.
func (s *store) watchSwarm(ctx context.Context) {
	for {
		memberListChanged := s.id.MemberListChanged()
		s.swarm.SetLimits(s.id.MemberList().GetLimits())
		select {
		case <-ctx.Done():
			return
		case <-memberListChanged:
		case <-s.swarm.Changed():
			s.begun.Fire()
		}
	}
}

// retryAfter separates attempts on a disk or a bucket that is failing.
const retryAfter = 2 * time.Second

// complain logs a failure, waits, and reports whether to try again.
func (s *store) complain(ctx context.Context, what string, err error, attrs ...any) bool {
	if ctx.Err() != nil {
		return false
	}
	s.failures.Add(1)
	s.log.Error(what+"; will try again", append(attrs, "err", err)...)
	return wait.Sleep(ctx, retryAfter)
}
