package wire

import (
	"container/list"
	"context"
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
	putOut context.CancelFunc
}

func newLobby(places int) *lobby { return &lobby{places: make(chan struct{}, places)} }

// enter waits for a place, and returns the context for the handshake. One goroutine calls it.
func (l *lobby) enter() (ctx context.Context, leave func()) {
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

	ctx, cancel := context.WithTimeout(context.Background(), HandshakeTimeout)
	l.mu.Lock()
	defer l.mu.Unlock()
	entry := l.guests.PushBack(guest{time.Now(), cancel})
	return ctx, func() {
		cancel()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.guests.Remove(entry)
		<-l.places
	}
}
