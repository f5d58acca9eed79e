package wire

import (
	"container/list"
	"sync"
	"time"
)

// crowdedTimeout replaces HandshakeTimeout while the lobby is full.
const crowdedTimeout = 2 * time.Second

// A lobby bounds the connections that have proved nothing yet. When it is full the oldest guest is put out, but not
// before it has had a fair time: so callers that say nothing keep nobody waiting for long, and a crowd of honest ones
// queues instead of putting each other out.
type lobby struct {
	places chan struct{}

	mu     sync.Mutex
	guests list.List // of guest, oldest first
}

type guest struct {
	came   time.Time
	putOut func()
}

func newLobby(places int) *lobby { return &lobby{places: make(chan struct{}, places)} }

// enter waits for a place. One goroutine calls it. Leaving twice does no harm.
func (l *lobby) enter(putOut func()) (leave func()) {
	select {
	case l.places <- struct{}{}:
	default:
		l.mu.Lock()
		if front := l.guests.Front(); front != nil {
			oldest := front.Value.(guest)
			timer := time.AfterFunc(crowdedTimeout-time.Since(oldest.came), oldest.putOut)
			defer timer.Stop()
		}
		l.mu.Unlock()
		l.places <- struct{}{}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	entry := l.guests.PushBack(guest{time.Now(), putOut})
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.guests.Remove(entry)
		<-l.places
	})
}
