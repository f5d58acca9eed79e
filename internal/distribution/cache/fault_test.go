package cache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// A syncedDisk is a model of a disk. It follows a cache's steps and remembers only what was synced: a file's bytes and a
// folder's entries, each as of its last sync. That is the least that POSIX promises after a power cut.
type syncedDisk struct {
	mu      sync.Mutex
	files   map[string][]byte
	folders map[string][]entry
	steps   int
	cutAt   int // the step from which nothing more happens
}

type entry struct {
	name, target string
	mode         fs.FileMode
}

var errDead = errors.New("the machine is off")

func newSyncedDisk(cutAt int) *syncedDisk {
	return &syncedDisk{files: map[string][]byte{}, folders: map[string][]entry{}, cutAt: cutAt}
}

func (p *syncedDisk) beforeStep(step Step, path string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.steps++; p.steps > p.cutAt {
		return errDead
	}
	if step != StepSync {
		return nil
	}
	found, err := os.ReadDir(path)
	if err != nil {
		p.files[path], err = os.ReadFile(path)
		return err
	}
	p.folders[path] = nil
	for _, e := range found {
		info, err := e.Info()
		if err != nil {
			return err
		}
		target, _ := os.Readlink(filepath.Join(path, e.Name()))
		p.folders[path] = append(p.folders[path], entry{e.Name(), target, info.Mode()})
	}
	return nil
}

// restore fills the folder to with what a power cut would leave of the folder from.
func (p *syncedDisk) restore(t *testing.T, from, to string) {
	for _, e := range p.folders[from] {
		from, to := filepath.Join(from, e.name), filepath.Join(to, e.name)
		switch {
		case e.mode.IsDir():
			check(t, os.Mkdir(to, e.mode.Perm()))
			p.restore(t, from, to)
		case e.target != "":
			check(t, os.Symlink(e.target, to))
		default:
			check(t, os.WriteFile(to, p.files[from], e.mode))
		}
	}
}

// wantSurvival checks that a build which was reported whole is whole after a power cut, with no help from the cache.
func (p *syncedDisk) wantSurvival(t *testing.T, root string, c *Copy) {
	t.Helper()
	after := t.TempDir()
	p.restore(t, root, after)
	refuse := func(step Step, _ string) error {
		if step != StepRead && step != StepSync && step != StepRemove {
			return errors.New("the build needed repair")
		}
		return nil
	}
	again, ok := open(t, after+"/builds", Options{BeforeStep: refuse}).Get(c.Manifest().ID())
	if !ok {
		t.Fatal("a whole build was lost in a power cut")
	}
	wantWhole(t, again)
}

const never = 1 << 30

func TestPowerCutAtEveryStep(t *testing.T) {
	s := sampleTree(t)
	for cutAt := 0; ; cutAt++ {
		root, p := t.TempDir(), newSyncedDisk(cutAt)
		c, _ := fetch(open(t, root+"/builds", Options{BeforeStep: p.beforeStep}), s, "")
		after := t.TempDir()
		p.restore(t, root, after)
		mustFetch(t, open(t, after+"/builds", Options{}), s)
		if c != nil && c.IsWhole() {
			p.wantSurvival(t, root, c)
			return
		}
	}
}

// A killed process leaves writes that look complete and were never synced.
func TestKillAtEveryStepAndThenAPowerCut(t *testing.T) {
	s := sampleTree(t)
	for cutAt, finished := 0, false; !finished; cutAt++ {
		root, p := t.TempDir(), newSyncedDisk(cutAt)
		_, err := fetch(open(t, root+"/builds", Options{BeforeStep: p.beforeStep}), s, "")
		finished, p.cutAt = err == nil, never
		c := mustFetch(t, open(t, root+"/builds", Options{BeforeStep: p.beforeStep}), s)
		p.wantSurvival(t, root, c)
	}
}

// The test retries as the swarm does: it calls Begin again only if Begin failed, and then puts the missing chunks.
func TestEveryStepMayFailOnce(t *testing.T) {
	s := sampleTree(t)
	for _, errno := range []error{syscall.ENOSPC, syscall.EIO} {
		for failAt, failed := 1, true; failed; failAt++ {
			var mu sync.Mutex
			root, p, steps := t.TempDir(), newSyncedDisk(never), 0
			d := open(t, root+"/builds", Options{BeforeStep: func(step Step, path string) error {
				mu.Lock()
				defer mu.Unlock()
				if steps++; steps != failAt {
					return p.beforeStep(step, path)
				}
				if info, err := os.Stat(path); step == StepSync && err == nil && !info.IsDir() {
					// Linux may drop the pages that it could not write.
					return errors.Join(errno, os.Truncate(path, 0), os.Truncate(path, info.Size()))
				}
				return errno
			}})
			c, err := fetch(d, s, "")
			if failed = steps >= failAt; err != nil && errors.Is(err, ErrNoSpace) != (errno == syscall.ENOSPC) {
				t.Errorf("step %d failed with %v, and was reported as: %v", failAt, errno, err)
			}
			if c == nil {
				c, err = d.Begin(s.Manifest, signature, "")
				check(t, err)
			}
			for i := range s.Manifest.NumChunks() {
				check(t, put(c, s, i))
			}
			t.Log(errno, "at step", failAt)
			wantWhole(t, c)
			p.wantSurvival(t, root, c)
		}
	}
}

func TestSyncingOverlapsTheDownload(t *testing.T) {
	s, synced := program(t, make([]byte, flushEveryBytes+1)), make(chan struct{})
	once := sync.OnceFunc(func() { close(synced) })
	d := open(t, t.TempDir(), Options{BeforeStep: func(step Step, path string) error {
		if step == StepSync && filepath.Base(path) == "server" {
			once()
		}
		return nil
	}})
	c, err := d.Begin(s.Manifest, signature, "")
	check(t, err)
	for i := range s.Manifest.NumChunks() - 1 {
		check(t, put(c, s, i))
	}
	<-synced
	mustFetch(t, d, s)
}

func TestFileCutShortWhileItIsVerified(t *testing.T) {
	var armed atomic.Bool
	d := open(t, t.TempDir(), Options{BeforeStep: func(step Step, path string) error {
		if step == StepRead && filepath.Base(path) == "server" && armed.Load() {
			return os.Truncate(path, 0)
		}
		return nil
	}})
	c := mustFetch(t, d, sampleTree(t))
	armed.Store(true)
	wantError(t, c.Verify(t.Context()), ErrMissing)
}
