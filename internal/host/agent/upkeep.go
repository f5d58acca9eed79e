package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file has what a host needs only if it assembles builds in memory.

const (
	// A scrub reads a chain back from the disk. Nothing else would notice its damage before a reboot, when it is too late.
	// Scrubs read this much on average, which is a tenth of what a store allows itself.
	scrubBytesPerSecond = 10e6
	minScrubGap         = 5 * time.Second
)

// lookAfterLinks assembles the kept builds in memory when there is room, and scrubs them in turn.
func (p *swarmPayload) lookAfterLinks(ctx context.Context) {
	var kept []string
	scrub := time.After(minScrubGap)
	for turn := 0; ; {
		select {
		case <-ctx.Done():
			return
		case kept = <-p.kept:
			for _, c := range p.links(kept) {
				_ = c.AssembleInMemory() // If it fails, Verify tries again.
			}
		case <-scrub:
			gap := minScrubGap
			if links := p.links(kept); len(links) > 0 {
				turn++
				gap = max(gap, p.scrub(ctx, links[turn%len(links)]))
			}
			scrub = time.After(gap)
		}
	}
}

// links returns those of the builds that rest on a base.
func (p *swarmPayload) links(builds []string) (links []*cache.Copy) {
	for _, build := range builds {
		if c, ok := p.cache.Get(build); ok && c.Links() > 0 {
			links = append(links, c)
		}
	}
	return links
}

// scrub checks one build, and returns how long to wait before the next.
func (p *swarmPayload) scrub(ctx context.Context, c *cache.Copy) time.Duration {
	var lost atomic.Bool
	stop := c.Watch(func(i int) { lost.CompareAndSwap(false, !c.Has(i)) })
	_ = c.ScrubDisk(ctx) // The swarm fetches what is still missing.
	stop()
	if build := c.Manifest().ID(); lost.Load() && slices.Contains(p.cache.List(), build) {
		p.log.Warn("a build was damaged on disk", "build", fleet.Short(build), "repaired", c.IsWhole())
	}
	wait.Nudge(p.changed)
	return time.Duration(float64(c.ChainBytes()) / scrubBytesPerSecond * float64(time.Second))
}

// runningBuilds knows which builds programs are running from, so that their files stay in memory.
type runningBuilds struct {
	mu       sync.Mutex
	complete bool                // every supervisor has been heard from
	reported map[string][]string // by service
	ordered  map[string]string   // by service: the build last told to start, which may not have been reported yet
}

func (r *runningBuilds) with(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reported == nil {
		r.reported, r.ordered = map[string][]string{}, map[string]string{}
	}
	change()
}

// mayInclude is true unless no program can be running from the build.
func (r *runningBuilds) mayInclude(build string) (may bool) {
	r.with(func() {
		may = !r.complete
		for _, builds := range r.reported {
			may = may || slices.Contains(builds, build)
		}
		for _, ordered := range r.ordered {
			may = may || ordered == build
		}
	})
	return may
}

func (r *runningBuilds) report(service string, state *api.SupervisorState) {
	if state == nil {
		return
	}
	var builds []string
	for _, p := range state.Programs {
		builds = append(builds, p.GetRelease().GetBuild())
	}
	r.with(func() { r.reported[service] = builds })
}

// A followedSupervisor tells runningBuilds of each order to start.
type followedSupervisor struct {
	Supervisor
	service string
	running *runningBuilds
	ports   *portguard.Table // may be nil
}

func (s followedSupervisor) Send(order *api.SupervisorOrder) {
	if start := order.GetStart(); start != nil {
		s.running.with(func() { s.running.ordered[s.service] = start.Release.Build })
	}
	if order.GetExit() && s.ports != nil {
		_ = s.ports.Claim(s.service, nil, nil) // After a reboot there may be no supervisor to give them up.
	}
	s.Supervisor.Send(order)
}
