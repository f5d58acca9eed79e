package cache

import (
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// A chunkSet records which chunks of a build are held, and whether the build is whole. It lives only in memory.
type chunkSet struct {
	manifest *artifact.Manifest

	mu        sync.Mutex
	held      []bool
	sums      []artifact.Checksum // the checksum of each held chunk, for checking later reads
	heldBytes int64               // the total length of the held chunks
	isWhole   bool                // true only while every chunk is held
	whole     chan struct{}       // closed while isWhole is true
	closed    bool                // the build has been removed, so no chunk can be added
	watchers  []*func(i int)      // never changed in place, so they can be called without the lock
}

func newChunkSet(m *artifact.Manifest) *chunkSet {
	return &chunkSet{
		manifest: m,
		held:     make([]bool, m.NumChunks()),
		sums:     make([]artifact.Checksum, m.NumChunks()),
		whole:    make(chan struct{}),
	}
}

// Has reports whether chunk i is held. It is false for a number that is out of range.
func (s *chunkSet) Has(i int) bool {
	_, held := s.checksum(i)
	return held
}

func (s *chunkSet) checksum(i int) (sum artifact.Checksum, held bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i < 0 || i >= len(s.held) {
		return 0, false
	}
	return s.sums[i], s.held[i]
}

// Have returns a snapshot of Has for every chunk.
func (s *chunkSet) Have() []bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.held)
}

// HeldBytes returns the total length of the chunks that are held.
func (s *chunkSet) HeldBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heldBytes
}

func (s *chunkSet) missingBytes() int64 { return s.manifest.Size() - s.HeldBytes() }

// Whole returns a channel that is closed once every chunk is held and synced. After damage is found, it returns a new
// channel.
func (s *chunkSet) Whole() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.whole
}

// IsWhole reports whether every chunk is held and synced now.
func (s *chunkSet) IsWhole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isWhole
}

// Watch calls changed after chunk i is gained or lost, until stop is called. Calls can overlap or come out of order,
// so ask Has which it was. The function may call Has, Have, HeldBytes and IsWhole, and must not block.
func (s *chunkSet) Watch(changed func(i int)) (stop func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(slices.Clip(s.watchers), &changed)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.watchers = slices.DeleteFunc(slices.Clone(s.watchers), func(w *func(int)) bool { return w == &changed })
	}
}

func (s *chunkSet) add(i int, sum artifact.Checksum) { s.set(i, true, sum) }

// drop forgets the chunks from first up to but not including end, so that they are fetched again.
func (s *chunkSet) drop(first, end int) {
	for i := first; i < end; i++ {
		s.set(i, false, 0)
	}
}

// set records whether chunk i is held, and calls the watchers if that is a change.
func (s *chunkSet) set(i int, held bool, sum artifact.Checksum) {
	s.mu.Lock()
	if s.held[i] == held || held && s.closed {
		s.mu.Unlock()
		return
	}
	s.held[i], s.sums[i] = held, sum
	if held {
		s.heldBytes += int64(s.manifest.ChunkLen(i))
	} else {
		s.heldBytes -= int64(s.manifest.ChunkLen(i))
		s.setWholeLocked(false)
	}
	watchers := s.watchers
	s.mu.Unlock()
	for _, changed := range watchers {
		(*changed)(i)
	}
}

// setSynced says whether everything written so far is durable. The build is whole if it is and no chunk is missing.
func (s *chunkSet) setSynced(synced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setWholeLocked(synced && s.heldBytes == s.manifest.Size() && !s.closed)
}

func (s *chunkSet) setWholeLocked(whole bool) {
	if whole && !s.isWhole {
		close(s.whole)
	} else if !whole && s.isWhole {
		s.whole = make(chan struct{})
	}
	s.isWhole = whole
}

// close drops every chunk for good.
func (s *chunkSet) close() {
	s.mu.Lock()
	s.closed = true
	s.setWholeLocked(false)
	s.mu.Unlock()
	s.drop(0, s.manifest.NumChunks())
}

func (s *chunkSet) isClosed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed
}
