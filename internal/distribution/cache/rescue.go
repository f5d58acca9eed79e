package cache

import (
	"hash/maphash"
	"os"
	"path/filepath"
	"slices"
)

// Parity cannot mend a base that is deleted, cut short or overwritten, and every build of its chain goes with it. But a running host
// has its good builds in memory. This file notices such a loss without reading the files, and writes those builds again.

// A glance is what the sizes and times of a durable form's files were at one moment.
type glance struct {
	form   *writer
	digest uint64
}

// ChainFiles returns how many files WasDisturbed looks at.
func (c *Copy) ChainFiles() (files int64) {
	for ; c != nil; c = c.base() {
		if files += 2; c.link.Load() == nil {
			files += int64(len(c.manifest.Files))
		}
	}
	return files
}

// WasDisturbed reports whether a file of the build's chain has been removed or written since the last call. Scrub then finds what is lost.
func (c *Copy) WasDisturbed() (disturbed bool) {
	for ; c != nil; c = c.base() {
		if !c.IsWhole() {
			c.lastGlance.Store(nil) // It is being written.
			continue
		}
		now, isShort := c.glance()
		if last := c.lastGlance.Swap(&now); last != nil && last.form == now.form {
			disturbed = disturbed || *last != now
		} else {
			disturbed = disturbed || isShort
		}
	}
	return disturbed
}

// glance also reports whether a file is missing or too short.
func (c *Copy) glance() (g glance, isShort bool) {
	var digest maphash.Hash
	digest.SetSeed(glanceSeed)
	look := func(path string, size int64) {
		var seen [2]int64
		if info, err := os.Lstat(path); err == nil {
			seen = [2]int64{info.Size(), info.ModTime().UnixNano()}
		}
		maphash.WriteComparable(&digest, seen)
		isShort = isShort || seen[0] < size
	}
	t := c.files.tree
	look(filepath.Join(t.dir, recordName), int64(len(c.manifest.Bytes())))
	if l := c.link.Load(); l != nil {
		look(l.path, l.size())
		return glance{&l.writer, digest.Sum64()}, isShort
	}
	for i, f := range c.manifest.Files {
		if f.Size > 0 {
			look(t.path(i), f.Size)
		}
	}
	return glance{&c.files.writer, digest.Sum64()}, isShort
}

var glanceSeed = maphash.MakeSeed()

// isOnlyInMemory reports whether the disk has lost some of a build that is whole in memory.
func (c *Copy) isOnlyInMemory() bool {
	m := c.memory.Load()
	return m != nil && m.missingBytes() == 0 && c.putting.Load() == 0 && c.missingBytes() > 0
}

// Rescue writes to the disk again what it has lost of the builds in memory. The lowest of a chain goes first, since the
// others then need only the pieces that they have.
func (d *Cache) Rescue() (rescued []string) {
	builds := slices.DeleteFunc(d.all(), func(c *Copy) bool { return !c.isOnlyInMemory() })
	slices.SortFunc(builds, func(a, b *Copy) int { return a.Links() - b.Links() })
	for _, c := range builds {
		if c.scan(); !c.isOnlyInMemory() {
			continue
		}
		if l := c.link.Load(); l != nil && l.base != nil && l.base.IsWhole() && l.base.assembled() != nil {
			c.salvageChunks()
		}
		if 2*c.missingBytes() > c.manifest.Size() {
			_ = c.assembleOnDisk() // If it fails, the link takes the chunks.
		}
		if c.mendFromMemory() == nil && c.IsWhole() {
			rescued = append(rescued, c.id())
		}
	}
	return rescued
}
