package artifact

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
)

// The manifest of a tree of many files takes megabytes, nearly all of which the next build repeats. So a manifest travels as
// a build does. Its packed form is its length, followed by the length and the bytes of one piece for each packBytes of it.
const packBytes = 256 << 10

// MaxPackedManifestBytes bounds the packed form of any manifest.
const MaxPackedManifestBytes = MaxManifestBytes + 1<<10

// A packedManifest remembers the latest result of Pack, since most peers have the same base.
type packedManifest struct {
	mu     sync.Mutex
	baseID string
	bytes  []byte
}

// Pack returns the manifest in the form in which it is sent to a peer that has base, which may be nil. The caller must not
// change the result.
func (m *Manifest) Pack(base *Manifest) []byte {
	var baseID string
	if base != nil {
		baseID = base.id
	}
	m.packed.mu.Lock()
	defer m.packed.mu.Unlock()
	if m.packed.bytes != nil && m.packed.baseID == baseID {
		return m.packed.bytes
	}
	var index *Index
	if base != nil {
		index, _ = NewIndex(base.encodingAsBase(), 1) // Reading from memory cannot fail.
	}
	packed := binary.AppendUvarint(nil, uint64(len(m.encoded)))
	for offset := 0; offset < len(m.encoded); offset += packBytes {
		plain := m.encoded[offset:min(offset+packBytes, len(m.encoded))]
		piece := index.Delta(plain, int64(offset), nil)
		if piece == nil {
			piece = Encode(plain, nil)
		}
		packed = append(binary.AppendUvarint(packed, uint64(len(piece))), piece...)
	}
	m.packed.baseID, m.packed.bytes = baseID, packed
	return packed
}

// UnpackManifestOf is ParseManifestOf for the result of Pack. It fails with ErrNoBase if that is a delta against another base.
func UnpackManifestOf(build string, packed []byte, base *Manifest) (*Manifest, error) {
	p := patchers.get()
	defer patchers.put(p)
	r := reader{rest: packed}
	encoded := make([]byte, r.number(MaxManifestBytes))
	for plain := range slices.Chunk(encoded, packBytes) {
		piece := r.bytes(int64(len(plain)))
		var err error
		switch isDelta := len(piece) > baseTagBytes && len(piece) < len(plain) && piece[0] == codecDelta; {
		case isDelta && (base == nil || !strings.HasPrefix(base.id, baseTag(piece))):
			err = ErrNoBase
		case isDelta:
			err = p.patch(plain, piece, base.encodingAsBase())
		default:
			piece, err = expand(piece, plain, len(plain))
			copy(plain, piece)
		}
		if err != nil {
			return nil, err
		}
	}
	if r.failed || len(r.rest) > 0 {
		return nil, errors.New("the packed manifest is malformed")
	}
	return ParseManifestOf(build, encoded)
}

// encodingAsBase presents the manifest's own bytes as a build of one file, against which deltas can be made.
func (m *Manifest) encodingAsBase() Base {
	l, _ := newLayout([]File{{Size: int64(len(m.encoded))}}, packBytes, MaxManifestBytes)
	return Base{Manifest: &Manifest{layout: l, id: m.id}, Stream: bytes.NewReader(m.encoded)}
}
