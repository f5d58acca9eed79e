package cache

import (
	"slices"
	"sync"
)

// watchers are those who follow a copy's chunks, whichever form holds them.
type watchers struct {
	mu      sync.Mutex
	changed []*func(i int) // never changed in place, so they can be called without the lock
	whole   chan struct{}  // to be closed when the copy is next whole; nil if nobody waits
}

// Whole returns a channel that is closed once every chunk is held and synced. After damage is found, it returns a new
// channel.
func (c *Copy) Whole() <-chan struct{} {
	w := &c.watchers
	w.mu.Lock()
	if w.whole == nil {
		w.whole = make(chan struct{})
	}
	whole := w.whole
	w.mu.Unlock()
	c.announceIfWhole()
	return whole
}

func (c *Copy) announceIfWhole() {
	w := &c.watchers
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.whole != nil && c.IsWhole() {
		close(w.whole)
		w.whole = nil
	}
}

// Watch calls changed after chunk i is gained or lost, until stop is called. Calls can overlap or come out of order,
// so ask Has which it was. The function may call Has, Have, HeldBytes and IsWhole, and must not block.
func (c *Copy) Watch(changed func(i int)) (stop func()) {
	w := &c.watchers
	w.mu.Lock()
	defer w.mu.Unlock()
	w.changed = append(slices.Clip(w.changed), &changed)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.changed = slices.DeleteFunc(slices.Clone(w.changed), func(f *func(int)) bool { return f == &changed })
	}
}

func (c *Copy) announce(i int) {
	c.watchers.mu.Lock()
	watchers := c.watchers.changed
	c.watchers.mu.Unlock()
	for _, changed := range watchers {
		(*changed)(i)
	}
}

// newChunkSet returns an empty set, whose changes the watchers hear of for as long as it is that of the durable form.
func (c *Copy) newChunkSet() *chunkSet {
	return newChunkSet(c.manifest, c.announceIfWhole, func(s *chunkSet, i int) {
		if c.durable().chunks == s {
			c.announce(i)
		}
	})
}
