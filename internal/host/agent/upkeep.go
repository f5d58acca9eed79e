package agent

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file has what a host needs only if it assembles builds in memory.

const (
	// A scrub reads a chain back from the disk. Nothing else would notice its damage before a reboot, when it is too late.
	// Scrubs read this much on average, which is a tenth of what a store allows itself.
	scrubBytesPerSecond = 10e6
	minScrubGap         = 5 * time.Second
	// A glance at the sizes and times of a chain's files finds the loss of a whole one, and has it scrubbed at once.
	glancesPerSecond = 2000
	// A frozen build is hashed again this fast on average, which takes a few hundredths of a core.
	hashBytesPerSecond = 50e6
	minHashGap         = time.Minute
)

// lookAfterBuilds makes the kept builds ready to run, and checks in the background what a start does not.
func (p *swarmPayload) lookAfterBuilds(ctx context.Context) {
	var kept []string
	scrubs := rota{bytesPerSecond: scrubBytesPerSecond, minGap: minScrubGap, bytes: (*cache.Copy).ChainBytes}
	hashes := rota{bytesPerSecond: hashBytesPerSecond, minGap: minHashGap, bytes: func(c *cache.Copy) int64 { return c.Manifest().Size() }}
	var glanced time.Time
	for tick := time.Tick(minScrubGap); ; {
		select {
		case <-ctx.Done():
			return
		case kept = <-p.kept:
			p.prepareToRun(kept)
		case <-p.cache.GaveMemoryBack():
			p.log.Warn("memory is short, so builds that are not running have left it")
			p.prepareToRun(kept)
		case <-tick:
			if p.glance(ctx, p.copies(kept, isNotReadAtStart), time.Since(glanced)) {
				glanced = time.Now()
			}
			for _, build := range p.cache.Rescue() {
				p.log.Warn("a build was damaged on disk", "build", fleet.Short(build), "repaired", true)
				wait.Nudge(p.changed)
			}
			if c := scrubs.after(minScrubGap, p.copies(kept, isNotReadAtStart)); c != nil {
				p.scrub(ctx, c)
			}
			if c := hashes.after(minScrubGap, p.copies(kept, (*cache.Copy).IsInMemory)); c != nil && !c.HashFrozen(ctx) {
				p.log.Warn("a build was damaged in memory, and will not be started from there", "build", fleet.Short(c.Manifest().ID()))
				p.prepareToRun(kept)
			}
		}
	}
}

// A rota gives builds their turns at a check, so that it reads so much on average.
type rota struct {
	bytesPerSecond float64
	minGap         time.Duration
	bytes          func(*cache.Copy) int64

	turn   int
	waited time.Duration
}

// after returns the build whose turn has come now that some more time has passed, or nil.
func (r *rota) after(passed time.Duration, builds []*cache.Copy) *cache.Copy {
	if len(builds) == 0 {
		return nil
	}
	c := builds[r.turn%len(builds)]
	if r.waited += passed; r.waited < r.minGap || r.waited.Seconds()*r.bytesPerSecond < float64(r.bytes(c)) {
		return nil
	}
	r.turn, r.waited = r.turn+1, 0
	return c
}

func isLink(c *cache.Copy) bool           { return c.Links() > 0 }
func isNotReadAtStart(c *cache.Copy) bool { return isLink(c) || c.IsInMemory() }

func (p *swarmPayload) prepareToRun(builds []string) {
	for _, c := range p.copies(builds, isLink) {
		_ = c.PrepareToRun() // If it fails, Verify tries again.
	}
}

// copies returns the chosen ones of some builds.
func (p *swarmPayload) copies(builds []string, chosen func(*cache.Copy) bool) (copies []*cache.Copy) {
	for _, build := range builds {
		if c, ok := p.cache.Get(build); ok && chosen(c) {
			copies = append(copies, c)
		}
	}
	return copies
}

// glance scrubs the builds whose files have been disturbed. It returns false if it is too soon to look at so many files again.
func (p *swarmPayload) glance(ctx context.Context, builds []*cache.Copy, sinceLast time.Duration) bool {
	var files int64
	for _, c := range builds {
		files += c.ChainFiles()
	}
	if float64(files) > sinceLast.Seconds()*glancesPerSecond {
		return false
	}
	for _, c := range builds {
		if c.WasDisturbed() {
			p.scrub(ctx, c)
		}
	}
	return true
}

// scrub checks what the disk has of one build.
func (p *swarmPayload) scrub(ctx context.Context, c *cache.Copy) {
	var lost atomic.Bool
	stop := c.Watch(func(i int) { lost.CompareAndSwap(false, !c.Has(i)) })
	_ = c.ScrubDisk(ctx) // The swarm fetches what is still missing.
	stop()
	if build := c.Manifest().ID(); lost.Load() && slices.Contains(p.cache.List(), build) {
		p.log.Warn("a build was damaged on disk", "build", fleet.Short(build), "repaired", c.IsWhole())
	}
	wait.Nudge(p.changed)
}

// runningBuilds knows which builds programs are running from, so that their files stay in memory.
type runningBuilds struct {
	mu       sync.Mutex
	complete bool                            // every supervisor has been heard from
	reported map[string]*api.SupervisorState // by service
	ordered  map[string]string               // by service: the build last told to start, which may not have been reported yet
}

func (r *runningBuilds) with(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reported == nil {
		r.reported, r.ordered = map[string]*api.SupervisorState{}, map[string]string{}
	}
	change()
}

// mayInclude is true unless no program can be running from the build.
func (r *runningBuilds) mayInclude(build string) (may bool) {
	r.with(func() {
		may = !r.complete
		for _, state := range r.reported {
			may = may || slices.ContainsFunc(state.Programs, func(p *api.Program) bool { return p.GetRelease().GetBuild() == build })
		}
		for _, ordered := range r.ordered {
			may = may || ordered == build
		}
	})
	return may
}

// needAFolder reports whether any supervisor is too old to run a frozen build.
func (r *runningBuilds) needAFolder() (need bool) {
	r.with(func() { need = slices.ContainsFunc(slices.Collect(maps.Values(r.reported)), supervisor.NeedsAFolder) })
	return need
}

// report returns the builds of the programs that have failed since the service's last report.
func (r *runningBuilds) report(service string, state *api.SupervisorState) (failed []string) {
	if state == nil {
		return nil
	}
	r.with(func() {
		for _, p := range state.Programs {
			isKnown := func(earlier *api.Program) bool { return earlier.Id == p.Id && earlier.Fault == p.Fault }
			if p.Fault != api.Program_FAULT_UNSPECIFIED && !slices.ContainsFunc(r.reported[service].GetPrograms(), isKnown) {
				failed = append(failed, p.GetRelease().GetBuild())
			}
		}
		r.reported[service] = proto.CloneOf(state)
	})
	return failed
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
