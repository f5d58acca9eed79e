// Package wait has three ways for a goroutine to wait: a sleep that can be cancelled, a wake-up for one loop, and a
// signal for many waiters.
package wait

import (
	"context"
	"sync"
	"time"
)

// Sleep reports whether the whole time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Nudge wakes the one loop that reads a channel, and never blocks. The channel needs room for one value, so that a
// nudge which comes while the loop is busy is kept.
func Nudge(loop chan<- struct{}) {
	select {
	case loop <- struct{}{}:
	default:
	}
}

// A Signal wakes everyone who waits for it, any number of times. The zero value is ready for use.
type Signal struct {
	mu      sync.Mutex
	waiting chan struct{}
}

// Next returns a channel that the next Fire closes. To miss no change, call it before reading the state that the signal
// is about, or under the lock that guards that state.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

// Fire wakes those who have called Next.
func (s *Signal) Fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}
