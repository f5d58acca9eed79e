package cache

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// spareMemory is what assembling a build must leave available to the rest of the machine.
const spareMemory = 256 << 20

var errNoMemory = errors.New("there is not enough memory for the build's files")

// findMemory adopts the files that an earlier process left in memory, from which a program may be running.
func (c *Copy) findMemory() {
	if dir := c.cache.options.MemoryDir; dir != "" {
		if m := c.newAssembly(dir); m.tree.exists() {
			c.memory.Store(m)
		}
	}
}

// reserveMemory gives a link files in memory, if they fit. They stay until Keep leaves the build out, since a program may
// be running from them. It returns nil if the build has none.
func (c *Copy) reserveMemory() *assembly {
	d := c.cache
	if d.options.MemoryBytes == 0 || c.link.Load() == nil {
		return c.memory.Load()
	}
	d.admitting.Lock()
	defer d.admitting.Unlock()
	if m := c.memory.Load(); m != nil || c.isClosed() {
		return m
	}
	used, unwritten := c.manifest.Size(), c.manifest.Size()
	for _, other := range d.all() {
		if m := other.memory.Load(); m != nil {
			used, unwritten = used+m.manifest.Size(), unwritten+m.missingBytes()
		}
	}
	if used <= d.options.MemoryBytes && d.machineHasMemory(unwritten) {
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

// AssembleInMemory makes the files of a link ahead of need, as far as its chunks are held. It fails if they do not fit.
func (c *Copy) AssembleInMemory() error {
	if m := c.reserveMemory(); m != nil {
		return c.fill(m)
	}
	return errNoMemory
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

// releaseMemory stops using the files in memory, and leaves them for the caller to remove. The caller holds admitting.
func (c *Copy) releaseMemory() {
	if m := c.memory.Swap(nil); m != nil {
		m.writer.close()
		c.runnable.CompareAndSwap(m, nil)
	}
}
