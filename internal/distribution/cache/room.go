package cache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// The kernel cannot take back files in memory, or pinned pages. This file decides how much they may have, and gives it back.

// AutoMemory, as Options.MemoryBytes, lets a host use memory for builds wherever it clearly has the room.
const AutoMemory = -1

const (
	// With AutoMemory, builds take up to a quarter of the memory, and only while a third stays available. A build is assembled in
	// memory only if the running, the previous and the next one would all fit.
	autoShare, autoSpareShare, autoBuilds = 4, 3, 3
	// LeastLargeBytes is the size below which a build is read in a few hundredths of a second, and wears no disk.
	LeastLargeBytes = 64 << 20
	// A file is worth a pin from 1/largeFileShare of that size.
	largeFileShare = 16
	// leastSpare is the least that builds leave available to the rest of the machine.
	leastSpare = 256 << 20
	// The memory is looked at before programs that take it this fast could have used up what is available.
	fastestGrowth            = 20e9 // bytes a second
	minWatchGap, maxWatchGap = 20 * time.Millisecond, time.Second
)

func (d *Cache) leastBytes() int64 { return cmp.Or(d.options.leastBytes, LeastLargeBytes) }

func (d *Cache) isAuto() bool { return d.options.MemoryBytes == AutoMemory }

// A room is what builds may take of the memory at one moment, in bytes.
type room struct {
	budget    int64 // for all builds together
	available int64
	spare     int64 // what must stay available when a build takes some
}

func (d *Cache) room() room {
	total, available := int64(math.MaxInt64/2), int64(math.MaxInt64/2)
	if d.options.Memory != nil {
		total, available = d.options.Memory()
	}
	if d.isAuto() {
		return room{total / autoShare, available, max(total/autoSpareShare, leastSpare)}
	}
	return room{d.options.MemoryBytes, available, leastSpare}
}

func (r room) has(bytes int64) bool { return bytes <= r.available-r.spare }

// isShort reports whether memory must be given back. It leaves a gap to has, so that builds do not come and go by turns.
func (r room) isShort() bool { return r.available < r.spare/2 }

// A usage is the memory that builds have, in bytes.
type usage struct {
	files     int64 // in memory
	unwritten int64 // the part of those for which the kernel has yet to be asked
	pinned    int64 // of files on the disk
	spares    int64
}

func (d *Cache) usage() usage {
	u := usage{spares: d.spares.bytes()}
	for _, c := range d.all() {
		if m := c.memory.Load(); m != nil {
			u.files, u.unwritten = u.files+c.manifest.Size(), u.unwritten+m.missingBytes()
		}
		if c.files.tree.isPinned() {
			u.pinned += c.largeBytes
		}
	}
	return u
}

// MemoryBudget returns how many bytes of memory builds may have, and whether the host has any to spare now.
func (d *Cache) MemoryBudget() (budget int64, hasRoom bool) {
	r := d.room()
	return r.budget, r.has(0)
}

// mayTakeMemory reports whether the build may be assembled in memory, if there is room. By default a tree of small files is not,
// since hard links serve it better, and neither is the agent, which is copied before it runs.
func (c *Copy) mayTakeMemory() bool {
	d, size := c.cache, c.manifest.Size()
	if !d.isAuto() {
		return d.options.MemoryBytes > 0
	}
	return 2*c.largeBytes > size && c.service != fleet.AgentService && autoBuilds*size <= d.room().budget
}

// lacksFor returns how many bytes of files must leave memory before the build fits there. Pins and spares give way by themselves.
func (d *Cache) lacksFor(c *Copy) int64 {
	r, u, size := d.room(), d.usage(), c.manifest.Size()
	free, _ := d.disk.free(d.memoryDir())
	return max(u.files+size-r.budget, u.unwritten+size-u.spares-min(r.available-r.spare, free))
}

// hasRoomToPin reports whether the build's files on the disk may be pinned. One that is arriving displaces older pins, and its own files in memory.
func (c *Copy) hasRoomToPin(arriving bool) bool {
	r, u := c.cache.room(), c.cache.usage()
	if m := c.memory.Load(); arriving && m != nil {
		u.files, u.unwritten = u.files-c.manifest.Size(), u.unwritten-m.missingBytes()
	}
	if arriving {
		u.pinned = 0
	}
	return u.files+u.pinned+c.largeBytes <= r.budget && r.has(u.unwritten+c.largeBytes-u.spares)
}

// machineHasMemory reports whether this many more bytes fit in the memory folder for a moment, without starving the machine.
func (d *Cache) machineHasMemory(bytes int64) bool {
	r := d.room()
	r.available -= bytes
	free, err := d.disk.free(d.memoryDir())
	return d.memoryDir() != "" && err == nil && bytes <= free && r.available >= leastSpare && !r.isShort()
}

func (d *Cache) watchMemorySoon() { wait.Nudge(d.tookMemory) }

// watchMemory gives memory back whenever that is due.
func (d *Cache) watchMemory() {
	for wait.For(d.closing, d.tookMemory) {
		for d.closing.Err() == nil && d.usage() != (usage{}) {
			r := d.giveMemoryBack()
			gap := time.Duration(min(float64(r.available)/fastestGrowth, maxWatchGap.Seconds()) * float64(time.Second))
			wait.SleepUnless(d.closing, max(gap, minWatchGap), d.tookMemory)
		}
	}
}

// giveMemoryBack keeps builds within their budget: spares go first, and then the pins that were needed longest ago. If memory is
// short, it frees all but the files in memory that a program may be running from, or that the disk has no room for. Every build remains
// whole on the disk.
func (d *Cache) giveMemoryBack() room {
	d.lending.Lock()
	defer d.lending.Unlock()
	r, u := d.room(), d.usage()
	if u.files+u.pinned+u.spares > r.budget || !r.has(u.unwritten) {
		d.discardSpares(everyService)
	}
	excess, copies := u.files+u.pinned-r.budget, d.all()
	var toWrite int64 // what the evicted builds will take of the disk
	slices.SortFunc(copies, func(a, b *Copy) int { return a.use.needed.Compare(b.use.needed) })
	for _, c := range copies {
		if c.files.tree.isPinned() && (excess > 0 || r.isShort()) {
			c.files.tree.unpin()
			excess -= c.largeBytes
		}
		if r.isShort() && c.memory.Load() != nil && !c.mayRun() {
			if c.isWholeInMemory() && c.link.Load() != nil {
				if d.checkSpace(toWrite+c.manifest.Size(), c) != nil {
					continue // It may be the host's way back from the build that has used up both.
				}
				toWrite += c.manifest.Size()
			}
			c.evict()
		}
	}
	return r
}
