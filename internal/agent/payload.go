package agent

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/depot"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/switchover"
	"github.com/fleetwave/fleetwave/internal/transfer"
	"github.com/fleetwave/fleetwave/internal/wait"
)

// swarmPayload is the Payload of a real host: a depot, filled by the swarm.
type swarmPayload struct {
	*transfer.Node
	depot *depot.Depot
	log   *slog.Logger

	changed  chan struct{}
	keep     chan []string // holds the newest list, until it is acted on
	counting sync.Map      // the builds that an earlier process left, while the depot hashes them
}

func newSwarmPayload(node *transfer.Node, d *depot.Depot, log *slog.Logger) *swarmPayload {
	p := &swarmPayload{Node: node, depot: d, log: log, changed: make(chan struct{}, 1), keep: make(chan []string, 1)}
	for _, build := range d.List() {
		p.counting.Store(build, true)
		go func() {
			d.Get(build)
			p.counting.Delete(build)
			wait.Nudge(p.changed)
		}()
	}
	return p
}

// run does the work that the control goroutine must not wait for.
func (p *swarmPayload) run(ctx context.Context) {
	go func() {
		for {
			select {
			case <-p.Node.Changed():
				wait.Nudge(p.changed)
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		select {
		case builds := <-p.keep:
			if err := p.depot.Keep(builds); err != nil {
				p.log.Warn("old builds are still taking up the disk", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (p *swarmPayload) Changed() <-chan struct{} { return p.changed }

func (p *swarmPayload) Want(service string, stages []*api.Stage) {
	if len(stages) > 0 && p.Holding(stages[0].Build).Counting {
		go p.depot.Hasten(stages[0].Build)
	}
	p.Node.Want(service, stages)
}

func (p *swarmPayload) Keep(builds []string) {
	select {
	case <-p.keep:
	default:
	}
	p.keep <- builds
}

func (p *swarmPayload) Holding(build string) switchover.Holding {
	if _, counting := p.counting.Load(build); counting {
		return switchover.Holding{Counting: true}
	}
	if held, ok := p.depot.Get(build); ok && held.IsWhole() {
		return switchover.Holding{Whole: true}
	}
	return switchover.Holding{Trouble: p.Node.Trouble(build)}
}

func (p *swarmPayload) Verify(ctx context.Context, build string) error {
	held, ok := p.depot.Get(build)
	if !ok {
		return fmt.Errorf("build %s is not on this disk", fleet.Short(build))
	}
	return held.Verify(ctx)
}

func (p *swarmPayload) Untouched(build string) bool {
	held, ok := p.depot.Get(build)
	return ok && held.Untouched()
}

func (p *swarmPayload) Dir(build string) string {
	if held, ok := p.depot.Get(build); ok {
		return held.Dir()
	}
	return ""
}
