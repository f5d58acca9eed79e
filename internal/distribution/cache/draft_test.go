package cache

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// inDrafts is a program of nine chunks, with drafts of one and of three.
func inDrafts(t testing.TB, data []byte) (first, second, build *artifact.Source) {
	path := filepath.Join(t.TempDir(), "server")
	check(t, os.WriteFile(path, data[:9*chunk], 0o755))
	build, err := artifact.CutInDrafts(path, func(draft *artifact.Source) { first, second = second, draft })
	check(t, err)
	return first, second, build
}

// fetchEach fetches all that each draft or build names, and returns the last copy.
func fetchEach(d *Cache, base string, sources ...*artifact.Source) (c *Copy, err error) {
	for _, s := range sources {
		c, err = d.Begin(s.Manifest, signature, base)
		for i := 0; err == nil && i < s.Manifest.Hashed(); i++ {
			err = put(c, s, i)
		}
		if err != nil {
			break
		}
	}
	return c, err
}

func wantFolders(t *testing.T, d *Cache, want int) {
	t.Helper()
	if entries, _ := os.ReadDir(d.dir); len(entries) != want {
		t.Fatalf("the cache has %v, want %d folders", entries, want)
	}
}

func TestABuildInheritsItsDraftsWithNoSecondReadOrWrite(t *testing.T) {
	first, second, build := inDrafts(t, random(1, 9*chunk))
	var reads, writes atomic.Int32
	d := open(t, t.TempDir(), Options{BeforeStep: func(step Step, path string) error {
		if counter := map[Step]*atomic.Int32{StepRead: &reads, StepWrite: &writes}[step]; counter != nil &&
			filepath.Base(path) == "server" {
			counter.Add(1)
		}
		return nil
	}})
	c, err := fetchEach(d, "", first, second, build)
	check(t, err)
	wantWhole(t, c)
	wantFolders(t, d, 1)
	if reads.Load() != 0 || writes.Load() != 9 {
		t.Errorf("9 chunks took %d reads and %d writes", reads.Load(), writes.Load())
	}
	check(t, d.Keep([]string{build.Manifest.ID()}))
	check(t, c.Verify(t.Context()))
}

func TestADraftIsNeverWhole(t *testing.T) {
	_, draft, build := inDrafts(t, make([]byte, 9*chunk)) // Even though an unwritten file reads as these very bytes.
	dir := t.TempDir()
	c, err := fetchEach(open(t, dir, Options{}), "", draft)
	check(t, err)
	wantError(t, put(c, build, 3), ErrBadPiece)
	wantError(t, c.Verify(t.Context()), ErrMissing)

	d := open(t, dir, Options{})
	mustFetch(t, d, build)
	c, _ = d.Get(draft.Manifest.ID())
	wantError(t, c.Verify(t.Context()), ErrMissing)
}

func TestADraftLivesOnAsAViewOfItsHeir(t *testing.T) {
	first, second, build := inDrafts(t, random(1, 9*chunk))
	d := open(t, t.TempDir(), Options{})
	draft, err := d.Begin(second.Manifest, signature, "")
	check(t, err)
	heir, err := d.Begin(build.Manifest, signature, "")
	check(t, err)
	check(t, errors.Join(put(draft, second, 0), put(heir, build, 1), put(heir, build, 8)))
	late, err := d.Begin(first.Manifest, signature, "")
	check(t, err)
	wantFolders(t, d, 1)

	for c, want := range map[*Copy][]int{late: {0}, draft: {0, 1}, heir: {0, 1, 8}} {
		for i, held := range c.Have() {
			if held != slices.Contains(want, i) {
				t.Errorf("the copy with %d hashes has %v, want %v", c.manifest.Hashed(), c.Have(), want)
			}
			if piece, _ := c.Piece(i, "", nil); held && !c.manifest.Matches(i, piece) {
				t.Errorf("the copy with %d hashes does not serve chunk %d", c.manifest.Hashed(), i)
			}
		}
	}
}

func TestAnotherBuildInheritsNothing(t *testing.T) {
	data := random(1, 9*chunk)
	_, draft, _ := inDrafts(t, data)
	data[2*chunk]++
	d := open(t, t.TempDir(), Options{})
	_, err := fetchEach(d, "", draft)
	check(t, err)
	mustFetch(t, d, program(t, data))
	wantFolders(t, d, 2)
}

func TestDamageToADraftIsFoundBeforeAStart(t *testing.T) {
	_, draft, build := inDrafts(t, random(1, 9*chunk))
	d := open(t, t.TempDir(), Options{})
	c, err := fetchEach(d, "", draft)
	check(t, err)
	flip(t, c.path(0), 5)
	c, err = fetchEach(d, "", build)
	check(t, err)
	wantError(t, c.Verify(t.Context()), ErrMissing)
	mustFetch(t, d, build)
}

// Otherwise a host would pass on whole chunks in place of the deltas that it got for the draft.
func TestDeltasAreInherited(t *testing.T) {
	data := random(1, 9*chunk)
	old := program(t, data)
	for i := 0; i < len(data); i += 256 {
		data[i]++
	}
	_, draft, build := inDrafts(t, data)
	store, host := open(t, t.TempDir(), Options{Seed: true}), open(t, t.TempDir(), Options{})
	t.Cleanup(func() { check(t, store.Keep(nil)) })
	<-store.warm(mustFetch(t, store, old)).done
	mustFetch(t, host, old)
	base := old.Manifest.ID()
	seed, err := fetchEach(store, base, draft)
	check(t, err)
	c, err := host.Begin(draft.Manifest, signature, base)
	check(t, err)
	delta, err := seed.Piece(0, base, nil)
	check(t, errors.Join(err, c.PutPiece(0, delta)))

	heir, err := host.Begin(build.Manifest, signature, base)
	check(t, err)
	for _, c := range []*Copy{c, heir} {
		if piece, err := c.Piece(0, base, nil); !slices.Equal(piece, delta) || len(piece) > chunk/10 {
			t.Fatalf("the host got %d bytes, and passes on %d (%v)", len(delta), len(piece), err)
		}
	}
}

func TestADraftGivesUpItsRoomToABuild(t *testing.T) {
	d := open(t, t.TempDir(), Options{})
	d.disk.statfs = func(_ string, stat *syscall.Statfs_t) error {
		stat.Bsize, stat.Bavail = 1, spareBytes+12*chunk
		return nil
	}
	_, draft, _ := inDrafts(t, random(1, 9*chunk))
	_, err := fetchEach(d, "", draft)
	check(t, err)
	_, err = d.Begin(program(t, random(2, 9*chunk)).Manifest, signature, "")
	check(t, err)
	_, err = fetchEach(d, "", draft)
	wantError(t, err, ErrNoSpace)
	wantFolders(t, d, 1)
}

func TestPiecesComeAndGoWhileADraftIsInherited(t *testing.T) {
	first, second, build := inDrafts(t, random(1, 9*chunk))
	for range 50 {
		d := open(t, t.TempDir(), Options{})
		var all sync.WaitGroup
		for _, s := range []*artifact.Source{first, second, build} {
			all.Go(func() {
				if c, err := fetchEach(d, "", s); err != nil {
					t.Error(err)
				} else if piece, err := c.Piece(0, "", nil); err == nil && !s.Manifest.Matches(0, piece) {
					t.Error("wrong bytes were served")
				}
			})
		}
		all.Wait()
		mustFetch(t, d, build)
	}
}

func TestCrashAtEveryStepOfADraftedBuild(t *testing.T) {
	first, second, build := inDrafts(t, random(1, 9*chunk))
	for cutAt, finished := 0, false; !finished; cutAt++ {
		root, p := t.TempDir(), newPlatter(cutAt)
		c, err := fetchEach(open(t, root+"/builds", Options{BeforeStep: p.beforeStep}), "", first, second, build)
		if finished = err == nil; finished {
			p.wantSurvival(t, root, c)
		}

		// After a power cut, and after a kill that a power cut then follows.
		after := t.TempDir()
		p.restore(t, root, after)
		mustFetch(t, open(t, after+"/builds", Options{}), build)
		p.cutAt = never
		d := open(t, root+"/builds", Options{BeforeStep: p.beforeStep})
		p.wantSurvival(t, root, mustFetch(t, d, build))
		check(t, d.Keep([]string{build.Manifest.ID()}))
		wantFolders(t, d, 1)
	}
}

func TestAFailedRenameCostsOnlyTheHeadStart(t *testing.T) {
	_, draft, build := inDrafts(t, random(1, 9*chunk))
	c, err := fetchEach(open(t, t.TempDir(), Options{BeforeStep: func(step Step, _ string) error {
		return map[Step]error{StepRename: syscall.EIO}[step]
	}}), "", draft, build)
	check(t, err)
	wantWhole(t, c)
}

func TestAFailedSyncOfADraftIsNotLostOnItsHeir(t *testing.T) {
	_, draft, build := inDrafts(t, random(1, 9*chunk))
	syncing, fail := make(chan struct{}), make(chan struct{})
	d := open(t, t.TempDir(), Options{BeforeStep: func(step Step, path string) error {
		if step != StepSync || !strings.HasSuffix(path, draft.Manifest.ID()+"/tree/server") {
			return nil
		}
		// Linux drops the pages that it could not write.
		err := errors.Join(syscall.EIO, os.Truncate(path, 0), os.Truncate(path, 9*chunk))
		close(syncing)
		<-fail
		return err
	}})
	c, err := fetchEach(d, "", draft)
	check(t, err)
	c.markDirty(c.path(0), 0, flushEveryBytes)
	check(t, c.settle())
	<-syncing
	time.AfterFunc(50*time.Millisecond, func() { close(fail) }) // Time for an heir that does not wait to go wrong.
	mustFetch(t, d, build)
}
