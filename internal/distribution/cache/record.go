package cache

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// A record file holds the signature's length and CRC, the signature, and the manifest. The manifest needs no checksum,
// because the folder is named after its hash.
const (
	recordHeaderBytes = 8
	maxRecordBytes    = artifact.MaxManifestBytes + 1<<16
)

var errBadRecord = errors.New("the record is damaged")

func encodeRecord(m *artifact.Manifest, signature *api.Signed) ([]byte, error) {
	signed, err := proto.Marshal(signature)
	b := binary.BigEndian.AppendUint32(nil, uint32(len(signed)))
	b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(signed))
	return append(append(b, signed...), m.Bytes()...), err
}

func parseRecord(b []byte) (*artifact.Manifest, *api.Signed, error) {
	if len(b) < recordHeaderBytes {
		return nil, nil, errBadRecord
	}
	n, crc, rest := int64(binary.BigEndian.Uint32(b)), binary.BigEndian.Uint32(b[4:]), b[recordHeaderBytes:]
	signature := new(api.Signed)
	if n > int64(len(rest)) || crc32.ChecksumIEEE(rest[:n]) != crc || proto.Unmarshal(rest[:n], signature) != nil {
		return nil, nil, errBadRecord
	}
	m, err := artifact.ParseManifest(rest[n:])
	return m, signature, err
}

func readRecord(path string) (*artifact.Manifest, *api.Signed, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, maxRecordBytes))
	if err != nil {
		return nil, nil, err
	}
	return parseRecord(b)
}
