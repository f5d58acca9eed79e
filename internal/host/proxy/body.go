package proxy

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// A requestBody stays open after an attempt that never reached a program, so that the next attempt can send it.
type requestBody struct {
	source  io.ReadCloser
	touched atomic.Bool
	ended   atomic.Bool
	broken  atomic.Bool // the client sent something malformed, or stopped half way

	mu           sync.Mutex
	waited       time.Duration // in the reads that have returned
	waitingSince time.Time     // zero unless a read is under way
	readAt       time.Time     // when a read last began or returned
}

func (b *requestBody) Read(p []byte) (int, error) {
	b.touched.Store(true)
	// The transport reads once more after the last byte. By then the server may have begun the response and closed the
	// body, and the error from that read would make the transport cut the response short.
	if b.ended.Load() {
		return 0, io.EOF
	}
	b.setWaiting(time.Now())
	n, err := b.source.Read(p)
	b.setWaiting(time.Time{})
	b.ended.Store(err == io.EOF)
	if err != nil && err != io.EOF {
		b.broken.Store(true)
	}
	return n, err
}

func (b *requestBody) Close() error { return nil }

func (b *requestBody) setWaiting(since time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.waitingSince.IsZero() {
		b.waited += time.Since(b.waitingSince)
	}
	b.waitingSince, b.readAt = since, time.Now()
}

// timeWaiting returns how long the front has so far spent waiting for the client to send the body.
func (b *requestBody) timeWaiting() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waitingSince.IsZero() {
		return b.waited
	}
	return b.waited + time.Since(b.waitingSince)
}

// isStalled reports whether the client has stopped sending, or the program has stopped reading.
func (b *requestBody) isStalled() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waitingSince.IsZero() {
		return !b.readAt.IsZero() && time.Since(b.readAt) > abandonLimit
	}
	return time.Since(b.waitingSince) > lingerLimit
}
