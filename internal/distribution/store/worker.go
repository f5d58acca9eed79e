package store

import (
	"context"
	"errors"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// A scrub reads a build back to find damage. Builds are scrubbed in turn at this average rate, and none more often
	// than every minScrubGap.
	scrubBytesPerSecond = 100e6
	minScrubGap         = 5 * time.Second
	// scrubBytesPerFile is what seeking to a file costs a disk.
	scrubBytesPerFile = 128 << 10
)

var errExpired = errors.New("the build is no longer kept")

// A worker is the goroutine that maintains one build. Nothing else adds that build to the inventory or removes it.
type worker struct {
	stop    context.CancelCauseFunc
	stopped bool
	done    chan struct{}
}

// startWorker starts a build's worker unless it has one. The new worker first waits for any stopped one to finish its
// cleanup. The caller holds mu.
func (s *store) startWorker(ctx context.Context, build string) {
	previous := s.workers[build]
	if previous != nil && !previous.stopped {
		return
	}
	working, stop := context.WithCancelCause(ctx)
	w := &worker{stop: stop, done: make(chan struct{})}
	s.workers[build] = w
	s.running.Go(func() {
		defer close(w.done)
		if previous != nil {
			<-previous.done
		}
		if s.remote == nil || wait.For(ctx, s.remote.claimed) {
			s.maintain(working, build)
		}
		if s.remote != nil && context.Cause(working) == errExpired {
			s.removeRemote(ctx, build)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.workers[build] == w {
			delete(s.workers, build)
		}
	})
}

// removeRemote removes a build from the remote bucket, provided that the bucket is still this store's.
func (s *store) removeRemote(ctx context.Context, build string) {
	for {
		err := s.remote.claim(ctx, s.id)
		if err == nil {
			err = s.remote.remove(ctx, build)
		}
		if err == nil || !s.waitToRetry(ctx, "cannot remove a build from the bucket", err, "build", fleet.Short(build)) {
			return
		}
		s.mu.Lock()
		wantedAgain := !s.workers[build].stopped
		s.mu.Unlock()
		if wantedAgain {
			return
		}
	}
}

// stopWorker stops a build's worker, which then removes the build from the remote bucket. The caller holds mu.
func (s *store) stopWorker(build string) {
	if w := s.workers[build]; w != nil {
		w.stopped = true
		w.stop(errExpired)
	}
}

// maintain keeps a build in the inventory for as long as it is whole and durable. It fetches nothing from other
// machines: uploads and the swarm bring the chunks.
func (s *store) maintain(ctx context.Context, build string) {
	log := s.log.With("build", fleet.Short(build))
	defer s.inventory.remove(build)
	c := s.awaitCopy(ctx, build)
	if c == nil {
		return
	} else if !c.IsWhole() && s.remote == nil {
		s.inventory.setUnchecked(build, false)
	}
	var changed wait.Signal
	defer c.Watch(func(int) { changed.Fire() })()
	var remoteCopy *mirror
	if s.remote != nil {
		remoteCopy = s.remote.mirror(c, &changed)
	}
	for ctx.Err() == nil {
		if err := s.awaitStored(ctx, c, remoteCopy); err != nil {
			if ctx.Err() == nil && !errors.Is(err, cache.ErrMissing) {
				s.inventory.fail(build)
			}
			s.waitToRetry(ctx, "cannot store a build", err, "build", fleet.Short(build))
			continue
		}
		s.inventory.add(build)
		log.Info("stored a build", "bytes", c.Manifest().Size())
		err := s.awaitDamage(ctx, c, remoteCopy)
		if errors.Is(err, errUnread) {
			s.inventory.setUnchecked(build, true)
			s.inventory.fail(build)
			s.waitToRetry(ctx, "cannot check a build", err, "build", fleet.Short(build))
		} else if ctx.Err() == nil {
			s.inventory.remove(build)
			s.damaged.Add(1)
			log.Error("a build is damaged; it is out of the inventory until it is repaired", "err", err)
			// There may be more damage. Scrub drops every bad chunk, so that all are fetched again together.
			_ = c.Scrub(ctx)
		}
	}
}

// awaitCopy returns the build's copy in the cache, once its manifest has come from anywhere, or nil if ctx ends.
func (s *store) awaitCopy(ctx context.Context, build string) *cache.Copy {
	for askRemote := s.remote != nil; ; {
		begun := s.begun.Next()
		if c, found := s.cache.Get(build); found {
			return c
		}
		if askRemote {
			if err := s.restore(ctx, build); err == nil {
				askRemote = false
			} else if !s.waitToRetry(ctx, "cannot restore a build from the bucket", err, "build", fleet.Short(build)) {
				return nil
			}
			continue
		}
		s.inventory.setUnchecked(build, false)
		if !wait.For(ctx, begun) {
			return nil
		}
	}
}

// awaitStored returns nil when the build is whole, verified and synced in the bucket.
func (s *store) awaitStored(ctx context.Context, c *cache.Copy, remoteCopy *mirror) error {
	salvaging, stop := context.WithCancel(ctx)
	defer stop()
	s.running.Go(func() { c.SalvageWhenStalled(salvaging) })
	if remoteCopy != nil {
		_, requests := s.awaitTurn(ctx, c.Manifest().ID())
		if err := remoteCopy.complete(ctx, requests, func() { s.inventory.setUnchecked(c.Manifest().ID(), false) }); err != nil {
			return err
		}
	}
	for !c.IsWhole() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.Whole():
		case <-time.After(retryAfter):
			// A failed disk operation is normally retried when the next piece arrives. None will arrive if every chunk
			// is here or the remote bucket has the rest, so Scrub retries it instead.
			if c.HeldBytes() == c.Manifest().Size() || remoteCopy != nil {
				if err := c.Scrub(ctx); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// awaitDamage scrubs the build periodically, and returns when a scrub or any other read finds damage, even if that has
// been repaired already.
func (s *store) awaitDamage(ctx context.Context, c *cache.Copy, remoteCopy *mirror) error {
	lost := make(chan struct{}, 1)
	defer c.Watch(func(i int) {
		if !c.Has(i) {
			wait.Nudge(lost)
		}
	})()
	errLost := errors.New("a read found bytes changed or missing")
	if c.HeldBytes() < c.Manifest().Size() {
		return errLost
	}
	var line chan<- struct{} // nil while the build rests between two scrubs
	for rested := time.After(s.scrubs.rest(c)); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-lost:
			return errLost
		case <-rested:
			line = s.scrubs.line
		case line <- struct{}{}:
			paidFor := time.Now().Add(scrubTime(c, remoteCopy != nil))
			err := c.ScrubDisk(ctx)
			if err == nil && remoteCopy != nil {
				err = remoteCopy.check(ctx)
			}
			time.AfterFunc(time.Until(paidFor), func() { <-s.scrubs.line })
			if err != nil {
				return err
			}
			line, rested = nil, time.After(s.scrubs.rest(c))
		}
	}
}

// A scrubPacer spreads scrubs over time, so that together they read scrubBytesPerSecond. A scrub is paid for when it runs,
// so a build that has been removed delays no other.
type scrubPacer struct {
	gap  time.Duration // the shortest wait before a scrub
	line chan struct{} // has room for one; builds wait in turn to send to it, and it is emptied when a scrub has ended and been paid for
}

// rest is how long a build waits before it joins the line. A large one is not read back while it is still being spread.
func (p *scrubPacer) rest(c *cache.Copy) time.Duration { return max(p.gap, scrubTime(c, false)) }

// scrubTime is the share of the store's reading that one scrub of a build uses up.
func scrubTime(c *cache.Copy, remote bool) time.Duration {
	bytes := c.ChainBytes() + int64(len(c.Manifest().Files))*scrubBytesPerFile
	if remote {
		bytes = max(bytes, c.Manifest().Size())
	}
	return time.Duration(float64(bytes) / scrubBytesPerSecond * float64(time.Second))
}
