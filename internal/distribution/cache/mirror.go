package cache

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/support/checksum"
)

// On a host that keeps builds as links, the stable build and the fallback rest on one chain. Damage to any build in it would take
// both, which matters after a reboot with no network. So each base has a mirror: a second copy of all that is durable of it, in
// the folder DIR/<build>.mirror. A mirror is only a hint: what it gives is hashed like anything else.
//
// The folder has a file for each part of the build. That has the part's length, the CRC of each block, a checksum, and the blocks.
const (
	mirrorBlockBytes = 64 << 10
	mirrorSuffix     = ".mirror"
)

// A part is the record, the link or the stream of a build's files.
type part struct {
	disk        disk
	mirror      string
	size        int64
	read, write func(p []byte, offset int64) error
}

func mirrorOf(path string) string {
	return filepath.Join(filepath.Dir(path)+mirrorSuffix, filepath.Base(path)+mirrorSuffix)
}

func sizeOf(path string) int64 {
	if info, err := os.Lstat(path); err == nil {
		return info.Size()
	}
	return 0
}

func (d disk) filePart(path string) part {
	return part{
		disk: d, mirror: mirrorOf(path), size: sizeOf(path),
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
	return part{t.disk, mirrorOf(t.root()), t.manifest.Size(), t.read, write}
}

// A mirrorHead is the start of a mirror's file, without the checksum.
type mirrorHead []byte

func mirrorHeadBytes(size int64) int64 {
	return 8 + crc32.Size*((size+mirrorBlockBytes-1)/mirrorBlockBytes) + crc32.Size
}

// readMirrorHead returns nil unless the file has a sound one.
func readMirrorHead(path string) mirrorHead {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	var size int64
	if binary.Read(f, binary.BigEndian, &size) != nil || size <= 0 || size > sizeOf(path) {
		return nil
	}
	data, _ := io.ReadAll(io.NewSectionReader(f, 0, mirrorHeadBytes(size)))
	if head, ok := checksum.Strip(data); ok && int64(len(data)) == mirrorHeadBytes(size) {
		return head
	}
	return nil
}

// size is the length of the part, or zero if there is no head.
func (h mirrorHead) size() int64 {
	if h == nil {
		return 0
	}
	return int64(binary.BigEndian.Uint64(h))
}

func (h mirrorHead) matches(block []byte, offset int64) bool {
	return crc32.ChecksumIEEE(block) == binary.BigEndian.Uint32(h[8+crc32.Size*(offset/mirrorBlockBytes):])
}

// eachBlock calls do with a buffer for each block of a part, until that fails.
func eachBlock(size int64, do func(block []byte, offset int64) error) (err error) {
	buf := make([]byte, mirrorBlockBytes)
	for offset := int64(0); offset < size && err == nil; offset += mirrorBlockBytes {
		err = do(buf[:min(mirrorBlockBytes, size-offset)], offset)
	}
	return err
}

// readMirror fills block from the mirror, and fails if that is damaged.
func (p part) readMirror(head mirrorHead, block []byte, offset int64) error {
	err := p.disk.read(p.mirror, block, mirrorHeadBytes(head.size())+offset)
	if err == nil && !head.matches(block, offset) {
		return ErrMissing
	}
	return err
}

// isMirrored reports whether the part has a mirror. If scrub is set, that is read in full, and from the disk.
func (p part) isMirrored(scrub bool) bool {
	if scrub {
		p.disk.evict(p.mirror)
		defer p.disk.evict(p.mirror)
	}
	head := readMirrorHead(p.mirror)
	check := func(block []byte, offset int64) error { return p.readMirror(head, block, offset) }
	return head.size() == p.size && (!scrub || eachBlock(p.size, check) == nil)
}

// writeMirror writes the head last, so that a mirror which has one is complete.
func (p part) writeMirror() error {
	dir, start := filepath.Dir(p.mirror), mirrorHeadBytes(p.size)
	if err := cmp.Or(p.disk.mkdir(dir), p.disk.remove(p.mirror), p.disk.create(p.mirror, start+p.size, 0o600)); err != nil {
		return err
	}
	head := binary.BigEndian.AppendUint64(nil, uint64(p.size))
	err := eachBlock(p.size, func(block []byte, offset int64) error {
		if err := p.read(block, offset); err != nil {
			return err
		}
		head = binary.BigEndian.AppendUint32(head, crc32.ChecksumIEEE(block))
		return p.disk.write(p.mirror, block, start+offset)
	})
	if err = cmp.Or(err, p.disk.sync(p.mirror)); err == nil {
		err = cmp.Or(p.disk.write(p.mirror, checksum.Append(head), 0), p.disk.sync(p.mirror), p.disk.sync(dir), p.disk.sync(filepath.Dir(dir)))
	}
	if err != nil {
		return errors.Join(err, p.disk.remove(p.mirror))
	}
	p.disk.evict(p.mirror)
	return nil
}

// mend takes every block that is wrong, or cannot be read, from the mirror. It reports whether it took any.
func (p part) mend() (mended bool) {
	head := readMirrorHead(p.mirror)
	if head.size() != p.size {
		return false
	}
	_ = eachBlock(p.size, func(block []byte, offset int64) error {
		if p.read(block, offset) != nil || !head.matches(block, offset) {
			mended = p.readMirror(head, block, offset) == nil && p.write(block, offset) == nil || mended
		}
		return nil
	})
	return mended
}

// mendFile is mend for a file that may be short or gone. One that is longer than its mirror has been added to since, and is left alone.
func (d disk) mendFile(path string) {
	if size := readMirrorHead(mirrorOf(path)).size(); size > sizeOf(path) {
		_ = cmp.Or(d.mkdir(filepath.Dir(path)), d.create(path, size, 0o644)) // If it fails, mend finds the wrong length.
	}
	d.filePart(path).mend()
}

// mendForm gives a build that an earlier process left the durable form that its mirror has. Its files are mended later, by scan.
func (c *Copy) mendForm() {
	switch t := c.files.tree; {
	case t.exists(): // A link may have been ended, which is no damage.
	case readMirrorHead(mirrorOf(t.root())) != nil:
		_ = t.disk.mkdir(t.root())
	default:
		t.disk.mendFile(filepath.Join(t.dir, linkName))
	}
}

// protect gives a base its mirror, on a host that keeps links. A failure is made up for by the next background check, which sets scrub.
func (c *Copy) protect(scrub bool) {
	d, t := c.cache, c.files.tree
	c.placing.RLock() // so that the link does not end meanwhile
	defer c.placing.RUnlock()
	c.protecting.Lock()
	defer c.protecting.Unlock()
	if d.options.MemoryBytes == 0 || !c.IsWhole() {
		return
	}
	content := d.disk.filePart(filepath.Join(t.dir, linkName))
	if c.link.Load() == nil {
		if sizeOf(content.mirror) > 0 {
			_ = d.disk.remove(content.mirror)
		}
		content = t.part()
		content.read = func(p []byte, offset int64) error { return cmp.Or(d.closing.Err(), c.readChecked(p, offset)) }
	}
	for _, p := range []part{d.disk.filePart(filepath.Join(t.dir, recordName)), content} {
		// There must be room for the next build too, or that would have the mirror discarded at once.
		if !p.isMirrored(scrub) && d.checkSpace(p.size+c.manifest.Size(), c) == nil {
			_ = p.writeMirror()
		}
	}
}

// mirrorBytes returns the size of the build's mirror.
func (c *Copy) mirrorBytes() (bytes int64) {
	for _, name := range []string{recordName, linkName, treeName} {
		bytes += sizeOf(mirrorOf(filepath.Join(c.files.tree.dir, name)))
	}
	return bytes
}

func (c *Copy) discardMirror() error {
	if c.mirrorBytes() == 0 {
		return nil
	}
	return c.cache.disk.remove(c.files.tree.dir + mirrorSuffix)
}

// discardMirrorsFor removes every mirror if that makes room for need bytes of a build. To fetch one matters more than to have another twice.
func (d *Cache) discardMirrorsFor(need int64, own *Copy) {
	var mirrored int64
	for _, c := range d.all() {
		mirrored += c.mirrorBytes()
	}
	if mirrored > 0 && d.checkSpace(need, own) != nil && d.checkSpace(need-mirrored, own) == nil {
		for _, c := range d.all() {
			_ = c.discardMirror() // If it fails, the space is still lacking, and that is the error to report.
		}
	}
}
