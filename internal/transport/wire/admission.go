package wire

import (
	"container/list"
	"sync"
	"time"
)

// evictAfter is how long a connection may keep its slot while the admission queue is full.
const evictAfter = 2 * time.Second

// An admissionQueue bounds the number of unauthenticated connections. When it is full, the oldest is evicted, but only
// once it has had evictAfter to finish. So silent callers cannot block the port for long, and a burst of honest callers
// waits in line instead of evicting each other.
type admissionQueue struct {
	slots chan struct{}

	mu       sync.Mutex
	entrants list.List // of entrant, oldest first
}

type entrant struct {
	enteredAt time.Time
	evict     func()
}

func newAdmissionQueue(slots int) *admissionQueue {
	return &admissionQueue{slots: make(chan struct{}, slots)}
}

// enter waits for a slot, and registers evict as the way to close the connection. Only one goroutine may call enter.
// The returned function frees the slot, and may be called more than once.
func (l *admissionQueue) enter(evict func()) (leave func()) {
	select {
	case l.slots <- struct{}{}:
	default:
		l.mu.Lock()
		if front := l.entrants.Front(); front != nil {
			oldest := front.Value.(entrant)
			timer := time.AfterFunc(evictAfter-time.Since(oldest.enteredAt), oldest.evict)
			defer timer.Stop()
		}
		l.mu.Unlock()
		l.slots <- struct{}{}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	entry := l.entrants.PushBack(entrant{time.Now(), evict})
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.entrants.Remove(entry)
		<-l.slots
	})
}
