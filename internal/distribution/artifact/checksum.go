package artifact

import "hash/crc32"

// A Checksum detects accidental changes on the local disk to bytes that this process has already checked by SHA-256, at
// a small fraction of the cost. It is never stored, and never accepted from a peer.
type Checksum uint32

// Sum gives the checksum of b.
func Sum(b []byte) Checksum { return Checksum(crc32.ChecksumIEEE(b)) }
