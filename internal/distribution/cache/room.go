package cache

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// Builds in memory are a cache that the kernel cannot shrink. This file decides how much they may take, and gives it back.

// AutoMemory, as Options.MemoryBytes, lets a host that can freeze builds do so wherever it clearly has the room.
const AutoMemory = -1

const (
	// With AutoMemory, builds take up to a quarter of the memory, and only while a third stays available. The running, the previous
	// and the next build must all fit.
	autoShare, autoSpareShare, autoBuilds = 4, 3, 3
	// leastAutoBytes is the size below which a build is read in a few milliseconds, and wears no disk.
	leastAutoBytes = 32 << 20
	hugePageBytes  = 2 << 20
	// allocationStep is how much memory is taken before the room is looked at again.
	allocationStep = 32 << 20
	retiredFor     = 10 * time.Minute

	// leastSpare is the least that builds leave available to the rest of the machine.
	leastSpare = 256 << 20
	// The memory is looked at before programs that take it this fast could have used up what is available.
	fastestGrowth            = 20e9 // bytes a second
	minWatchGap, maxWatchGap = 20 * time.Millisecond, time.Second
)

// A room is what builds may take of the memory at one moment, in bytes.
type room struct {
	budget    int64 // for all builds together
	available int64
	spare     int64 // what must stay available when a build takes some
}

func (d *Cache) room() room {
	total, available := int64(1<<60), int64(1<<60)
	if d.options.Memory != nil {
		total, available = d.options.Memory()
	}
	if d.options.MemoryBytes == AutoMemory {
		return room{total / autoShare, available, max(total/autoSpareShare, leastSpare)}
	}
	return room{d.options.MemoryBytes, available, max(total/32, leastSpare)}
}

// LargestInMemory returns the size of the largest build that may be assembled in memory, or zero while the host has none to spare.
func (d *Cache) LargestInMemory() int64 {
	r := d.room()
	if d.options.MemoryBytes == AutoMemory {
		r.budget /= autoBuilds
	}
	if used, _ := d.memoryInUse(); !r.has(-used) {
		return 0
	}
	return r.budget
}

// isWorthFreezing reports whether memory helps a build even if its disk gets it whole.
func (c *Copy) isWorthFreezing() bool {
	var inHugePages int64
	for _, f := range c.manifest.Files {
		inHugePages += f.Size / hugePageBytes * hugePageBytes
	}
	return c.cache.options.Freeze && 2*inHugePages > c.manifest.Size()
}

// mayTakeMemory reports whether the build may be assembled in memory, if there is room.
func (c *Copy) mayTakeMemory() bool {
	if c.cache.options.MemoryBytes != AutoMemory {
		return true
	}
	size := c.manifest.Size()
	return size >= leastAutoBytes && c.isWorthFreezing() && autoBuilds*size <= c.cache.room().budget
}

// lacksFor returns how many bytes must be freed before a build of this size fits in memory. It first frees what no build is using.
func (d *Cache) lacksFor(size int64) int64 {
	d.freeRetired()
	r := d.room()
	used, untaken := d.memoryInUse()
	return max(used+size-r.budget, untaken+size-min(r.available-r.spare, d.freeInMemory()))
}

// freeInMemory is what the file system for new files in memory allows.
func (d *Cache) freeInMemory() (bytes int64) {
	if d.options.Freeze {
		return math.MaxInt64
	}
	if d.options.MemoryDir != "" {
		bytes, _ = d.disk.free(d.options.MemoryDir)
	}
	return bytes
}

// memoryInUse returns the size of the builds that have files in memory, and how much of that the kernel has yet to be asked for.
func (d *Cache) memoryInUse() (used, untaken int64) {
	for _, c := range d.all() {
		if m := c.memory.Load(); m != nil {
			if used += m.manifest.Size(); m.volume == nil {
				untaken += m.missingBytes()
			}
		}
	}
	return used, untaken
}

var errNoMemory = errors.New("the host is short of memory")

// allocate takes the memory of some mappings, which may be nil. It does so in steps, and stops once the rest would not fit. So
// agents that share a machine see each other's claims, and need no lock.
func (d *Cache) allocate(fits func(room, int64) bool, mappings ...*frozenfs.Mapping) error {
	mappings = slices.DeleteFunc(slices.Clone(mappings), func(m *frozenfs.Mapping) bool { return m == nil })
	var rest int64
	for _, m := range mappings {
		rest += int64(len(m.Bytes))
	}
	group, ctx := errgroup.WithContext(d.closing)
	group.SetLimit(d.workers)
	for _, m := range mappings {
		for offset := 0; offset < len(m.Bytes); offset += allocationStep {
			if ctx.Err() != nil || !fits(d.room(), rest) {
				return cmp.Or(group.Wait(), errNoMemory)
			}
			n := min(allocationStep, len(m.Bytes)-offset)
			rest -= int64(n)
			group.Go(func() error { return m.Allocate(offset, n) })
		}
	}
	return group.Wait()
}

func (r room) has(bytes int64) bool { return bytes <= r.available-r.spare }

// isShort reports whether memory must be given back. It leaves a gap to has, so that builds do not come and go by turns.
func (r room) isShort() bool { return !r.hasForAMoment(0) }

func (r room) hasForAMoment(bytes int64) bool { return bytes <= r.available-r.spare/2 }

// retire keeps the volume of a build that is being removed until the next build needs memory. A virtual machine may hand free pages
// back to its host within seconds, and getting them again then costs far more than all the rest of a relink. The volume may be nil.
func (d *Cache) retire(v *volume) {
	if v == nil || !v.enter() {
		return
	}
	if older := d.retired.Swap(v); older != nil {
		older.leave()
	}
	d.retirement.Reset(retiredFor)
}

func (d *Cache) freeRetired() {
	if v := d.retired.Swap(nil); v != nil {
		v.leave()
	}
}

// watchMemory frees every build that no program needs, whenever memory is short. They remain whole on the disk.
func (d *Cache) watchMemory() {
	for gap := minWatchGap; wait.Sleep(d.closing, gap); {
		holdsSome := d.retired.Load() != nil || slices.ContainsFunc(d.all(), (*Copy).IsInMemory)
		if !holdsSome && !wait.For(d.closing, d.tookMemory) {
			return
		}
		r := d.room()
		if !r.has(0) {
			d.freeRetired()
		}
		if r.isShort() {
			d.giveMemoryBack()
		}
		gap = min(max(time.Duration(float64(r.available)/fastestGrowth*float64(time.Second)), minWatchGap), maxWatchGap)
	}
}

func (d *Cache) giveMemoryBack() {
	d.lending.Lock()
	defer d.lending.Unlock()
	for _, c := range d.all() {
		if c.IsInMemory() && !c.mayRun() {
			c.crowdOut()
		}
	}
}

// crowdOut takes the build out of memory for lack of room. The caller holds lending.
func (c *Copy) crowdOut() {
	c.crowdedOut.Store(true)
	c.freeMemory()
	wait.Nudge(c.cache.gaveBack)
}

// GaveMemoryBack has a value when builds have left memory because it was short. PrepareToRun then has work to do.
func (d *Cache) GaveMemoryBack() <-chan struct{} { return d.gaveBack }
