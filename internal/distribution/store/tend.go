package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// Every build is read back in turn, at this average rate, and none more often than minScrubGap.
	scrubBytesPerSecond = 100e6
	minScrubGap         = 5 * time.Second
	// maxOpening bounds the builds being hashed at once after a start. Each takes every core.
	maxOpening = 2
)

var errDismissed = errors.New("the build is no longer kept")

// A tender is the goroutine that looks after one build, and the only one that moves it in or out of the inventory.
type tender struct {
	dismiss   context.CancelCauseFunc
	dismissed bool
	gone      chan struct{}
}

// tend starts a build's tender, unless it has one. It needs mu.
func (s *store) tend(ctx context.Context, build string) {
	before := s.tenders[build]
	if before != nil && !before.dismissed {
		return
	}
	tending, dismiss := context.WithCancelCause(ctx)
	t := &tender{dismiss: dismiss, gone: make(chan struct{})}
	s.tenders[build] = t
	s.running.Go(func() {
		defer close(t.gone)
		if before != nil {
			<-before.gone
		}
		s.keep(tending, build)
		if s.remote != nil && context.Cause(tending) == errDismissed {
			if err := s.remote.remove(ctx, build); err != nil {
				s.log.Error("cannot remove a build from the bucket; the next start will", "build", fleet.Short(build), "err", err)
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.tenders[build] == t {
			delete(s.tenders, build)
		}
	})
}

// dismiss ends a build's tender. It needs mu.
func (s *store) dismiss(build string) {
	if t := s.tenders[build]; t != nil {
		t.dismissed = true
		t.dismiss(errDismissed)
	}
}

// keep is the life of a build in this store. Uploads and the swarm bring the chunks; this only judges the result.
func (s *store) keep(ctx context.Context, build string) {
	log := s.log.With("build", fleet.Short(build))
	c := s.awaitCopy(ctx, build)
	if c == nil {
		return
	}
	var changed wait.Signal
	defer c.Watch(func(int) { changed.Fire() })()
	var copier *mirror
	if s.remote != nil {
		copier = s.remote.mirror(c, &changed)
	}
	for ctx.Err() == nil {
		if err := s.awaitStored(ctx, c, copier); err != nil {
			s.complain(ctx, "cannot store a build", err, "build", fleet.Short(build))
			continue
		}
		s.inventory.add(build)
		log.Info("stored a build", "bytes", c.Manifest().Size())
		err := s.awaitDamage(ctx, c, copier, &changed)
		s.inventory.remove(build)
		if ctx.Err() == nil {
			s.damaged.Add(1)
			log.Error("a build is damaged; it is out of the inventory until it is repaired", "err", err)
			// Damage seldom comes alone. What this finds is dropped, and fetched again with the rest.
			_ = c.Verify(ctx)
		}
	}
}

// awaitCopy returns the build's copy in the cache, once its manifest has come from anywhere, or nil if ctx ends.
func (s *store) awaitCopy(ctx context.Context, build string) *cache.Copy {
	for askRemote := s.remote != nil; ; {
		begun := s.begun.Next()
		if c := s.open(build); c != nil {
			return c
		}
		if askRemote {
			if err := s.restore(ctx, build); err == nil {
				askRemote = false
			} else if !s.complain(ctx, "cannot restore a build from the bucket", err, "build", fleet.Short(build)) {
				return nil
			}
			continue
		}
		select {
		case <-ctx.Done():
			return nil
		case <-begun:
		}
	}
}

// open returns nil if the cache has no copy. One that an earlier process left is hashed, which is the scrub at start.
func (s *store) open(build string) *cache.Copy {
	if s.leftover[build] {
		s.opening <- struct{}{}
		defer func() { <-s.opening }()
	}
	c, _ := s.cache.Get(build)
	return c
}

// awaitStored returns nil when the build is whole, verified and synced in the bucket.
func (s *store) awaitStored(ctx context.Context, c *cache.Copy, copier *mirror) error {
	if copier != nil {
		if err := copier.complete(ctx); err != nil {
			return err
		}
	}
	for !c.IsWhole() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.Whole():
		case <-time.After(retryAfter):
			// No piece will come to retry what failed on the disk if every chunk is there, or if the bucket has the rest.
			if c.HeldBytes() == c.Manifest().Size() || copier != nil {
				if err := c.Verify(ctx); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// awaitDamage scrubs the build now and then, and returns when that or any other read finds something wrong.
func (s *store) awaitDamage(ctx context.Context, c *cache.Copy, copier *mirror, changed *wait.Signal) error {
	size := c.Manifest().Size()
	scrub := time.After(s.scrubs.book(size))
	for {
		next := changed.Next()
		if held := c.HeldBytes(); held < size {
			return fmt.Errorf("a read found %d bytes changed or missing", size-held)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-next:
		case <-scrub:
			err := c.Verify(ctx)
			if err == nil && copier != nil {
				err = copier.check(ctx)
			}
			if err != nil {
				return err
			}
			scrub = time.After(s.scrubs.book(size))
		}
	}
}

// A pacer spreads scrubs over time.
type pacer struct {
	gap  time.Duration
	mu   sync.Mutex
	free time.Time
}

// book returns how long to wait before scrubbing so many bytes.
func (p *pacer) book(bytes int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	delay := max(time.Until(p.free), 0) + time.Duration(float64(bytes)/scrubBytesPerSecond*float64(time.Second))
	p.free = time.Now().Add(delay)
	return max(delay, p.gap)
}
