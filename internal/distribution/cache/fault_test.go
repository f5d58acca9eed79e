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

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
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

// A chainTest takes a cache through the life of a chain: two links are added, the lower is assembled on disk, and its
// base is removed. The first build is there from the start.
type chainTest struct {
	builds  []*artifact.Source
	options func() Options
	whole   []*artifact.Source // the builds that have been reported whole, and are still wanted
}

func eachChainTest(t *testing.T, test func(*testing.T, *chainTest)) {
	for name, options := range map[string]func() Options{
		"store": func() Options { return Options{Seed: true} },
		"host":  func() Options { return withMemory(t) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, &chainTest{builds: relinks(t, 3, 3), options: options})
		})
	}
}

func (ct *chainTest) open(t *testing.T, root string, beforeStep func(Step, string) error) *Cache {
	options := ct.options()
	options.BeforeStep = beforeStep
	return open(t, root+"/builds", options)
}

// start returns a folder that has the first build, and a model of its disk that has counted no step.
func (ct *chainTest) start(t *testing.T, cutAt int) (root string, p *syncedDisk) {
	root, p, ct.whole = t.TempDir(), newSyncedDisk(never), nil
	mustFetch(t, ct.open(t, root, p.beforeStep), ct.builds[0])
	p.steps, p.cutAt = 0, cutAt
	return root, p
}

// run takes every step that is left, and reports whether none failed.
func (ct *chainTest) run(d *Cache) bool {
	defer d.background.Wait()
	for n := 1; n < 3; n++ {
		if c, err := fetchOn(d, ct.builds[n], ct.builds[n-1]); err != nil || !c.IsWhole() {
			return false
		}
		ct.whole = append(ct.whole, ct.builds[n])
	}
	middle, _ := d.Get(ct.builds[1].Manifest.ID())
	return middle.assembleOnDisk() == nil && d.Keep(idsOf(ct.builds[1:]...)) == nil
}

// powerCut checks that every build which was reported whole still is, with no help, and returns what is left of the disk.
func (ct *chainTest) powerCut(t *testing.T, root string, p *syncedDisk) *Cache {
	t.Helper()
	after := t.TempDir()
	p.restore(t, root, after)
	d := ct.open(t, after, nil)
	for _, s := range ct.whole {
		wantChunks(t, get(t, d, s))
	}
	return d
}

func TestPowerCutAtEveryStepOfAChain(t *testing.T) {
	eachChainTest(t, func(t *testing.T, ct *chainTest) {
		for cutAt, finished := 0, false; !finished; cutAt++ {
			root, p := ct.start(t, cutAt)
			finished = ct.run(ct.open(t, root, p.beforeStep))
			if !ct.run(ct.powerCut(t, root, p)) {
				t.Fatalf("it cannot go on after a power cut at step %d", cutAt)
			}
		}
	})
}

func TestKillAtEveryStepOfAChainAndThenAPowerCut(t *testing.T) {
	eachChainTest(t, func(t *testing.T, ct *chainTest) {
		for cutAt, finished := 0, false; !finished; cutAt++ {
			root, p := ct.start(t, cutAt)
			finished, p.cutAt = ct.run(ct.open(t, root, p.beforeStep)), never
			if !ct.run(ct.open(t, root, p.beforeStep)) {
				t.Fatalf("it cannot go on after a kill at step %d", cutAt)
			}
			ct.powerCut(t, root, p)
		}
	})
}

func TestEveryStepOfAChainMayFailOnce(t *testing.T) {
	eachChainTest(t, func(t *testing.T, ct *chainTest) {
		for failAt, failed := int64(1), true; failed; failAt++ {
			var steps atomic.Int64
			root, p := ct.start(t, never)
			d := ct.open(t, root, func(step Step, path string) error {
				if steps.Add(1) != failAt {
					return p.beforeStep(step, path)
				}
				if info, err := os.Stat(path); step == StepSync && err == nil && !info.IsDir() {
					// Linux may drop the pages that it could not write.
					return errors.Join(syscall.EIO, os.Truncate(path, 0), os.Truncate(path, info.Size()))
				}
				return syscall.EIO
			})
			// A failed read counts as damage, so any of the builds may have to be fetched again.
			for try := 0; !ct.run(d) || !get(t, d, ct.builds[1]).IsWhole(); try++ {
				if try == 2 {
					t.Fatalf("it cannot go on after step %d failed", failAt)
				}
			}
			failed = steps.Load() >= failAt
			ct.powerCut(t, root, p)
		}
	})
}

// The base has lost a chunk, and has it back but not synced, since it lacks another.
func TestALinkIsNotWholeBeforeItsBaseIsSynced(t *testing.T) {
	ct := &chainTest{builds: relinks(t, 2, 16), options: func() Options { return Options{Seed: true} }}
	root, p := ct.start(t, never)
	d := ct.open(t, root, p.beforeStep)
	c := fetchChain(t, d, ct.builds)
	base, file := c.base(), c.base().Dir()+"/server"
	flip(t, file, 3*chunk)
	flip(t, file, 9*chunk)
	check(t, p.beforeStep(StepSync, file))
	wantError(t, c.Scrub(t.Context()), ErrMissing)
	check(t, put(base, ct.builds[0], 3))
	check(t, putOn(c, ct.builds[1], ct.builds[0]))
	wantChunks(t, c)
	ct.whole = ct.builds[1:]
	ct.powerCut(t, root, p)
}

// A build that stops being a link before it is whole is the base of one that is whole.
func TestALinkEndsOnlyOnceItsFilesAreSynced(t *testing.T) {
	ct := &chainTest{builds: relinks(t, 3, 16), options: func() Options { return withMemory(t) }}
	root, p := ct.start(t, never)
	d := ct.open(t, root, p.beforeStep)
	top := fetchChain(t, d, ct.builds)
	middle := top.base()
	middle.link.Load().drop(3, 4)
	check(t, putOn(top, ct.builds[2], ct.builds[1]))
	check(t, middle.assembleOnDisk())
	check(t, d.Keep(idsOf(ct.builds[2])))
	check(t, p.beforeStep(StepSync, d.dir))
	ct.whole = ct.builds[2:]
	ct.powerCut(t, root, p)
}

func TestALinkSurvivesAFailureToEndIt(t *testing.T) {
	ct := &chainTest{builds: relinks(t, 2, 16), options: func() Options { return Options{Seed: true} }}
	root, p := ct.start(t, never)
	var failing atomic.Bool
	d := ct.open(t, root, func(step Step, path string) error {
		if step == StepSync && filepath.Base(path) == linkName && failing.Swap(false) {
			return syscall.EIO
		}
		return p.beforeStep(step, path)
	})
	c, err := d.Begin(ct.builds[1].Manifest, signature, ct.builds[0].Manifest.ID())
	check(t, err)
	failing.Store(true)
	wantError(t, c.assembleOnDisk(), syscall.EIO)
	check(t, putOn(c, ct.builds[1], ct.builds[0]))
	ct.whole = ct.builds[1:]
	ct.powerCut(t, root, p)
}

func TestOnlyAHostUsesWhatItFindsOnADiskThatCannotSync(t *testing.T) {
	readOnly := func() error { return syscall.EROFS }
	hangs := func() error { <-t.Context().Done(); return syscall.EIO }
	for name, c := range map[string]struct {
		sync  func() error
		store bool
	}{"read-only host": {readOnly, false}, "hanging host": {hangs, false}, "read-only store": {readOnly, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, s := t.TempDir(), sampleTree(t)
			mustFetch(t, open(t, dir, Options{}), s)
			found, _ := open(t, dir, Options{Seed: c.store, BeforeStep: func(step Step, _ string) error {
				if step == StepRead {
					return nil
				}
				return c.sync()
			}}).Get(s.Manifest.ID())
			if err := found.Verify(t.Context()); (err != nil) != c.store {
				t.Fatalf("Verify returned %v", err)
			}
		})
	}
}
