package artifact

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

// A Checksum detects accidental changes on the local disk to bytes that this process has already checked by SHA-256, at
// a small fraction of the cost. It is never stored, and never accepted from a peer.
//
// It has a CRC for each section of the bytes, so that part of a chunk can be checked without reading the rest.
type Checksum [MaxChunkBytes / SectionBytes]uint32

// SectionBytes is the unit in which a part of a chunk is checked.
const SectionBytes = 64 << 10

// crcTable is that of whichever CRC this processor computes faster.
var crcTable = func() *crc32.Table {
	if cpu.X86.HasAVX512VPCLMULQDQ {
		return crc32.IEEETable
	}
	return crc32.MakeTable(crc32.Castagnoli)
}()

// Sum gives the checksum of b, which is no longer than a chunk.
func Sum(b []byte) Checksum { return Checksum{}.With(b, 0) }

// With returns what the checksum would be if the bytes from offset on were b, which must consist of whole sections.
// So it returns c if they are.
func (c Checksum) With(b []byte, offset int) Checksum {
	for at := 0; at < len(b); at += SectionBytes {
		c[(offset+at)/SectionBytes] = crc32.Checksum(b[at:min(at+SectionBytes, len(b))], crcTable)
	}
	return c
}
