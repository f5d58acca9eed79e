package cache

import (
	"slices"
	"sync"
)

// Hasten hashes a build that an earlier process left, as Get does, and has all others wait for it. After a power cut a
// host has several to read from one disk, and its clients are waiting for just one.
func (d *Cache) Hasten(id string) {
	if c := d.peek(id); c != nil {
		d.haste.set(c, true)
		defer d.haste.set(c, false)
		c.resume()
	}
}

// haste is the copies that others give way to.
type haste struct {
	mu      sync.Mutex
	changed sync.Cond
	copies  []*Copy
}

func (h *haste) set(c *Copy, hastened bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.copies = slices.DeleteFunc(h.copies, func(other *Copy) bool { return other == c }); hastened {
		h.copies = append(h.copies, c)
	}
	h.changed.Broadcast()
}

func (h *haste) giveWay(c *Copy) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.copies) > 0 && !slices.Contains(h.copies, c) {
		h.changed.Wait()
	}
}
