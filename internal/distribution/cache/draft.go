package cache

import (
	"errors"
	"maps"
	"slices"
)

// The copy of a draft passes to its heir, which is a later draft or the build itself, by one rename of its folder. The
// draft lives on as a view of the heir's chunks, so peers that have not heard of the heir yet lose nothing by that.
//
// The heir's record is written after the rename. A crash in between leaves a folder with a bad record, whose chunks
// Begin finds by hashing them.

// errInherited is for a write to a draft whose files are now its heir's.
var errInherited = errors.New("the draft has passed to its heir")

// home is the copy that has c's files.
func (c *Copy) home() *Copy {
	for heir := c.heir.Load(); heir != nil; heir = c.heir.Load() {
		c = heir
	}
	return c
}

// kin finds a copy with files of its own that extends c, or else that c extends. It needs admitting.
func (d *Cache) kin(c *Copy) (heir, draft *Copy) {
	for _, id := range d.List() {
		switch other := d.peek(id); {
		case other.home() != other:
		case other.manifest.Extends(c.manifest):
			return other, nil
		case c.manifest.Extends(other.manifest) && (draft == nil || other.HeldBytes() > draft.HeldBytes()):
			draft = other
		}
	}
	return nil, draft
}

// inherit gives c, which nobody else knows yet, the draft's files and all that is known of them. It reports whether the
// disk allowed that. If not, nothing has changed.
func (c *Copy) inherit(draft *Copy) bool {
	draft.resume()
	// A sync that is under way may yet fail, and only the draft would learn which chunks that cost.
	draft.syncing.Lock()
	defer draft.syncing.Unlock()
	draft.shape.Lock()
	defer draft.shape.Unlock()

	// Taken first, since a read that meets the rename drops its chunk.
	draft.mu.Lock()
	held, sums, heldBytes := slices.Clone(draft.held), slices.Clone(draft.sums), draft.heldBytes
	bases, baseless := draft.bases, maps.Clone(draft.baseless)
	draft.mu.Unlock()
	if draft.pieces.passTo(&c.pieces, func() error { return c.cache.disk.rename(draft.dir, c.dir) }) != nil {
		return false
	}
	c.held, c.sums, c.heldBytes, c.bases, c.baseless = held, sums, heldBytes, bases, baseless
	c.resumed.Do(func() {})
	draft.follow(c)
	return true
}

// follow makes a draft a view of its heir.
func (c *Copy) follow(heir *Copy) {
	c.resumed.Do(func() {})
	mirror := func(i int) {
		if i < c.manifest.Hashed() {
			sum, held := heir.sum(i)
			c.set(i, held, sum)
		}
	}
	stop := heir.Watch(mirror)
	c.mu.Lock()
	c.unfollow, c.dirty, c.dirtyLen = stop, map[string]int{}, 0
	c.mu.Unlock()
	c.heir.Store(heir)
	for i := range c.manifest.Hashed() {
		mirror(i)
	}
}

// discardDrafts makes room for a build that is really wanted. It needs admitting.
func (d *Cache) discardDrafts() {
	for _, c := range d.all() {
		if c.manifest.IsDraft() && c.home() == c {
			d.forget(c)
			_ = d.disk.remove(c.dir) // If it stays there is no room, and that is reported.
		}
	}
}
