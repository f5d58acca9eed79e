// Package checksum guards small records on a disk against damage.
package checksum

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append returns a copy of a value, followed by its CRC-32C.
func Append(value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(value), crc32.Checksum(value, castagnoli))
}

// Strip undoes Append. It returns false if the record is damaged.
func Strip(record []byte) (value []byte, ok bool) {
	size := len(record) - crc32.Size
	if size < 0 || binary.BigEndian.Uint32(record[size:]) != crc32.Checksum(record[:size], castagnoli) {
		return nil, false
	}
	return record[:size], true
}
