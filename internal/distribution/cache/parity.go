package cache

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/support/checksum"
)

// On a host that keeps builds as links, the stable build and the fallback rest on one chain. A single bad sector would take
// both, which matters after a reboot with no network. So each part of a base gets a parity file, from which any one block of that part
// can be made again. It is only a hint: what it gives is hashed like anything else.
//
// A parity file has the part's length, the CRC of each block, the exclusive or of all blocks, and a checksum.
const (
	parityBlockBytes = 64 << 10
	paritySuffix     = ".parity"
)

// A part is the record, the link or the stream of a build's files.
type part struct {
	disk        disk
	parityPath  string
	size        int64
	read, write func(p []byte, offset int64) error
}

func (d disk) filePart(path string) part {
	p := part{
		disk: d, parityPath: path + paritySuffix,
		read:  func(p []byte, offset int64) error { return d.read(path, p, offset) },
		write: func(p []byte, offset int64) error { return d.write(path, p, offset) },
	}
	if info, err := os.Lstat(path); err == nil {
		p.size = info.Size()
	}
	return p
}

func (t *tree) part() part {
	write := func(p []byte, offset int64) (err error) {
		for extent, some := range t.manifest.Extents(p, offset) {
			err = cmp.Or(err, t.disk.write(t.path(extent.File), some, extent.Offset))
		}
		return err
	}
	return part{t.disk, t.root() + paritySuffix, t.manifest.Size(), t.read, write}
}

func (p part) blocks() int { return int((p.size + parityBlockBytes - 1) / parityBlockBytes) }

// block cuts buf to the length of block i, and returns that block's offset too.
func (p part) block(i int, buf []byte) ([]byte, int64) {
	offset := int64(i) * parityBlockBytes
	return buf[:min(parityBlockBytes, p.size-offset)], offset
}

// loadParity returns the CRCs and the parity, or nil unless there is a sound parity file for a part of this length.
func (p part) loadParity() (crcs, parity []byte) {
	f, err := os.Open(p.parityPath)
	if err != nil {
		return nil, nil
	}
	defer f.Close()
	length := 8 + crc32.Size*p.blocks() + int(min(parityBlockBytes, p.size))
	data, _ := io.ReadAll(io.LimitReader(f, int64(length+crc32.Size)))
	data, ok := checksum.Strip(data)
	if !ok || len(data) != length || int64(binary.BigEndian.Uint64(data)) != p.size {
		return nil, nil
	}
	return data[8:][:crc32.Size*p.blocks()], data[8+crc32.Size*p.blocks():]
}

// protect writes the parity file, unless it is there.
func (p part) protect() error {
	if crcs, _ := p.loadParity(); crcs != nil || p.size == 0 {
		return nil
	}
	data := binary.BigEndian.AppendUint64(nil, uint64(p.size))
	buf, parity := make([]byte, parityBlockBytes), make([]byte, min(parityBlockBytes, p.size))
	for i := range p.blocks() {
		block, offset := p.block(i, buf)
		if err := p.read(block, offset); err != nil {
			return err
		}
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(block))
		subtle.XORBytes(parity, parity, block)
	}
	data = checksum.Append(append(data, parity...))
	if err := p.disk.create(p.parityPath, int64(len(data)), 0o600); err != nil {
		return err
	}
	return cmp.Or(p.disk.write(p.parityPath, data, 0), p.disk.sync(p.parityPath), p.disk.sync(filepath.Dir(p.parityPath)))
}

// mend makes a block again if it is the only one that is wrong or cannot be read, and reports whether it did.
func (p part) mend() bool {
	crcs, parity := p.loadParity()
	if crcs == nil {
		return false
	}
	matches := func(i int, block []byte) bool {
		return crc32.ChecksumIEEE(block) == binary.BigEndian.Uint32(crcs[crc32.Size*i:])
	}
	bad, buf := -1, make([]byte, parityBlockBytes)
	for i := range p.blocks() {
		block, offset := p.block(i, buf)
		switch {
		case p.read(block, offset) == nil && matches(i, block):
			subtle.XORBytes(parity, parity, block)
		case bad >= 0:
			return false
		default:
			bad = i
		}
	}
	if bad < 0 {
		return false
	}
	block, offset := p.block(bad, parity)
	return matches(bad, block) && p.write(block, offset) == nil
}

// protect gives a base its parity files, on a host that keeps links. A failure is made up for by the next background check.
func (c *Copy) protect() {
	d := c.cache
	c.placing.RLock() // so that the link does not end meanwhile
	defer c.placing.RUnlock()
	c.protecting.Lock()
	defer c.protecting.Unlock()
	if d.options.MemoryBytes == 0 || !c.IsWhole() {
		return
	}
	content := d.disk.filePart(filepath.Join(c.files.tree.dir, linkName))
	if c.link.Load() == nil {
		content = c.files.tree.part()
		content.read = func(p []byte, offset int64) error { return cmp.Or(d.closing.Err(), c.readChecked(p, offset)) }
	}
	_ = d.disk.filePart(filepath.Join(c.files.tree.dir, recordName)).protect()
	_ = content.protect()
}
