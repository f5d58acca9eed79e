package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// cacheLife is how long after its last use a build's cache is thrown away. By then the rollout has passed.
	cacheLife = 5 * time.Minute
	// maxPiecesPerChunk bounds a cache's entries, on average: the chunk alone, and against a few bases.
	maxPiecesPerChunk = 4
)

// pieceCache keeps the encoded pieces of one build, so that each is encoded once and then only forwarded. They lie
// in one file that is never synced or read after a restart, which lets the kernel decide how many stay in memory.
// It is only a cache: whatever goes wrong with it is a miss, and when it outgrows the build it starts again.
type pieceCache struct {
	disk     disk
	path     string
	manifest *artifact.Manifest

	mu     sync.Mutex
	slots  map[pieceKey]slot
	end    int64 // of the file, which exists if this is not zero
	expiry *time.Timer
	closed bool
}

type pieceKey struct {
	chunk int
	base  string // empty for a piece that needs none
}

type slot struct {
	offset int64
	length int32
	sum    artifact.Checksum
}

// get returns the piece under key, in buf. An empty one records that the encoding was tried and was no use.
func (p *pieceCache) get(key pieceKey, buf []byte) (piece []byte, known bool) {
	p.mu.Lock()
	s, known := p.slots[key]
	if known {
		p.expiry.Reset(cacheLife)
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
	if len(piece) > 0 {
		if p.end == 0 && p.disk.create(p.path, 0, 0o600) != nil || p.disk.write(p.path, piece, p.end) != nil {
			p.empty()
			return
		}
	}
	if p.slots == nil {
		p.slots, p.expiry = map[pieceKey]slot{}, time.AfterFunc(cacheLife, p.discard)
	}
	p.slots[key] = slot{p.end, int32(len(piece)), sum}
	p.end += int64(len(piece))
	p.expiry.Reset(cacheLife)
}

// discard gives the cache's memory and disk space back.
func (p *pieceCache) discard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.empty()
}

// close ends the cache for good. Its file is deleted with the build's folder.
func (p *pieceCache) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.empty()
}

// empty needs mu.
func (p *pieceCache) empty() {
	if p.expiry != nil {
		p.expiry.Stop()
	}
	if !p.closed {
		_ = p.disk.remove(p.path) // if it stays, it is overwritten or goes with its build
	}
	p.slots, p.end = nil, 0
}
