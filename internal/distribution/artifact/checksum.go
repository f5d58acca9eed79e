package artifact

import "hash/crc32"

// Checksum tells whether bytes that this process has already checked by SHA-256 are still the same, at a small part
// of the cost. It guards against accidents on a local disk. It is never stored, and never taken from a peer.
type Checksum uint32

// Sum gives the checksum of b.
func Sum(b []byte) Checksum { return Checksum(crc32.ChecksumIEEE(b)) }
