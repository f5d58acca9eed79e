package cache

import (
	"cmp"
	"crypto/rand"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/pin"
)

// A spare is the largest file of a build that has left memory. Its pages await the next build of the same service. New pages must be
// found and cleared, and a virtual machine may have to fetch them from its host, which can cost more than all the rest of a relink.
// See journal/pinned-builds.md.
type spare struct {
	path  string
	bytes int64
}

// spares has at most one for each service. They change only while Cache.lending is held.
type spares struct{ byService sync.Map }

func (s *spares) all(yield func(service string, found spare) bool) {
	s.byService.Range(func(service, found any) bool { return yield(service.(string), found.(spare)) })
}

func (s *spares) bytes() (total int64) {
	for _, found := range s.all {
		total += found.bytes
	}
	return total
}

func (s *spares) includes(path string) bool {
	for _, found := range s.all {
		if found.path == path {
			return true
		}
	}
	return false
}

// discardSpares removes the spares of the chosen services. The caller holds lending.
func (d *Cache) discardSpares(chosen func(service string) bool) {
	for service, found := range d.spares.all {
		if chosen(service) {
			d.spares.byService.Delete(service)
			_ = d.disk.remove(found.path) // What stays is removed by Keep.
		}
	}
}

func everyService(string) bool { return true }

// hasNoWantedBuild reports whether a service has left the host.
func (d *Cache) hasNoWantedBuild(service string) bool {
	return !slices.ContainsFunc(d.all(), func(c *Copy) bool { return c.service == service && c.unwanted.Load() == nil })
}

func (c *Copy) largestFile() int {
	return slices.MaxFunc(c.large, func(a, b int) int { return cmp.Compare(c.manifest.Files[a].Size, c.manifest.Files[b].Size) })
}

// retire keeps the pages of files that have left memory, which may be nil, as the service's spare. The caller holds lending.
func (c *Copy) retire(m *assembly) {
	d := c.cache
	if _, hasOne := d.spares.byService.Load(c.service); hasOne || m == nil || len(c.large) == 0 {
		return
	}
	var stat unix.Stat_t
	path := filepath.Join(d.memoryDir(), spareName+"-"+rand.Text())
	if d.disk.rename(m.tree.path(c.largestFile()), path) == nil && unix.Lstat(path, &stat) == nil {
		d.spares.byService.Store(c.service, spare{path, stat.Blocks * 512})
		d.watchMemorySoon()
	}
}

// useSpare gives new files in memory the service's spare, unless some process still has that. The caller holds lending.
func (c *Copy) useSpare(m *assembly) {
	found, ok := c.cache.spares.byService.LoadAndDelete(c.service)
	if !ok {
		return
	}
	disk, path := c.cache.disk, found.(spare).path
	if _, err := m.tree.layOutFolders(); err != nil || !pin.IsUnused(path) || disk.rename(path, m.tree.path(c.largestFile())) != nil {
		_ = disk.remove(path)
	}
}
