package builder

import (
	"os"
	"sync"
	"time"
)

const (
	// diskCheckEvery is the least gap between two checks.
	diskCheckEvery = 5 * time.Second
	// diskPatience is how long a check may take before the disk counts as hung.
	diskPatience = time.Minute
)

// A diskCheck finds out whether the builder's disk hangs. No timeout ends a job that is stuck on it, so such a builder must let its claims
// run out, and take no others.
type diskCheck struct {
	mu      sync.Mutex
	began   time.Time
	running bool
}

// start writes to a folder in the background, unless that is under way or has just been done. Jobs report errors themselves.
func (c *diskCheck) start(dir string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running || time.Since(c.began) < diskCheckEvery {
		return
	}
	c.began, c.running = time.Now(), true
	go func() {
		_ = os.Chtimes(dir, time.Time{}, time.Now())
		if folder, err := os.Open(dir); err == nil {
			_ = folder.Sync()
			folder.Close()
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.running = false
	}()
}

func (c *diskCheck) hangs() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running && time.Since(c.began) > diskPatience
}
