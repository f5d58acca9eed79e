package cache

import (
	"cmp"
	"os"
	"path/filepath"
)

// On a host that keeps builds as links, the stable build and the fallback rest on one chain. Damage to any build in it would take
// both, which matters after a reboot with no network. So all that is durable of a base has parity (see parity.go). For 3% more
// writing, that mends any four blocks, any one chunk, or a run of up to 3% of the build. For greater losses see rescue.go.
// Builds that are assembled on the disk can have files or blocks in common too (see share.go), and then one of each two has parity.

// mirrorSuffix ends the name of a folder in which an earlier version kept a second copy of a base. It is removed.
const mirrorSuffix = ".mirror"

func sizeOf(path string) int64 {
	if info, err := os.Lstat(path); err == nil {
		return info.Size()
	}
	return 0
}

func (d disk) filePart(path string) part {
	return part{
		disk: d, parity: path + paritySuffix, size: sizeOf(path),
		read:  func(p []byte, offset int64) error { return d.read(path, p, offset) },
		write: func(p []byte, offset int64) error { return d.write(path, p, offset) },
	}
}

func (t *tree) part() part {
	write := func(p []byte, offset int64) (err error) {
		for extent, some := range t.manifest.Extents(p, offset) {
			err = cmp.Or(err, t.disk.write(t.path(extent.File), some, extent.Offset))
		}
		return err
	}
	return part{disk: t.disk, parity: t.root() + paritySuffix, size: t.manifest.Size(), read: t.read, write: write}
}

// mendFile mends a file that may also be short or gone. One that has grown since its parity was written is left alone.
func (d disk) mendFile(path string) {
	if size := readParityHead(path + paritySuffix).Size; size > sizeOf(path) {
		_ = d.create(path, size, 0o644) // If it fails, mend finds the wrong length.
	}
	d.filePart(path).mend(func(_, _ int64) bool { return false })
}

// mendLink mends the link that an earlier process left, unless that had ended. Files on the disk alone do not show that, since they may be half made.
func (c *Copy) mendLink() {
	t, base := c.files.tree, [baseIDBytes]byte{}
	path := filepath.Join(t.dir, linkName)
	if sizeOf(path+paritySuffix) == 0 {
		return
	}
	if t.exists() && (t.disk.read(path, base[:], 0) != nil || base == [baseIDBytes]byte{}) {
		return // See unlink.
	}
	t.disk.mendFile(path)
}

// mend makes again the chunks that the files have lost, and reports whether it may have made any.
func (a *assembly) mend() bool {
	return a.tree.part().mend(func(offset, n int64) bool {
		for i, end := a.manifest.ChunksIn(offset, n); i < end; i++ {
			if !a.Has(i) {
				return false
			}
		}
		return true
	})
}

// protectBases gives parity to every build that c rests on. A failure is made up for by the next background check, which sets scrub.
func (c *Copy) protectBases(scrub bool) {
	if c.cache.options.Seed {
		return
	}
	c.mendNewBase()
	for below := c.base(); below != nil; below = below.base() {
		below.protect(scrub)
	}
}

// protectSharers gives parity to the builds that may have some of c's blocks on the disk, unless c has that itself.
func (c *Copy) protectSharers() {
	d := c.cache
	isBare := func(c *Copy) bool {
		return c.link.Load() == nil && c.IsWhole() && !c.files.tree.part().hasParity(false)
	}
	if runsNothing := d.options.Seed || d.options.KeepMode; runsNothing || !isBare(c) {
		return
	}
	for _, other := range d.all() {
		isSibling := other != c && ServiceOf(other.signature) == ServiceOf(c.signature)
		if isSibling && isBare(other) && c.mayShareBlocksWith(other) {
			other.protecting.Lock()
			other.protectFiles(false)
			other.protecting.Unlock()
		}
	}
}

// mendNewBase reads back the link of c's base, if that is about to get parity, which would preserve any damage. Nothing else has
// read it, if c was decoded from memory. What the memory cannot mend is fetched again.
func (c *Copy) mendNewBase() {
	base := c.base()
	if base == nil || !base.IsWhole() {
		return
	}
	if l := base.link.Load(); l == nil || c.cache.disk.filePart(l.path).hasParity(false) {
		return
	}
	if _ = base.scrubOwn(c.cache.closing, (*assembly).dropChanged); base.missingBytes() > 0 {
		_, _ = base.mendFromMemory(), c.mendFromMemory()
	}
}

func (c *Copy) protect(scrub bool) {
	d, t := c.cache, c.files.tree
	c.placing.RLock() // so that the link does not end meanwhile
	defer c.placing.RUnlock()
	c.protecting.Lock()
	defer c.protecting.Unlock()
	if !c.IsWhole() {
		return
	}
	c.protectPart(d.disk.filePart(filepath.Join(t.dir, recordName)), scrub)
	if c.link.Load() != nil {
		c.protectPart(d.disk.filePart(filepath.Join(t.dir, linkName)), scrub)
		return
	}
	_ = c.discardLinkParity() // It is only in the way.
	c.protectFiles(scrub)
}

// protectFiles gives parity to the files on the disk. The caller holds protecting.
func (c *Copy) protectFiles(scrub bool) {
	d, files := c.cache, c.files.tree.part()
	files.read = func(p []byte, offset int64) error { return cmp.Or(d.closing.Err(), c.readChecked(p, offset)) }
	if v := c.volume(); v != nil && !files.hasParity(false) && v.check(d.closing, false) == nil && v.enter() {
		defer v.leave()
		files.view = func(offset int64, n int) []byte {
			if d.closing.Err() != nil {
				return nil
			}
			return v.view(offset, n)
		}
	}
	c.protectPart(files, scrub)
}

func (c *Copy) protectPart(p part, scrub bool) {
	shape := shapeFor(p.size, int64(c.manifest.ChunkBytes()))
	if !p.hasParity(scrub) && c.cache.checkSpace(shape.fileBytes(), c) == nil && p.writeParity(shape) == nil {
		_ = p.disk.sync(c.files.tree.dir)
	}
}

func (c *Copy) discardLinkParity() error {
	if path := filepath.Join(c.files.tree.dir, linkName+paritySuffix); sizeOf(path) > 0 {
		return c.cache.disk.remove(path)
	}
	return nil
}
