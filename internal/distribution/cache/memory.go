package cache

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// startWithin is how long a build's files stay in memory after they were verified, for its program to be started.
const startWithin = 10 * time.Second

// memoryUse says whether a build's files may be taken out of memory, and in which order. Cache.lending guards it.
type memoryUse struct {
	verifying int       // the calls of Verify in progress
	verified  time.Time // when the last one ended
	needed    time.Time // when the build was last begun, verified or used as a base
}

// findMemory adopts the files that an earlier process left in memory, from which a program may be running.
func (c *Copy) findMemory() {
	if handle := c.cache.options.Frozen[c.id()]; handle != "" {
		if m, err := c.newVolume(handle); err == nil {
			c.memory.Store(m)
			return
		}
	}
	if dir := c.cache.options.MemoryDir; dir != "" {
		if m := c.newAssembly(dir); m.tree.exists() {
			c.memory.Store(m)
		}
	}
}

// holdMemory keeps the build's files in memory until a while after done is called.
func (c *Copy) holdMemory() (done func()) {
	c.changeUse(func(u *memoryUse) { u.verifying++ })
	return func() { c.changeUse(func(u *memoryUse) { u.verifying, u.verified = u.verifying-1, time.Now() }) }
}

func (c *Copy) changeUse(change func(*memoryUse)) {
	if d := c.cache; d.options.MemoryBytes != 0 {
		d.lending.Lock()
		defer d.lending.Unlock()
		c.use.needed = time.Now()
		change(&c.use)
	}
}

// volume returns nil unless the build's files in memory are in one.
func (c *Copy) volume() *volume {
	if m := c.memory.Load(); m != nil {
		return m.volume
	}
	return nil
}

// IsInMemory reports whether the build has files in memory, so that a start does not read its disk.
func (c *Copy) IsInMemory() bool { return c.memory.Load() != nil }

// claimMemory is reserveMemory for a build that is needed now.
func (c *Copy) claimMemory() *assembly {
	c.makeRoomInMemory()
	return c.reserveMemory()
}

// makeRoomInMemory reports whether the build is in memory, or would fit. It may take the memory of builds that are not needed now.
func (c *Copy) makeRoomInMemory() (fits bool) {
	c.changeUse(func(*memoryUse) {
		if fits = c.IsInMemory(); !fits && c.mayTakeMemory() {
			c.cache.evict(c.cache.lacksFor(c.manifest.Size()))
			fits = c.cache.lacksFor(c.manifest.Size()) <= 0
		}
	})
	return fits
}

// evict frees the memory of the idle builds that were needed longest ago, if that gains this many bytes. They
// remain whole. The caller holds lending.
func (d *Cache) evict(excess int64) {
	idle := slices.DeleteFunc(d.all(), func(c *Copy) bool { return excess <= 0 || !c.isIdleInMemory() })
	slices.SortFunc(idle, func(a, b *Copy) int { return a.use.needed.Compare(b.use.needed) })
	for n, c := range idle {
		if excess -= c.manifest.Size(); excess > 0 {
			continue
		}
		for _, c := range idle[:n+1] {
			c.evicted.Store(true)
			c.freeMemory()
		}
		return
	}
}

func (c *Copy) isIdleInMemory() bool {
	d, arriving := c.cache, func(c *Copy) bool { return c.begun.Load() && c.missingBytes() > 0 }
	needsIt := func(other *Copy) bool {
		// That includes a build which has yet to rest on c, or is going to the disk.
		decodesOnlyFromMemory := other.bases.currentFor(-1) == c.id() && c.Links() > maxDecodings
		return arriving(other) && (other == c || other.base() == c || decodesOnlyFromMemory)
	}
	return c.IsInMemory() && !c.mayRun() && !slices.ContainsFunc(d.all(), needsIt)
}

// mayRun reports whether a program may be running from the build, or about to. The caller holds lending.
func (c *Copy) mayRun() bool {
	mayBeRunning := c.cache.options.MayBeRunning
	aboutToRun := c.use.verifying > 0 || time.Since(c.use.verified) <= startWithin
	return aboutToRun || mayBeRunning == nil || mayBeRunning(c.id())
}

// reserveMemory gives the build files in memory, if they fit. It returns nil if the build has none.
func (c *Copy) reserveMemory() *assembly {
	c.allocate(c.newMemory())
	return c.memory.Load()
}

// claimMemoryForPieces is claimMemory that does not keep the network waiting. On a virtual machine, allocating can take seconds for each GB.
func (c *Copy) claimMemoryForPieces() {
	c.makeRoomInMemory()
	if m := c.newMemory(); m != nil {
		c.cache.inBackground(func() { c.allocate(m) })
	}
}

// allocate takes the memory for new files, which may be nil, and gives them up if the room has gone.
func (c *Copy) allocate(m *assembly) {
	if m == nil || m.volume == nil || m.volume.allocate(c.cache) == nil {
		return
	}
	c.cache.lending.Lock()
	defer c.cache.lending.Unlock()
	if c.memory.Load() == m {
		c.crowdOut()
	}
}

// newMemory returns nil if the build has files in memory already, or cannot have any.
func (c *Copy) newMemory() (m *assembly) {
	d := c.cache
	d.lending.Lock()
	defer d.lending.Unlock()
	isOver := c.isClosed() || d.closing.Err() != nil
	switch {
	case d.options.MemoryBytes == 0, c.IsInMemory(), isOver, !c.mayTakeMemory() || d.lacksFor(c.manifest.Size()) > 0:
		return nil
	case d.options.Freeze:
		m, _ = c.newVolume("")
	default:
		m = c.newAssembly(d.options.MemoryDir)
	}
	c.memory.Store(m)
	wait.Nudge(d.tookMemory)
	return m
}

// cacheInMemory writes a verified chunk to the files in memory, if there are any. Verify makes up for a failure.
func (c *Copy) cacheInMemory(i int, plain []byte) {
	if m := c.memory.Load(); m != nil && !m.Has(i) && m.write(i, plain, artifact.Sum(plain)) == nil {
		_ = m.settle()
	}
}

// PrepareToRun makes the files of a link ahead of need: in memory if they fit, or on the disk if memory has run short. It leaves out
// a build that has had to make room for another, which would only be replayed and evicted by turns.
func (c *Copy) PrepareToRun() error {
	if c.IsWhole() {
		defer c.protectBases(false)
	}
	switch {
	case c.link.Load() == nil:
		return nil
	case c.crowdedOut.Load() && c.memory.Load() == nil:
		return c.assembleOnDisk()
	case c.evicted.Load():
		return nil
	case c.reserveMemory() != nil:
		return c.fillMemory()
	case c.IsWhole() && (c.cache.options.MemoryBytes == 0 || !c.cache.room().has(c.manifest.Size())):
		return c.assembleOnDisk() // An earlier process had the memory. A rollback should not have to wait for this.
	}
	return nil
}

func (c *Copy) fillMemory() error {
	if m := c.memory.Load(); m != nil {
		return c.fill(m)
	}
	return nil
}

// mendFromMemory stores again the chunks that the disk has lost and the files in memory still have.
func (c *Copy) mendFromMemory() error {
	m := c.memory.Load()
	if m == nil || c.missingBytes() == 0 {
		return nil
	}
	return c.manifest.EachChunk(c.cache.workers, func(i int, buf []byte) error {
		if c.Has(i) {
			return nil
		}
		if plain, err := m.readChunk(i, buf); err == nil {
			return c.store(i, plain, origin{piece: plain})
		}
		return nil
	})
}

// releaseMemory stops using the files in memory, and returns them. A volume goes by itself. The caller holds lending.
func (c *Copy) releaseMemory() *assembly {
	m := c.memory.Swap(nil)
	if m != nil {
		m.writer.close()
	}
	if m != nil && m.volume != nil {
		m.volume.leave()
	}
	return m
}

// freeMemory removes the files in memory. The caller holds lending.
func (c *Copy) freeMemory() {
	if m := c.releaseMemory(); m != nil && m.volume == nil {
		_ = c.cache.disk.remove(m.tree.dir) // What stays is written over, or removed by Keep.
	}
}

// freeIfSpoilt throws away a volume that cannot be mended, and reports whether there was one.
func (c *Copy) freeIfSpoilt() bool {
	c.cache.lending.Lock()
	defer c.cache.lending.Unlock()
	v := c.volume()
	if v == nil || !v.isSpoilt() {
		return false
	}
	c.freeMemory()
	return true
}
