package agent

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/transfer"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// swarmPayload is the Payload of a real host: a cache that the swarm fills.
type swarmPayload struct {
	*transfer.Node
	cache *cache.Cache
	log   *slog.Logger

	changed  chan struct{}
	keep     chan []string // the newest list of builds to keep, until run has removed the others
	scanning sync.Map      // the builds that an earlier process left, while the cache hashes them
}

func newSwarmPayload(node *transfer.Node, d *cache.Cache, log *slog.Logger) *swarmPayload {
	p := &swarmPayload{Node: node, cache: d, log: log, changed: make(chan struct{}, 1), keep: make(chan []string, 1)}
	for _, build := range d.List() {
		p.scanning.Store(build, true)
		go func() {
			d.Get(build)
			p.scanning.Delete(build)
			wait.Nudge(p.changed)
		}()
	}
	return p
}

// run does the work that the control goroutine must not wait for.
func (p *swarmPayload) run(ctx context.Context) {
	go func() {
		for wait.For(ctx, p.Node.Changed()) {
			wait.Nudge(p.changed)
		}
	}()
	for {
		select {
		case builds := <-p.keep:
			if err := p.cache.Keep(builds); err != nil {
				p.log.Warn("old builds are still taking up the disk", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (p *swarmPayload) Changed() <-chan struct{} { return p.changed }

func (p *swarmPayload) Keep(builds []string) { wait.SendLatest(p.keep, builds) }

func (p *swarmPayload) Holding(build string) reconcile.Holding {
	if _, scanning := p.scanning.Load(build); scanning {
		return reconcile.Holding{Scanning: true}
	}
	if held, ok := p.cache.Get(build); ok && held.IsWhole() {
		return reconcile.Holding{Whole: true}
	}
	return reconcile.Holding{Trouble: p.Node.Trouble(build)}
}

func (p *swarmPayload) Verify(ctx context.Context, build string) error {
	held, ok := p.cache.Get(build)
	if !ok {
		return fmt.Errorf("build %s is not on this disk", fleet.Short(build))
	}
	return held.Verify(ctx)
}

func (p *swarmPayload) Untouched(build string) bool {
	held, ok := p.cache.Get(build)
	return ok && held.Untouched()
}

func (p *swarmPayload) Dir(build string) string {
	if held, ok := p.cache.Get(build); ok {
		return held.Dir()
	}
	return ""
}
