package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// pieceCacheLife is how long after its last use a build's pieces are discarded. By then its rollout has passed.
	pieceCacheLife = 5 * time.Minute
	// maxPiecesPerChunk bounds the average number of entries for a chunk: one without a base, and a few deltas.
	maxPiecesPerChunk = 8
)

// A pieceCache keeps the encoded pieces of one build, so that each is encoded once and then only forwarded. They are
// appended to one file, which is never synced or read after a restart, so the kernel decides how many stay in memory.
// Any failure is treated as a miss, and a cache that grows larger than the build is emptied.
type pieceCache struct {
	disk     disk
	path     string
	manifest *artifact.Manifest

	mu     sync.Mutex
	slots  map[pieceKey]slot
	end    int64 // the length of the file, which exists if this is not zero
	expiry *time.Timer
	closed bool
}

type pieceKey struct {
	chunk int
	base  string // empty unless the piece is a delta
}

type slot struct {
	offset int64
	length int32
	sum    artifact.Checksum
}

// get returns the piece for key, in buf. A nil piece that is known means that this encoding was tried and saved
// nothing.
func (p *pieceCache) get(key pieceKey, buf []byte) (piece []byte, known bool) {
	p.mu.Lock()
	s, known := p.slots[key]
	if known {
		p.expiry.Reset(pieceCacheLife)
	}
	p.mu.Unlock()
	if s.length == 0 {
		return nil, known
	}
	piece = slices.Grow(buf[:0], int(s.length))[:s.length]
	if p.disk.read(p.path, piece, s.offset) != nil || artifact.Sum(piece) != s.sum {
		return nil, false
	}
	return piece, true
}

func (p *pieceCache) knows(key pieceKey) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, known := p.slots[key]
	return known
}

func (p *pieceCache) put(key pieceKey, piece []byte) {
	sum := artifact.Sum(piece)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.end+int64(len(piece)) > p.manifest.Size() || len(p.slots) >= maxPiecesPerChunk*p.manifest.NumChunks() {
		p.empty()
	}
	if p.closed {
		return
	}
	if len(piece) > 0 && p.appendToFile(piece) != nil {
		p.empty()
		return
	}
	if p.slots == nil {
		if p.expiry != nil {
			p.expiry.Stop()
		}
		p.slots, p.expiry = map[pieceKey]slot{}, time.AfterFunc(pieceCacheLife, p.discard)
	}
	p.slots[key] = slot{p.end, int32(len(piece)), sum}
	p.end += int64(len(piece))
	p.expiry.Reset(pieceCacheLife)
}

func (p *pieceCache) appendToFile(piece []byte) error {
	if p.end == 0 {
		if err := p.disk.create(p.path, 0, 0o600); err != nil {
			return err
		}
	}
	return p.disk.write(p.path, piece, p.end)
}

// discardLater removes in due course the file that an earlier process may have left. Doing so at once would keep an agent from
// starting on a disk that has been frozen.
func (p *pieceCache) discardLater() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expiry = time.AfterFunc(pieceCacheLife, p.discard)
}

// discard gives the cache's memory and disk space back.
func (p *pieceCache) discard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.empty()
}

// close empties the cache for good. Its file is deleted later, with the build's folder.
func (p *pieceCache) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.empty()
}

// empty forgets every piece. The caller holds mu.
func (p *pieceCache) empty() {
	if p.expiry != nil {
		p.expiry.Stop()
	}
	if !p.closed {
		_ = p.disk.remove(p.path) // A file that stays is overwritten later, or deleted with its build.
	}
	p.slots, p.end = nil, 0
}
