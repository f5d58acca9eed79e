package builder

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// slots limits how many builds run at once. A trial's job has two builds, so the number of jobs does not.
type slots struct {
	count int
	free  *semaphore.Weighted
	// taken counts the builds that have ever begun, and reserving those that want the builder to themselves, or have it.
	taken     atomic.Int64
	reserving atomic.Int32
}

func newSlots(count int) *slots {
	return &slots{count: count, free: semaphore.NewWeighted(int64(count))}
}

func (s *slots) take(ctx context.Context) error {
	err := s.free.Acquire(ctx, 1)
	if err == nil {
		s.taken.Add(1)
	}
	return err
}

func (s *slots) giveBack() { s.free.Release(1) }

// takeAlone is take, but waits for all other builds to end. No new one begins until share is called, which may be done more than once.
func (s *slots) takeAlone(ctx context.Context) (share func(), err error) {
	s.reserving.Add(1)
	if err := s.free.Acquire(ctx, int64(s.count)); err != nil {
		s.reserving.Add(-1)
		return nil, err
	}
	s.taken.Add(1)
	return sync.OnceFunc(func() {
		s.free.Release(int64(s.count - 1))
		s.reserving.Add(-1)
	}), nil
}

// areReserved reports whether a new job would have to wait for a build that runs alone.
func (s *slots) areReserved() bool { return s.reserving.Load() > 0 }
