package cache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/fleetwave/fleetwave/internal/support/checksum"
)

// A parity file lets damaged blocks of a part be made again. Block b is in group b % groups, so that damage in one place is spread
// over the groups, and each group has a few blocks of Reed-Solomon parity. What it gives is only a hint, and is hashed like anything else.
//
// The file has a parityShape, the CRC of each block of the part and then of the parity, a checksum, and the blocks of parity.
const (
	paritySuffix  = ".parity"
	parityMagic   = 0x46575031
	groupBlocks   = 128
	parityBlocks  = 4
	minBlockBytes = 1 << 10
	maxBlockBytes = 64 << 10
)

// A part is the record, the link or the stream of a build's files.
type part struct {
	disk        disk
	parity      string // the path of its parity file
	size        int64
	read, write func(p []byte, offset int64) error
	view        func(offset int64, n int) []byte // if set, it returns sound bytes without copying them, or nil
}

type parityShape struct{ Magic, Size, BlockBytes, Groups int64 }

// shapeFor returns a shape that can mend a run of the given length.
func shapeFor(size, run int64) parityShape {
	s := parityShape{Magic: parityMagic, Size: size, BlockBytes: minBlockBytes}
	for s.BlockBytes < maxBlockBytes && s.blocks() > 4*groupBlocks {
		s.BlockBytes *= 2
	}
	touched := min(divideUp(run, s.BlockBytes)+1, s.blocks())
	s.Groups = max(divideUp(s.blocks(), groupBlocks), divideUp(touched, parityBlocks), 1)
	return s
}

func divideUp(a, b int64) int64 { return (a + b - 1) / b }

func (s parityShape) blocks() int64 { return divideUp(s.Size, s.BlockBytes) }

func (s parityShape) headBytes() int64 {
	return int64(binary.Size(s)) + crc32.Size*(s.blocks()+s.Groups*parityBlocks) + crc32.Size
}

func (s parityShape) fileBytes() int64 { return s.headBytes() + s.Groups*parityBlocks*s.BlockBytes }

// dataBlocks is the number of the part's blocks in each group. Those beyond its end are zero.
func (s parityShape) dataBlocks() int { return int(max(divideUp(s.blocks(), s.Groups), 1)) }

func (s parityShape) coder(goroutines int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(s.dataBlocks(), parityBlocks, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(goroutines), reedsolomon.WithInversionCache(false))
}

func (s parityShape) newBlocks(n int) [][]byte {
	return slices.Collect(slices.Chunk(make([]byte, n*int(s.BlockBytes)), int(s.BlockBytes)))
}

type parityHead struct {
	parityShape
	sums []uint32
}

// readParityHead returns a head whose Size is zero, unless the file has a sound one.
func readParityHead(path string) (h parityHead) {
	f, err := os.Open(path)
	if err != nil {
		return h
	}
	defer f.Close()
	var s parityShape
	length := sizeOf(path)
	if binary.Read(f, binary.BigEndian, &s) != nil || s.Magic != parityMagic || min(s.Size, s.BlockBytes, s.Groups) <= 0 {
		return h
	}
	if s.BlockBytes > maxBlockBytes || max(s.Size/s.BlockBytes, s.Groups) > length || s.fileBytes() != length {
		return h
	}
	data, _ := io.ReadAll(io.NewSectionReader(f, 0, s.headBytes()))
	sums := make([]uint32, s.blocks()+s.Groups*parityBlocks)
	if head, ok := checksum.Strip(data); !ok || binary.Read(bytes.NewReader(head[binary.Size(s):]), binary.BigEndian, sums) != nil {
		return h
	}
	return parityHead{s, sums}
}

// within returns the part of a buffer for block b that lies within the part, and where that is.
func (s parityShape) within(b int64, block []byte) ([]byte, int64) {
	offset := b * s.BlockBytes
	return block[:min(max(s.Size-offset, 0), s.BlockBytes)], offset
}

func (p part) readBlock(s parityShape, b int64, block []byte) error {
	inside, offset := s.within(b, block)
	if clear(block[len(inside):]); len(inside) == 0 {
		return nil
	}
	return p.read(inside, offset)
}

// hasBlock reads block b, and reports whether it is as it was.
func (p part) hasBlock(h parityHead, b int64, block []byte) bool {
	return p.readBlock(h.parityShape, b, block) == nil && (b >= h.blocks() || crc32.ChecksumIEEE(block) == h.sums[b])
}

// hasParityBlock is hasBlock for the parity's own.
func (p part) hasParityBlock(h parityHead, b int64, block []byte) bool {
	return p.disk.read(p.parity, block, h.headBytes()+b*h.BlockBytes) == nil && crc32.ChecksumIEEE(block) == h.sums[h.blocks()+b]
}

// hasParity reports whether the part has its parity file. If scrub is set, that is read in full, and from the disk.
func (p part) hasParity(scrub bool) bool {
	if scrub {
		p.disk.evict(p.parity)
		defer p.disk.evict(p.parity)
	}
	h := readParityHead(p.parity)
	block := make([]byte, h.BlockBytes)
	for b := int64(0); scrub && b < h.Groups*parityBlocks; b++ {
		if !p.hasParityBlock(h, b, block) {
			return false
		}
	}
	return h.Size == p.size
}

// writeParity writes the head last, so that a file which has one is complete.
func (p part) writeParity(s parityShape) (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, p.disk.remove(p.parity))
		}
	}()
	goroutines := 1
	if p.view != nil {
		goroutines = 2 // With one, the library does not use the processor's GFNI instructions for a whole group.
	}
	coder, err := s.coder(goroutines)
	if err = cmp.Or(err, p.disk.remove(p.parity), p.disk.create(p.parity, s.fileBytes(), 0o600)); err != nil {
		return err
	}
	sums, block, parity := make([]uint32, s.blocks()+s.Groups*parityBlocks), make([]byte, s.BlockBytes), s.newBlocks(parityBlocks)
	for group := range s.Groups {
		if fault := onMapping(func() { err = p.encodeGroup(s, coder, group, block, parity, sums) }); fault != nil || err != nil {
			return cmp.Or(fault, err)
		}
		for k, block := range parity {
			b := group*parityBlocks + int64(k)
			if err := p.disk.write(p.parity, block, s.headBytes()+b*s.BlockBytes); err != nil {
				return err
			}
			sums[s.blocks()+b] = crc32.ChecksumIEEE(block)
		}
	}
	if err := p.disk.sync(p.parity); err != nil {
		return err
	}
	head, _ := binary.Append(nil, binary.BigEndian, s)
	head, _ = binary.Append(head, binary.BigEndian, sums)
	defer p.disk.evict(p.parity)
	return cmp.Or(p.disk.write(p.parity, checksum.Append(head), 0), p.disk.sync(p.parity))
}

// encodeGroup computes the parity of a group, and the sums of its blocks. Those that can be viewed are encoded together, which is
// twice as quick. The others are read into spare, and added one by one.
func (p part) encodeGroup(s parityShape, coder reedsolomon.Encoder, group int64, spare []byte, parity [][]byte, sums []uint32) error {
	clear(spare)
	viewed := slices.Repeat([][]byte{spare}, s.dataBlocks())
	var others []int64
	for b := group; b < s.blocks(); b += s.Groups {
		if block := p.viewBlock(s, b); block != nil {
			viewed[b/s.Groups], sums[b] = block, crc32.ChecksumIEEE(block)
		} else {
			others = append(others, b)
		}
	}
	if p.view == nil {
		for _, block := range parity {
			clear(block)
		}
	} else if err := coder.Encode(append(viewed, parity...)); err != nil {
		return err
	}
	for _, b := range others {
		if err := cmp.Or(p.readBlock(s, b, spare), coder.EncodeIdx(spare, int(b/s.Groups), parity)); err != nil {
			return err
		}
		sums[b] = crc32.ChecksumIEEE(spare)
	}
	return nil
}

func (p part) viewBlock(s parityShape, b int64) []byte {
	if p.view == nil {
		return nil
	}
	return p.view(b*s.BlockBytes, int(s.BlockBytes))
}

// mend makes again the blocks that are wrong or cannot be read, as far as it can, and reports whether it made any. It looks for
// them only where isSound is false.
func (p part) mend(isSound func(offset, n int64) bool) (mended bool) {
	h := readParityHead(p.parity)
	if h.Size == 0 || h.Size != p.size {
		return false
	}
	block, tried := make([]byte, h.BlockBytes), map[int64]bool{}
	for b := range h.blocks() {
		inside, offset := h.within(b, block)
		if group := b % h.Groups; !tried[group] && !isSound(offset, int64(len(inside))) && !p.hasBlock(h, b, block) {
			tried[group] = true
			mended = p.mendGroup(h, group) || mended
		}
	}
	return mended
}

func (p part) mendGroup(h parityHead, group int64) (mended bool) {
	data := h.dataBlocks()
	blocks, bad := h.newBlocks(data+parityBlocks), map[int]int64{}
	for k, block := range blocks {
		if b := group + int64(k)*h.Groups; k < data && !p.hasBlock(h, b, block) {
			blocks[k], bad[k] = block[:0], b
		} else if k >= data && !p.hasParityBlock(h, group*parityBlocks+int64(k-data), block) {
			blocks[k] = block[:0]
		}
	}
	if coder, err := h.coder(1); err != nil || coder.ReconstructData(blocks) != nil {
		return false
	}
	for k, b := range bad {
		mended = p.write(h.within(b, blocks[k])) == nil || mended
	}
	return mended
}
