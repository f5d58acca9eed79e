package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/pin"
)

// A host with room pins the large files of a build, on its disk or in its memory. A start need not read a chunk that is proven:
//
//  1. It was hashed in the pinned pages, which are those that the program runs from.
//  2. The cache has not written it since. A chunk has one writer at a time, who withdraws its proof.
//  3. Nobody else has written to the file since, or has it open for writing now. The file's pin.Version shows that.
//
// A pin may be closed at any time. That costs only the proofs.

// A pinned is one file of a tree. Such a file shares no chunk with others.
type pinned struct {
	*pin.File
	first  int             // its first chunk
	proofs []atomic.Uint64 // by chunk from first: the version in which it was hashed, or zero
}

// pins are those of one tree.
type pins struct {
	files   sync.Map   // a *pinned by the file's index
	proving sync.Mutex // held while pins are added, or chunks that are held are hashed
}

func (p *pinned) proof(i int) *atomic.Uint64 { return &p.proofs[i-p.first] }

func (t *tree) pinOf(file int) *pinned {
	if p, ok := t.pins.files.Load(file); ok {
		return p.(*pinned)
	}
	return nil
}

// enter returns a file's pin, or nil if it has none. The caller must call Leave.
func (t *tree) enter(file int) *pinned {
	if p := t.pinOf(file); p != nil && p.Enter() {
		return p
	}
	return nil
}

func (t *tree) eachPin(yield func(*pinned) bool) {
	t.pins.files.Range(func(_, p any) bool { return yield(p.(*pinned)) })
}

func (t *tree) isPinned() bool {
	for p := range t.eachPin {
		if !p.IsClosed() {
			return true
		}
	}
	return false
}

func (t *tree) unpin() {
	for p := range t.eachPin {
		p.Close()
	}
}

// seal closes the files that are open for writing, so that they can be run.
func (t *tree) seal() {
	for p := range t.eachPin {
		p.Seal()
	}
}

func (t *tree) takesManyWrites(file int) bool {
	p := t.pinOf(file)
	return p != nil && p.InMemory() && p.IsFilling()
}

// readFile fills p from an offset in one file.
func (t *tree) readFile(file int, p []byte, offset int64) error {
	pinned := t.enter(file)
	if pinned == nil {
		return t.disk.read(t.path(file), p, offset)
	}
	defer pinned.Leave()
	return t.disk.step(StepRead, t.path(file), func() error { return pin.Guard(func() { copy(p, pinned.View(offset, len(p))) }) })
}

// writeFile writes the part of chunk i that lies in one file.
func (t *tree) writeFile(i, file int, p []byte, offset int64) error {
	if pinned := t.enter(file); pinned != nil {
		defer pinned.Leave()
		pinned.proof(i).Store(0)
		if pinned.IsFilling() {
			if err := t.disk.step(StepWrite, t.path(file), func() error { return pinned.Write(p, offset) }); !errors.Is(err, pin.ErrSealed) {
				return err
			}
		}
	}
	return t.disk.write(t.path(file), p, offset)
}

// unpinReplaced closes the pins whose files have been removed or replaced. Their chunks are lost, since those were read and written there.
func (t *tree) unpinReplaced(lost func(first, end int)) {
	for p := range t.eachPin {
		if !p.IsClosed() && !p.IsAtPath() {
			if p.IsFilling() {
				lost(p.first, p.first+len(p.proofs))
			}
			p.Close()
		}
	}
}

// doubt withdraws every proof.
func (t *tree) doubt() {
	for p := range t.eachPin {
		for k := range p.proofs {
			p.proofs[k].Store(0)
		}
	}
}

// pin pins those of some files that are not pinned. With toFill it takes only those of which no chunk is held, and which can
// therefore be in no other build. A file that cannot be pinned is used by its path.
func (a *assembly) pin(files []int, toFill bool) {
	t := a.tree
	t.pins.proving.Lock()
	defer t.pins.proving.Unlock()
	open := pin.Open
	if toFill {
		open = pin.OpenToFill
		a.writer.arranging.Lock()
		defer a.writer.arranging.Unlock()
	}
	held := a.Have()
	for _, file := range files {
		first, end := a.manifest.ChunksOf(file)
		old := t.pinOf(file)
		if (old != nil && !old.IsClosed()) || (toFill && slices.Contains(held[first:end], true)) {
			continue
		}
		if old != nil {
			old.Seal()
		}
		if f, err := open(t.path(file), a.manifest.Files[file].Size); err == nil {
			t.pins.files.Store(file, &pinned{f, first, make([]atomic.Uint64, end-first)})
		}
	}
	if a.isClosed() {
		t.unpin()
	}
}

// prove hashes the pinned chunks that are held and not proven, and drops those that are wrong. It returns, by chunk, which are proven now.
func (a *assembly) prove(ctx context.Context) []bool {
	a.tree.pins.proving.Lock()
	defer a.tree.pins.proving.Unlock()
	proven := make([]bool, a.manifest.NumChunks())
	for p := range a.tree.eachPin {
		if !p.Enter() {
			continue
		}
		if version := uint64(p.Settled()); version != 0 {
			a.hashPinned(ctx, p, a.tree.workers, func(i int) bool { return p.proof(i).Load() != version }, version)
			for k := range p.proofs {
				proven[p.first+k] = p.proofs[k].Load() == version
			}
		}
		p.Leave()
	}
	return proven
}

// HashPinned is the background check of the pinned pages. It hashes them all, and drops the chunks that are wrong. It takes one core,
// and keeps no start waiting.
func (c *Copy) HashPinned(ctx context.Context) {
	a := c.runsFrom()
	if a == nil {
		return
	}
	for p := range a.tree.eachPin {
		if p.Enter() {
			a.hashPinned(ctx, p, 1, func(int) bool { return !p.IsFilling() && p.IsAtPath() }, 0)
			p.Leave()
		}
	}
}

// hashPinned hashes the chosen chunks of a file, if they are held. It drops those that are wrong, and gives the others a proof, unless that is zero.
func (a *assembly) hashPinned(ctx context.Context, p *pinned, workers int, chosen func(i int) bool, proof uint64) {
	m := a.manifest
	var chunks []int
	for i := p.first; i < p.first+len(p.proofs); i++ {
		if a.Has(i) && chosen(i) {
			chunks = append(chunks, i)
		}
	}
	var group errgroup.Group
	group.SetLimit(workers)
	for batch := range slices.Chunk(chunks, artifact.HashLanes()) {
		if ctx.Err() != nil || p.IsClosed() {
			break
		}
		group.Go(func() error {
			var plains [][]byte
			for _, i := range batch {
				plains = append(plains, p.Load(m.ChunkStart(i).Offset, m.ChunkLen(i)))
			}
			for k, matches := range matchMapped(m, batch, plains) {
				if i := batch[k]; !matches {
					p.proof(i).Store(0)
					a.drop(i, i+1)
				} else if proof != 0 {
					p.proof(i).Store(proof)
				}
			}
			return nil
		})
	}
	_ = group.Wait()
}

// runsFrom returns the files that a start would use, or nil if they have yet to be made.
func (c *Copy) runsFrom() *assembly {
	if m := c.memory.Load(); m != nil || c.link.Load() != nil {
		return m
	}
	return c.files
}

// IsPinned reports whether a start can leave some of the build unread.
func (c *Copy) IsPinned() bool {
	a := c.runsFrom()
	return a != nil && a.tree.isPinned()
}

// pinIfRoom pins the large files of an assembly that has been laid out. Those in memory need no more room for that.
func (c *Copy) pinIfRoom(a *assembly, toFill bool) {
	if d := c.cache; len(c.large) > 0 && (a != c.files || a.tree.isPinned() || c.hasRoomToPin(toFill)) {
		a.pin(c.large, toFill)
		d.watchMemorySoon()
	}
}

// largeFiles returns the files of a build that are worth pinning, and their total size.
func (d *Cache) largeFiles(m *artifact.Manifest) (files []int, bytes int64) {
	if !d.options.Pin || m.Size() < d.leastBytes() {
		return nil, 0
	}
	for i, f := range m.Files {
		if hasContents(f) && f.Size >= max(d.leastBytes()/largeFileShare, int64(m.ChunkBytes())) {
			files, bytes = append(files, i), bytes+f.Size
		}
	}
	return files, bytes
}
