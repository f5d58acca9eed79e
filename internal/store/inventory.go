package store

import (
	"maps"
	"slices"
	"sync"
)

// inventory is the builds that are whole, verified and synced in the bucket.
type inventory struct {
	mu      sync.Mutex
	builds  map[string]bool
	changed signal
}

func (v *inventory) add(build string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.builds == nil {
		v.builds = map[string]bool{}
	}
	v.builds[build] = true
	v.changed.fire()
}

func (v *inventory) remove(build string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.builds[build] {
		delete(v.builds, build)
		v.changed.fire()
	}
}

// has answers for now, and returns a channel that is closed by the next change. So does list.
func (v *inventory) has(build string) (bool, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.builds[build], v.changed.next()
}

func (v *inventory) list() ([]string, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.builds)), v.changed.next()
}

// A signal wakes everyone who waits for it, any number of times.
type signal struct {
	mu      sync.Mutex
	waiting chan struct{}
}

// next is closed by the next fire. Take it before looking at what the signal is about.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}
