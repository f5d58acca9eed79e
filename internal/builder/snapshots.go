package builder

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// keptBases is two, so that a commit from before the newest clean build still has an ancestor.
const keptBases = 2

// A snapshot is a checkout as a good build has left it. It is one of two kinds.
//
// A base is a clean build's. It never changes again, and any number of builds can start under overlays on it. Any other snapshot is
// taken by one build, which changes it, and gives it back only if that has succeeded too.
type snapshot struct {
	checkout
	isBase bool
	server *keptShell // may be nil
	// overlays counts those that lie on a base.
	overlays atomic.Int32

	// What was built. These change only while a build has taken the snapshot.
	built  builtTree
	newest func() time.Time // the latest time that any of its files has
}

// A builtTree says what a build is of.
type builtTree struct {
	*api.Tree
	seq      uint64
	revision string // the git commit of the tree
	recipe   string // see recipeOf
}

// release discards the snapshot, once its owner and every overlay on it have called this.
func (s *snapshot) release() {
	if s.overlays.Add(-1) < 0 {
		s.server.stop()
		s.close()
	}
}

// findNewest starts to look for the latest time of any file. If it cannot look, that is never.
func (s *snapshot) findNewest() {
	never := time.Now().AddDate(100, 0, 0)
	root, err := os.OpenRoot(s.dir)
	s.newest = sync.OnceValue(func() (newest time.Time) {
		if err != nil {
			return never
		}
		defer root.Close()
		_ = fs.WalkDir(root.FS(), ".", func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil // A kept server may have removed it.
			}
			if info, err := entry.Info(); err == nil && info.ModTime().After(newest) {
				newest = info.ModTime()
			}
			return nil
		})
		return newest
	})
	go s.newest()
}

// snapshots are those of one service that no build has taken. They last no longer than this process.
type snapshots struct {
	mu     sync.Mutex
	free   []*snapshot // in the order of the branch
	closed bool
}

// A choice is a snapshot as it was when it was listed.
type choice struct {
	snapshot  *snapshot
	built     builtTree
	hasServer bool
}

// choices lists the snapshots, best first: those with a server, which takes longest to warm, and then the furthest along the branch.
func (p *snapshots) choices() (all []choice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range slices.Backward(p.free) {
		all = append(all, choice{s, s.built, s.server.alive()})
	}
	slices.SortStableFunc(all, func(a, b choice) int {
		if a.hasServer == b.hasServer {
			return cmp.Compare(b.built.seq, a.built.seq)
		} else if a.hasServer {
			return -1
		}
		return 1
	})
	return all
}

// take reports whether a choice was still to be had. The caller must then release the snapshot or, unless it is a base, may put it back.
func (p *snapshots) take(c choice) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.free, c.snapshot)
	switch {
	case i < 0 || c.snapshot.built != c.built:
		return false
	case c.snapshot.isBase:
		c.snapshot.overlays.Add(1)
	default:
		p.free = slices.Delete(p.free, i, i+1)
	}
	return true
}

// put adds a snapshot. Besides the bases, it keeps one for each of the builder's jobs.
func (p *snapshots) put(s *snapshot, jobs int) {
	s.findNewest()
	recipe := s.built.recipe
	p.mu.Lock()
	p.free = append(p.free, s)
	slices.SortStableFunc(p.free, func(a, b *snapshot) int { return cmp.Compare(a.built.seq, b.built.seq) })
	p.mu.Unlock()
	room := map[bool]int{true: keptBases, false: jobs}
	p.discard(func(other *snapshot) bool {
		room[other.isBase]--
		return p.closed || room[other.isBase] < 0 || other.built.recipe != recipe
	})
}

// discard asks about each snapshot, newest first, with the lock held.
func (p *snapshots) discard(unwanted func(*snapshot) bool) {
	var gone []*snapshot
	p.mu.Lock()
	for i, s := range slices.Backward(p.free) {
		if unwanted(s) {
			gone, p.free = append(gone, s), slices.Delete(p.free, i, i+1)
		}
	}
	p.mu.Unlock()
	for _, s := range gone {
		s.release()
	}
}

func (p *snapshots) discardAll() { p.discard(func(*snapshot) bool { return true }) }

// close also discards those that are put back later.
func (p *snapshots) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.discardAll()
}
