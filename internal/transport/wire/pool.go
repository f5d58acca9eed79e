package wire

import (
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// poolBytes is what the HTTP connections of all names with one quota may hold together, besides the heaviest connection.
	poolBytes = 128 << 20
	// A connection, and each call on it, is taken to hold so much. Answers count too, until they have been taken.
	connectionBytes, callBytes = 48 << 10, 32 << 10
	// A connection with no more than lightBytes has a few calls open, such as an order.
	lightBytes = 256 << 10
	// Heavy connections keep heavyRoomBytes even of a full pool. Otherwise idle connections could keep every large answer out.
	heavyRoomBytes = poolBytes / 4
	// A read's large answer counts as minReadBytes at least. A controller that passes it on writes it in pieces, and holds the rest.
	minReadBytes = 1 << 20
)

// A pool bounds the memory of many names, since one token can enrol any number, and each has a quota. It refuses nobody. When it is
// full it closes the heavy connection with the greatest burden or, if those are within their room, the oldest light one. So a new
// caller with an order always gets in, and keeps its place until hundreds more have come.
type pool struct {
	mu    sync.Mutex
	bytes int
	// counted has the shares that hold more than is free.
	counted map[*share]struct{}
	joined  uint64
	// grown is how often a connection has become heavy.
	grown      int
	complaints rate.Sometimes
}

// A share is what one connection holds of a pool.
type share struct {
	pool   *pool
	name   string
	hangUp func()
	// number is the order of joining.
	number uint64
	// heavySince is the pool's grown from just before the connection last became heavy.
	heavySince int
	// bytes is below zero while the connection holds less than is free.
	bytes int
	left  bool
}

func newPool() *pool {
	return &pool{counted: map[*share]struct{}{}, complaints: rate.Sometimes{Interval: time.Second}}
}

// join adds a connection, which is never closed while it holds no more than freeBytes.
func (p *pool) join(name string, freeBytes int, hangUp func()) *share {
	p.mu.Lock()
	p.joined++
	s := &share{pool: p, name: name, hangUp: hangUp, number: p.joined, bytes: -freeBytes}
	p.mu.Unlock()
	s.hold(connectionBytes)
	return s
}

func (s *share) leave() {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	s.remove()
}

// hold counts so many bytes until release is called.
func (s *share) hold(bytes int) (release func()) {
	p := s.pool
	var losers []*share
	p.mu.Lock()
	s.add(bytes)
	for loser := p.nextToClose(); loser != nil; loser = p.nextToClose() {
		loser.remove()
		losers = append(losers, loser)
	}
	p.mu.Unlock()
	for _, loser := range losers {
		p.complaints.Do(func() { slog.Warn("callers hold too much memory, so one has lost a connection", "name", loser.name) })
		loser.hangUp()
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		s.add(-bytes)
	}
}

// The pool's lock is held for add, remove, burden and nextToClose.

func (s *share) add(bytes int) {
	if s.left {
		return
	}
	if s.bytes <= lightBytes && s.bytes+bytes > lightBytes {
		s.heavySince = s.pool.grown
		s.pool.grown++
	}
	s.pool.bytes += max(0, s.bytes+bytes) - max(0, s.bytes)
	if s.bytes += bytes; s.bytes > 0 {
		s.pool.counted[s] = struct{}{}
	} else {
		delete(s.pool.counted, s)
	}
}

func (s *share) remove() {
	s.add(-s.bytes)
	s.left = true
}

// burden grows with a heavy connection's weight, and with how many others have become heavy since. So an answer that has just begun
// outlasts smaller ones that nobody takes.
func (s *share) burden() int { return s.bytes * (s.pool.grown - s.heavySince) }

// nextToClose returns nil if the pool has room. One connection may be of any weight, so that even the largest answer gets through.
func (p *pool) nextToClose() *share {
	if p.bytes <= poolBytes {
		return nil
	}
	var worstHeavy, oldestLight *share
	var heaviestBytes, heavyBytes int
	for s := range p.counted {
		heaviestBytes = max(heaviestBytes, s.bytes)
		if s.bytes > lightBytes {
			if heavyBytes += s.bytes; worstHeavy == nil || s.burden() > worstHeavy.burden() {
				worstHeavy = s
			}
		} else if oldestLight == nil || s.number < oldestLight.number {
			oldestLight = s
		}
	}
	switch {
	case p.bytes-heaviestBytes <= poolBytes:
		return nil
	case heavyBytes > heavyRoomBytes:
		return worstHeavy
	}
	return oldestLight
}

// A readersWriter counts a read's answer while it waits to be taken.
type readersWriter struct {
	http.ResponseWriter
	share *share
}

func (w readersWriter) Write(data []byte) (int, error) {
	if len(data) >= smallAnswerBytes {
		defer w.share.hold(max(len(data), minReadBytes))()
	}
	return w.ResponseWriter.Write(data)
}

func (w readersWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
