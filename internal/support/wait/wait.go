// Package wait has the ways in which goroutines wait for each other: sleeps and channel operations that can be
// cancelled, a wake-up for one loop, and a signal for many waiters.
package wait

import (
	"context"
	"sync"
	"time"
)

// Sleep reports whether the whole time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool { return SleepUnless(ctx, d, nil) }

// SleepUnless is a Sleep that ends early if woken has a value or is closed. It returns false if ctx has ended.
func SleepUnless(ctx context.Context, d time.Duration, woken <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-woken:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Receive takes a value from a channel. It returns false if ctx ends first.
func Receive[T any](ctx context.Context, from <-chan T) (value T, ok bool) {
	select {
	case value = <-from:
		return value, true
	case <-ctx.Done():
		return value, false
	}
}

// For is Receive for a channel whose values do not matter, or that is only ever closed.
func For[T any](ctx context.Context, event <-chan T) bool {
	_, ok := Receive(ctx, event)
	return ok
}

// Send puts a value on a channel. It returns false if ctx ends first.
func Send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// SendLatest puts a value on a buffered channel without blocking. If the channel is full, its oldest value is dropped.
func SendLatest[T any](to chan T, value T) {
	for {
		select {
		case to <- value:
			return
		default:
			Ready(to)
		}
	}
}

// Ready reports, without blocking, whether a channel is closed or has a value. It takes that value.
func Ready[T any](from <-chan T) bool {
	select {
	case <-from:
		return true
	default:
		return false
	}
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

// A Mutex is a lock whose waiters can give up. It is for locks that are held across disk writes, which can hang.
type Mutex chan struct{}

// NewMutex returns a Mutex that is not held.
func NewMutex() Mutex { return make(Mutex, 1) }

// Lock takes the lock, or returns the context's error if that ends first.
func (m Mutex) Lock(ctx context.Context) error {
	if !Send(ctx, m, struct{}{}) {
		return ctx.Err()
	}
	return nil
}

// Unlock releases the lock.
func (m Mutex) Unlock() { <-m }
