package depot

import (
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/internal/artifact"
)

// pieceCache keeps the encoded pieces of one build, so that each is encoded once and then only forwarded. They lie
// in one file that is never synced or read after a restart, which lets the kernel decide how many stay in memory.
// It is only a cache: whatever goes wrong with it is a miss.
type pieceCache struct {
	disk disk
	path string

	file   sync.RWMutex // exclusive to make or give up the file
	exists bool
	closed bool

	mu    sync.Mutex
	slots map[pieceKey]slot
	end   int64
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

func (p *pieceCache) put(key pieceKey, piece []byte) {
	p.mu.Lock()
	s := slot{offset: p.end, length: int32(len(piece))}
	p.end += int64(len(piece))
	p.mu.Unlock()
	if len(piece) > 0 && !p.write(piece, s.offset) {
		return
	}
	s.sum = artifact.Sum(piece)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slots == nil {
		p.slots = map[pieceKey]slot{}
	}
	p.slots[key] = s
}

func (p *pieceCache) write(piece []byte, offset int64) bool {
	p.file.Lock()
	defer p.file.Unlock()
	if p.closed || !p.exists && p.disk.create(p.path, 0, 0o600) != nil {
		return false
	}
	p.exists = true
	return p.disk.write(p.path, piece, offset) == nil
}

func (p *pieceCache) close() {
	p.file.Lock()
	defer p.file.Unlock()
	p.closed = true
}
