package transfer

import (
	"sync"
	"time"
)

// Under a cap, uploads are sent in slices that each take sliceTime at the capped rate. That bounds bursts, and the
// delay before a new cap applies.
const sliceTime = 20 * time.Millisecond

// A throttle holds all of a node's uploads together to one rate. The zero value lets everything pass.
type throttle struct {
	mu     sync.Mutex
	rate   float64 // bytes a second
	freeAt time.Time
}

func (t *throttle) set(bytesPerSecond float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rate = bytesPerSecond
}

// wait blocks until some of the bytes may be sent, and returns how many. It fails if cancel closes first.
func (t *throttle) wait(bytes int, cancel <-chan struct{}) (allowed int, ok bool) {
	t.mu.Lock()
	if t.rate == 0 {
		t.mu.Unlock()
		return bytes, true
	}
	now := time.Now()
	// A little unused time is made up for, or every late timer would lower the rate.
	if earliest := now.Add(-sliceTime); t.freeAt.Before(earliest) {
		t.freeAt = earliest
	}
	allowed = min(bytes, max(1, int(t.rate*sliceTime.Seconds())))
	delay := t.freeAt.Sub(now)
	t.freeAt = t.freeAt.Add(time.Duration(float64(allowed) / t.rate * float64(time.Second)))
	t.mu.Unlock()

	select {
	case <-time.After(delay):
		return allowed, true
	case <-cancel:
		return 0, false
	}
}
