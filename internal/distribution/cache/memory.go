package cache

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	// spareMemory is what assembling a build must leave available to the rest of the machine.
	spareMemory = 256 << 20
	// startWithin is how long a build's files stay in memory after they were verified, for its program to be started.
	startWithin = 10 * time.Second
)

// memoryUse says whether a build's files may be taken out of memory, and in which order. Cache.admitting guards it.
type memoryUse struct {
	verifying int       // the calls of Verify in progress
	verified  time.Time // when the last one ended
	needed    time.Time // when the build was last begun, verified or used as a base
}

// findMemory adopts the files that an earlier process left in memory, from which a program may be running.
func (c *Copy) findMemory() {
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
	if d := c.cache; d.options.MemoryBytes > 0 {
		d.admitting.Lock()
		defer d.admitting.Unlock()
		c.use.needed = time.Now()
		change(&c.use)
	}
}

// claimMemory is reserveMemory for a build that is needed now. It may take the memory of builds that are not.
func (c *Copy) claimMemory() *assembly {
	c.changeUse(func(*memoryUse) {
		if c.memory.Load() == nil && c.link.Load() != nil {
			c.cache.evict(c.manifest.Size())
		}
	})
	return c.reserveMemory()
}

// evict frees the memory of the idle builds that were needed longest ago, if that makes room for this many bytes. They
// remain whole. The caller holds admitting.
func (d *Cache) evict(bytes int64) {
	used, _ := d.memoryInUse()
	excess := used + bytes - d.options.MemoryBytes
	idle := slices.DeleteFunc(d.all(), func(c *Copy) bool { return excess <= 0 || !c.isIdleInMemory() })
	slices.SortFunc(idle, func(a, b *Copy) int { return a.use.needed.Compare(b.use.needed) })
	for n, c := range idle {
		if excess -= c.manifest.Size(); excess > 0 {
			continue
		}
		for _, c := range idle[:n+1] {
			c.evicted.Store(true)
			_ = d.disk.remove(c.releaseMemory().tree.dir) // What stays is written over, or removed by Keep.
		}
		return
	}
}

func (c *Copy) isIdleInMemory() bool {
	d, arriving := c.cache, func(c *Copy) bool { return c.begun.Load() && c.missingBytes() > 0 }
	return c.memory.Load() != nil && c.use.verifying == 0 && time.Since(c.use.verified) > startWithin &&
		d.options.MayBeRunning != nil && !d.options.MayBeRunning(c.id()) &&
		!arriving(c) && !slices.ContainsFunc(d.restingOn(c), arriving)
}

// memoryInUse returns the size of the builds that have files in memory, and how much of that has yet to be written.
func (d *Cache) memoryInUse() (used, unwritten int64) {
	for _, c := range d.all() {
		if m := c.memory.Load(); m != nil {
			used, unwritten = used+m.manifest.Size(), unwritten+m.missingBytes()
		}
	}
	return used, unwritten
}

// reserveMemory gives a link files in memory, if they fit. It returns nil if the build has none.
func (c *Copy) reserveMemory() *assembly {
	d, size := c.cache, c.manifest.Size()
	if d.options.MemoryBytes == 0 || c.link.Load() == nil {
		return c.memory.Load()
	}
	d.admitting.Lock()
	defer d.admitting.Unlock()
	if m := c.memory.Load(); m != nil || c.isClosed() {
		return m
	}
	if used, unwritten := d.memoryInUse(); used+size <= d.options.MemoryBytes && d.machineHasMemory(unwritten+size) {
		c.memory.Store(c.newAssembly(d.options.MemoryDir))
	}
	return c.memory.Load()
}

// machineHasMemory reports whether this many more bytes fit in the memory folder, without starving the machine.
func (d *Cache) machineHasMemory(bytes int64) bool {
	if d.options.MemoryDir == "" {
		return false
	}
	free, err := d.disk.free(d.options.MemoryDir)
	return err == nil && bytes <= min(free, availableMemory()-spareMemory)
}

// availableMemory is the kernel's estimate of what can be had without swapping, or zero.
func availableMemory() int64 {
	info, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(info), "MemAvailable:")
	var kib int64
	_, _ = fmt.Sscan(rest, &kib)
	return kib << 10
}

// cacheInMemory writes a verified chunk to the files in memory, if there are any. Verify makes up for a failure.
func (c *Copy) cacheInMemory(i int, plain []byte) {
	if m := c.memory.Load(); m != nil && m.write(i, plain) == nil {
		_ = m.writer.syncIfDue()
	}
}

// AssembleInMemory makes the files of a link ahead of need, if they fit. It leaves out a build that has had to make room
// for another, which would only be replayed and evicted by turns.
func (c *Copy) AssembleInMemory() error {
	if c.evicted.Load() || c.reserveMemory() == nil {
		return nil
	}
	return c.fillMemory()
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

// releaseMemory stops using the files in memory, and returns them for the caller to remove. The caller holds admitting.
func (c *Copy) releaseMemory() *assembly {
	m := c.memory.Swap(nil)
	if m != nil {
		m.writer.close()
	}
	return m
}
