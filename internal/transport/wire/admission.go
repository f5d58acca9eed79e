package wire

import (
	"container/list"
	"sync"
	"time"
)

const (
	// While an admission queue is full, a connection may keep its slot for this long to shake hands, or to send its call.
	handshakePatience, callPatience = 2 * time.Second, 750 * time.Millisecond
	// lookAgainAfter is how often a full queue looks for a connection to evict.
	lookAgainAfter = 20 * time.Millisecond
)

// An admissionQueue bounds the number of unauthenticated connections. When it is full, the oldest is evicted, but only
// once it has had evictAfter to finish, and not while it waits for the server's answer. So silent callers cannot block the
// port for long, and a burst of honest callers waits in line instead of evicting each other.
type admissionQueue struct {
	slots      chan struct{}
	evictAfter time.Duration

	mu       sync.Mutex
	entrants list.List // of entrant, oldest first
}

type entrant struct {
	enteredAt time.Time
	sock      *socket
	evict     func()
}

func newAdmissionQueue(slots int, evictAfter time.Duration) *admissionQueue {
	return &admissionQueue{slots: make(chan struct{}, slots), evictAfter: evictAfter}
}

// enter waits for a slot, and registers evict as the way to close the connection. Only one goroutine may call enter.
// The returned function frees the slot, and may be called more than once.
func (l *admissionQueue) enter(sock *socket, evict func()) (leave func()) {
	l.takeSlot()
	l.mu.Lock()
	defer l.mu.Unlock()
	entry := l.entrants.PushBack(entrant{time.Now(), sock, evict})
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.entrants.Remove(entry)
		<-l.slots
	})
}

func (l *admissionQueue) takeSlot() {
	for {
		var lookAgain <-chan time.Time
		if len(l.slots) == cap(l.slots) {
			l.evictOldest()
			lookAgain = time.After(lookAgainAfter)
		}
		select {
		case l.slots <- struct{}{}:
			return
		case <-lookAgain:
		}
	}
}

// evictOldest evicts the oldest connection that has had its time and is not being answered, if there is one.
func (l *admissionQueue) evictOldest() {
	evict := func() {}
	l.mu.Lock()
	for entry := l.entrants.Front(); entry != nil; entry = entry.Next() {
		if oldest := entry.Value.(entrant); !l.isBeingAnswered(oldest.sock) {
			if time.Since(oldest.enteredAt) >= l.evictAfter {
				evict = oldest.evict
			}
			break
		}
	}
	l.mu.Unlock()
	evict()
}

// isBeingAnswered reports whether the server is working on a connection's call, or has only just begun its first answer. That answer
// may still be in a buffer.
func (l *admissionQueue) isBeingAnswered(sock *socket) bool {
	if sock.answering.Load() > 0 {
		return true
	}
	began := sock.firstAnswer.Load()
	return began != nil && time.Since(*began) < l.evictAfter
}
