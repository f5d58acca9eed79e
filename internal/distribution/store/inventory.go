package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// inventory is the builds that are whole, verified and synced in the bucket.
type inventory struct {
	mu      sync.Mutex
	builds  map[string]bool
	changed wait.Signal
}

func (v *inventory) add(build string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.builds == nil {
		v.builds = map[string]bool{}
	}
	v.builds[build] = true
	v.changed.Fire()
}

func (v *inventory) remove(build string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.builds[build] {
		delete(v.builds, build)
		v.changed.Fire()
	}
}

// has reports whether a build is in the inventory. Like list, it also returns a channel that the next change closes.
func (v *inventory) has(build string) (bool, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.builds[build], v.changed.Next()
}

func (v *inventory) list() ([]string, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.builds)), v.changed.Next()
}
