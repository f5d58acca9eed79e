// Package diskcheck finds out whether a disk hangs. Such a disk gives no error, and no timeout ends a call that is stuck on it, so a
// process that seems well can do none of its work.
package diskcheck

import (
	"os"
	"sync"
	"time"
)

// every is the least gap between two writes.
const every = 5 * time.Second

// A Check times small writes to one folder.
type Check struct {
	Dir string
	// Patience is how long a write may take before the disk counts as hung.
	Patience time.Duration
	// Write, if set, takes the place of the write to the folder. It is for tests.
	Write func()

	mu      sync.Mutex
	began   time.Time
	running bool
}

// Hangs reports whether a write is overdue. It never waits for the disk. It begins
// the next write when one is due, so it must be called regularly. Errors are left to those who use the disk.
func (c *Check) Hangs() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.running && time.Since(c.began) >= every {
		c.began, c.running = time.Now(), true
		go c.write()
	}
	return c.running && time.Since(c.began) > c.Patience
}

func (c *Check) write() {
	if c.Write != nil {
		c.Write()
	} else if folder, err := os.Open(c.Dir); err == nil {
		_ = os.Chtimes(c.Dir, time.Time{}, time.Now())
		_ = folder.Sync()
		folder.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running = false
}
