package builder

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// maxBatch bounds the commits in one call, and so in one entry of the controllers' log.
const maxBatch = 100

// maxGistBytes bounds what the controllers are told of a failure. The log has all of it.
const maxGistBytes = 300

// A watcher follows one service's branch.
type watcher struct {
	service string
	source  *api.Source
	head    atomic.Value // string: the controllers' newest commit, as last heard. Only a hint that there is work.
	failure atomic.Value // string: why the last look failed, if it did
	nudged  chan struct{}
	stop    context.CancelFunc
}

// rewatch starts and stops watchers to match the services.
func (b *builder) rewatch(ctx context.Context, listed map[string]*api.GetServiceResponse, watching *sync.WaitGroup) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, w := range b.watchers {
		if !proto.Equal(w.source, listed[name].GetService().GetSource()) {
			w.stop()
			delete(b.watchers, name)
		}
	}
	for name, s := range listed {
		if w := b.watchers[name]; w != nil {
			w.head.Store(s.Head)
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		w := &watcher{service: name, source: s.Service.Source, nudged: make(chan struct{}, 1), stop: stop}
		w.head.Store(s.Head)
		b.watchers[name] = w
		watching.Go(func() { b.watch(ctx, w) })
	}
}

// nudge makes the watchers of a branch look now.
func (b *builder) nudge(branch string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.watchers {
		if w.source.Branch == branch {
			wait.Nudge(w.nudged)
		}
	}
}

// unreadable says which services' branches cannot be followed, and why.
func (b *builder) unreadable() map[string]string {
	b.mu.Lock()
	defer b.mu.Unlock()
	reasons := map[string]string{}
	for name, w := range b.watchers {
		if why, _ := w.failure.Load().(string); why != "" {
			reasons[name] = why
		}
	}
	return reasons
}

func (b *builder) watch(ctx context.Context, w *watcher) {
	space, release := b.workspace(w.service)
	defer release()
	trouble := complaint{log: b.log.With("service", w.service), what: "watching the branch"}
	for {
		// Builders that polled in step would see a commit no sooner than one alone.
		every := fleet.Millis(w.source.PollMs)
		next := time.After(every - rand.N(every/4+1))
		err := b.look(ctx, w, space.mirror)
		trouble.note(ctx, err)
		// The controllers need not be told of their own failures.
		gist := ""
		if err != nil && connect.CodeOf(err) == connect.CodeUnknown {
			gist, _, _ = strings.Cut(err.Error(), "\n")
		}
		w.failure.Store(fleet.Clip(gist, maxGistBytes))
		select {
		case <-ctx.Done():
			return
		case <-w.nudged:
		case <-next:
		}
	}
}

// look tells the controllers whatever they do not know of the branch.
func (b *builder) look(ctx context.Context, w *watcher, m *mirror) error {
	if tip, err := remoteTip(ctx, b.dir, w.source); err != nil || tip == w.head.Load() {
		return err
	}
	// The head is read before the tip. The other way round, a commit that another builder reported in between would
	// look like one that a force push had removed.
	known, err := call(ctx, b.controllers.GetService, &api.GetServiceRequest{Service: w.service})
	if err != nil || !proto.Equal(known.Service.GetSource(), w.source) {
		return err
	}
	var found news
	tip, err := m.fetch(ctx, w.source)
	if err == nil && tip != known.Head {
		found, err = m.since(ctx, w.source, known.Head, tip)
	}
	if err != nil {
		if ctx.Err() == nil {
			m.judge(err)
		}
		return err
	}

	if err := b.observe(ctx, w.service, m, known.Head, found); err != nil && b.headHasMoved(ctx, w.service, known.Head) {
		return nil // another builder was first, and the next look makes sure that it told all
	} else if err != nil {
		return err
	}
	w.head.Store(tip)
	return nil
}

func (b *builder) headHasMoved(ctx context.Context, service, from string) bool {
	now, err := call(ctx, b.controllers.GetService, &api.GetServiceRequest{Service: service})
	return err == nil && now.Head != from
}

// observe passes news on in batches, each of which is taken only if it follows the one before.
func (b *builder) observe(ctx context.Context, service string, m *mirror, head string, found news) error {
	req := &api.ObserveCommitsRequest{Service: service, After: head, Rewritten: found.rewritten, Fork: found.fork}
	before := head
	if found.rewritten {
		before = found.fork
	}
	for batch := range slices.Chunk(found.commits, maxBatch) {
		for _, c := range batch {
			var err error
			if c.Merged, err = m.merged(ctx, c, before); err != nil {
				return err
			}
			req.Commits, before = append(req.Commits, c.Commit), c.Id
		}
		if _, err := call(ctx, b.controllers.ObserveCommits, req); err != nil {
			return err
		}
		b.log.Info("saw commits",
			"service", service, "count", len(batch), "head", fleet.Short(before), "rewritten", req.Rewritten)
		req = &api.ObserveCommitsRequest{Service: service, After: before}
	}
	return nil
}
