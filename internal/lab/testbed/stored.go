package testbed

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// A storedBuild reads a build from a store's disk, down its chain of links. It shares no code with the store's cache,
// so that the store does not vouch for itself.
type storedBuild struct {
	dir      string
	manifest *artifact.Manifest
	// These are set if the build is a link: its file, its base, and where the base has each chunk.
	link    []byte
	base    *storedBuild
	offsets map[artifact.Hash]int64
}

const (
	baseIDBytes, linkEntryBytes = 64, 12
	maxStoredLinks              = 4
)

// linkIsIntact reports whether dir has a link from which every chunk of its build can be decoded.
func linkIsIntact(dir string) bool {
	b, err := openStored(dir, maxStoredLinks)
	return err == nil && b.base != nil && b.manifest.EachChunk(2, func(i int, buf []byte) error {
		_, err := b.decode(i, buf)
		return err
	}) == nil
}

func openStored(dir string, links int) (*storedBuild, error) {
	record, err := os.ReadFile(filepath.Join(dir, "record"))
	if err != nil || len(record) < 8 || links < 0 {
		return nil, fs.ErrNotExist
	}
	b := &storedBuild{dir: dir, offsets: map[artifact.Hash]int64{}}
	signatureEnd := min(8+int(binary.BigEndian.Uint32(record)), len(record))
	if b.manifest, err = artifact.ParseManifestOf(filepath.Base(dir), record[signatureEnd:]); err != nil {
		return nil, err
	}
	b.link, _ = os.ReadFile(filepath.Join(dir, "link"))
	if len(b.link) < baseIDBytes+linkEntryBytes*b.manifest.NumChunks() || b.link[0] == 0 {
		return b, nil
	}
	if b.base, err = openStored(filepath.Join(filepath.Dir(dir), string(b.link[:baseIDBytes])), links-1); err != nil {
		return nil, err
	}
	for j := range b.base.manifest.NumChunks() {
		b.offsets[b.base.manifest.ChunkHash(j)] = b.base.manifest.ChunkOffset(j)
	}
	return b, nil
}

// decode returns chunk i of a link, checked against its hash.
func (b *storedBuild) decode(i int, buf []byte) ([]byte, error) {
	m, entry := b.manifest, b.link[baseIDBytes+linkEntryBytes*i:]
	start := min(binary.BigEndian.Uint64(entry), uint64(len(b.link)))
	piece := b.link[start:min(start+uint64(binary.BigEndian.Uint32(entry[8:])), uint64(len(b.link)))]
	switch {
	case len(piece) == 0:
		_, _ = b.base.ReadAt(buf, b.offsets[m.ChunkHash(i)])
		return m.Decode(i, buf, nil)
	case m.BaseOf(i, piece) != "":
		return m.DecodeDelta(i, piece, buf, artifact.Base{Manifest: b.base.manifest, Stream: b.base})
	}
	return m.Decode(i, piece, buf)
}

func (b *storedBuild) ReadAt(p []byte, offset int64) (n int, err error) {
	m := b.manifest
	if offset+int64(len(p)) > m.Size() {
		return 0, fs.ErrInvalid
	}
	if b.base == nil {
		for extent, part := range m.Extents(p, offset) {
			err = errors.Join(err, readFileAt(filepath.Join(b.dir, "tree", m.Files[extent.File].Path), part, extent.Offset))
		}
		return len(p), err
	}
	for i, end := m.ChunksIn(offset, int64(len(p))); i < end; i++ {
		plain, err := b.decode(i, make([]byte, m.ChunkLen(i)))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], plain[max(offset-m.ChunkOffset(i), 0):])
	}
	return n, nil
}

func readFileAt(path string, p []byte, offset int64) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(p, offset)
	return err
}
