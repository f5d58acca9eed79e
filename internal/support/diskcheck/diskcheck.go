// Package diskcheck finds out whether a disk hangs. Such a disk gives no error, and no timeout ends a call that is stuck on it, so a
// process that seems well can do none of its work.
package diskcheck

import (
	"os"
	"sync"
	"time"
)

// every is the least gap between two writes.
const every = 2 * time.Second

// A Check times small writes to one disk. Its zero value is ready for use.
type Check struct {
	// Write, if set, takes the place of the write to the folder. It is for tests.
	Write func()

	mu      sync.Mutex
	began   time.Time
	running bool
}

// Hangs reports whether a write to the folder has been under way for longer than patience. It never waits for the disk. It begins
// the next write when one is due, so it must be called regularly. Errors are left to those who use the disk.
func (c *Check) Hangs(dir string, patience time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.running && time.Since(c.began) >= every {
		c.began, c.running = time.Now(), true
		go c.write(dir)
	}
	return c.running && time.Since(c.began) > patience
}

func (c *Check) write(dir string) {
	if c.Write != nil {
		c.Write()
	} else if folder, err := os.Open(dir); err == nil {
		_ = os.Chtimes(dir, time.Time{}, time.Now())
		_ = folder.Sync()
		folder.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running = false
}
