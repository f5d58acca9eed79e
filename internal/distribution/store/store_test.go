package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
)

const buildBytes = 4 << 20

func twoStores(t *testing.T, options ...func(*rigStore)) (r *rig, east, west *rigStore, b *build) {
	t.Parallel()
	r = newRig(t)
	// West comes first in the member list, and the builder is in the east.
	west, east = r.store("west", options...), r.store("east", options...)
	return r, east, west, newBuild(t, random(buildBytes))
}

// stall blocks a store's disk halfway through a build. It returns a channel that signals that moment, and a function
// that unblocks the disk.
func stall(s *rigStore, b *build) (halfway <-chan struct{}, resume func(error)) {
	var writes atomic.Int64
	var result error
	reached, resumed := make(chan struct{}), make(chan struct{})
	half := int64(b.source.Manifest.NumChunks() / 2)
	s.onDisk(func(step cache.Step) error {
		if step != cache.StepWrite {
			return nil
		}
		if n := writes.Add(1); n < half {
			return nil
		} else if n == half {
			close(reached)
		}
		<-resumed
		return result
	})
	var once sync.Once
	resume = func(err error) { once.Do(func() { result = err; close(resumed) }) }
	s.rig.t.Cleanup(func() { resume(nil) })
	return reached, resume
}

// background starts an upload, and returns a function that waits for it to succeed.
func background(r *rig, b *build) (wait func() publish.Progress) {
	var last publish.Progress
	p, done := r.register(b), make(chan error, 1)
	go func() { done <- p.Upload(r.t.Context(), func(p publish.Progress) { last = p }) }()
	return func() publish.Progress {
		r.t.Helper()
		must(r.t, <-done)
		return last
	}
}

func TestOneUploadReachesTwoRegions(t *testing.T) {
	r, east, west, b := twoStores(t)
	if last := r.publish(b); last.Store != "east" || last.Done != buildBytes {
		t.Errorf("the upload ended with %+v", last)
	}
	east.awaitStored(b)
	west.awaitStored(b)
}

func TestABuildWithNoBytes(t *testing.T) {
	r, _, west, _ := twoStores(t)
	b := newBuild(t, nil)
	r.publish(b)
	west.awaitStored(b)
}

func TestOnlyWhatIsLackingIsSent(t *testing.T) {
	r, east, _, b := twoStores(t)
	r.publish(b)
	if sent := r.publish(b).Sent; sent != 0 {
		t.Errorf("the same build again took %d bytes", sent)
	}
	edited := newBuild(t, slices.Concat(b.content[:1000], random(10), b.content[1010:]))
	if sent := r.publish(edited).Sent; sent > 2*int64(b.source.Manifest.ChunkBytes()) {
		t.Errorf("an edit of ten bytes took %d", sent)
	}
	east.awaitStored(edited)
}

func TestNothingIsListedBeforeItIsSynced(t *testing.T) {
	r, east, west, b := twoStores(t)
	synced := make(chan struct{})
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepSync {
			<-synced
		}
		return nil
	})
	done := make(chan error, 1)
	p := r.register(b)
	go func() { done <- p.Upload(t.Context(), nil) }()
	// If west gets the whole build, east must have every chunk and be seeding before the upload is over.
	west.awaitStored(b)
	if east.lists(b.id) || len(done) > 0 {
		t.Error("east vouched for a build that it had not synced")
	}
	close(synced)
	must(t, <-done)
	east.awaitStored(b)
}

func TestAStoreLostDuringAPublish(t *testing.T) {
	for name, wiped := range map[string]bool{"returns with its disk": false, "returns wiped": true} {
		t.Run(name, func(t *testing.T) {
			r, east, west, b := twoStores(t)
			halfway, resume := stall(east, b)
			wait := background(r, b)
			<-halfway
			resume(syscall.EIO)
			if east.stop(); wiped {
				east.wipe()
			}
			if last := wait(); last.Store != "west" {
				t.Errorf("the upload ended with %+v", last)
			}
			west.awaitStored(b)
			east.disk.Store(nil)
			east.start()
			east.awaitStored(b)
		})
	}
}

func TestCorruptionDuringAPublish(t *testing.T) {
	r, east, west, b := twoStores(t, scrubOften)
	west.stop()
	halfway, resume := stall(east, b)
	wait := background(r, b)
	<-halfway
	// Chunks are stored in parallel, so any one of them, even the first, may be among those that the stall holds up.
	var at int
	await(t, "a chunk on disk", func() bool {
		found, _ := os.ReadFile(east.path(b))
		for at = 0; at < len(found); at += b.source.Manifest.ChunkBytes() {
			if slices.Equal(found[at:][:100], b.content[at:][:100]) {
				return true
			}
		}
		return false
	})
	flip(t, east.path(b), int64(at)+5)
	resume(nil)
	wait()
	// No other store has the chunk, so only the publisher, which is still waiting, can repair it.
	west.start()
	must(t, r.register(b).AwaitReady(t.Context()))
	east.awaitStored(b)
	west.awaitStored(b)
}

func TestTheOnlyCopyIsWipedBeforeItSpreads(t *testing.T) {
	r, east, west, b := twoStores(t)
	west.stop()
	r.publish(b)
	east.wipe()
	east.start()
	west.start()
	must(t, r.register(b).AwaitReady(t.Context()))
	east.awaitStored(b)
	west.awaitStored(b)
}

func TestDamageIsReportedAndRepaired(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, path string){
		"a flipped byte": func(t *testing.T, path string) { flip(t, path, buildBytes/2) },
		"a short file":   func(t *testing.T, path string) { must(t, os.Truncate(path, 100)) },
		"no file":        func(t *testing.T, path string) { must(t, os.Remove(path)) },
		"no folder": func(t *testing.T, path string) {
			must(t, os.Rename(filepath.Join(path, "../.."), filepath.Join(t.TempDir(), "gone")))
		},
	} {
		t.Run(name+" while it runs", func(t *testing.T) {
			r, east, west, b := twoStores(t, scrubOften)
			r.publish(b)
			east.awaitStored(b)
			west.awaitStored(b)
			// With the other store away, the damage must show.
			west.stop()
			damage(t, east.path(b))
			await(t, "east to withdraw the build", func() bool { return !east.lists(b.id) })
			west.start()
			east.awaitStored(b)
		})
		t.Run(name+" while it is down", func(t *testing.T) {
			r, east, west, b := twoStores(t)
			r.publish(b)
			west.awaitStored(b)
			west.stop()
			damage(t, west.path(b))
			west.start()
			west.awaitStored(b)
			east.awaitStored(b)
		})
	}
}

func TestDamageIsReportedEvenIfItIsRepairedBeforeTheScrubEnds(t *testing.T) {
	r, east, west, b := twoStores(t, scrubOften)
	r.publish(b)
	east.awaitStored(b)
	west.awaitStored(b)
	repaired := func() bool {
		found, _ := os.ReadFile(east.path(b))
		return slices.Equal(found, b.content)
	}
	// The scrub is slow until the chunk is back, as it is in a large build.
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepRead && !repaired() {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	flip(t, east.path(b), 5)
	await(t, "the repair", repaired)
	await(t, "the damage to be logged", func() bool { return east.logged("a build is damaged") })
}

func TestBuildsThatHaveGoneDoNotDelayTheScrub(t *testing.T) {
	t.Parallel()
	builds, err := cache.Open(t.TempDir(), cache.Options{Seed: true})
	must(t, err)
	defer builds.Close()
	stored := func(content []byte) *cache.Copy {
		m := newBuild(t, content).source.Manifest
		c, err := builds.Begin(m, &api.Signed{}, "")
		must(t, err)
		for i := range m.NumChunks() {
			must(t, c.PutPiece(i, content[m.ChunkOffset(i):][:m.ChunkLen(i)]))
		}
		return c
	}
	s, passing, kept := &store{scrubs: scrubPacer{line: make(chan struct{}, 1)}}, stored(make([]byte, 10e6)), stored(random(1000))

	// Scrubbing them all would take 500 s, and they are removed after one.
	life, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for range 5000 {
		s.running.Go(func() { _ = s.awaitDamage(life, passing, nil) })
	}
	s.running.Wait()

	flip(t, filepath.Join(kept.Dir(), "program"), 5)
	patience, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.awaitDamage(patience, kept, nil); !errors.Is(err, cache.ErrMissing) {
		t.Errorf("waiting for the damage to be found ended with %v", err)
	}
}

func TestAReadFindsDamageBeforeTheScrub(t *testing.T) {
	r, east, west, b := twoStores(t)
	west.stop()
	r.publish(b)
	east.awaitStored(b)
	flip(t, east.path(b), 5)
	west.start()
	await(t, "east to withdraw the build", func() bool { return !east.lists(b.id) })
	if west.lists(b.id) {
		t.Error("west lists a build of which nobody has a sound copy")
	}
}

func TestAChunkThatWasRefusedOnceIsAskedForAgain(t *testing.T) {
	r, east, west, b := twoStores(t)
	west.stop()
	r.publish(b)
	east.awaitStored(b)
	var reads atomic.Int64
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepRead && reads.Add(1) == 10 {
			return syscall.EMFILE
		}
		return nil
	})
	west.start()
	west.awaitStored(b)
}

func TestTwoDamagedStoresRepairEachOther(t *testing.T) {
	r, east, west, b := twoStores(t)
	r.publish(b)
	west.awaitStored(b)
	east.stop()
	west.stop()
	flip(t, east.path(b), 0)
	flip(t, west.path(b), buildBytes-1)
	east.start()
	west.start()
	east.awaitStored(b)
	west.awaitStored(b)
}

func TestAWipedStoreFillsAgain(t *testing.T) {
	r, east, west, b := twoStores(t)
	r.publish(b)
	west.awaitStored(b)
	east.wipe()
	east.start()
	east.awaitStored(b)
}

func TestAFolderBucketOutlivesTheDataFolder(t *testing.T) {
	r, east, west, b := twoStores(t, func(s *rigStore) { s.cfg.Bucket = t.TempDir() })
	west.stop()
	r.publish(b)
	east.wipe()
	east.start()
	west.start()
	west.awaitStored(b)
}

func TestAFullDisk(t *testing.T) {
	r, east, west, b := twoStores(t)
	_, resume := stall(east, b)
	resume(syscall.ENOSPC)
	if last := r.publish(b); last.Store != "west" {
		t.Errorf("the upload ended with %+v", last)
	}
	west.awaitStored(b)
	if east.lists(b.id) {
		t.Error("east lists a build that did not fit")
	}
	east.disk.Store(nil)
	east.awaitStored(b)
}

func TestEveryDiskFullSaysSo(t *testing.T) {
	r, _, _, b := twoStores(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var tries atomic.Int64
	for _, s := range r.stores {
		s.onDisk(func(cache.Step) error {
			if s.node.Name == "east" && tries.Add(1) > 5 {
				cancel()
			}
			return syscall.ENOSPC
		})
	}
	err := r.register(b).Upload(ctx, nil)
	if err == nil || !strings.Contains(err.Error(), "store east") || !strings.Contains(err.Error(), "space") {
		t.Errorf("the upload ended with %v", err)
	}
}

func TestAFailedSyncIsNotASync(t *testing.T) {
	r, east, west, b := twoStores(t)
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepSync {
			return syscall.EIO
		}
		return nil
	})
	if last := r.publish(b); last.Store != "west" || east.lists(b.id) {
		t.Errorf("the upload ended with %+v, and east lists it: %v", last, east.lists(b.id))
	}
	west.awaitStored(b)
	east.disk.Store(nil)
	east.awaitStored(b)
}

func TestUnlistedBuildsGoAndCanComeBack(t *testing.T) {
	r, east, west, old := twoStores(t, func(s *rigStore) { s.testOptions.grace = time.Second })
	kept := newBuild(t, random(buildBytes))
	r.publish(old)
	r.publish(kept)
	west.awaitStored(old)
	r.list(kept.id)
	for _, s := range r.stores {
		await(t, "the old build to go", func() bool {
			_, err := os.Stat(s.path(old))
			return errors.Is(err, fs.ErrNotExist) && !s.lists(old.id)
		})
		s.awaitStored(kept)
	}
	r.publish(old)
	east.awaitStored(old)
	west.awaitStored(old)
}

func TestAnUploadDoesNotWaitForOldBuildsToBeDeleted(t *testing.T) {
	r := newRig(t)
	east := r.store("east", func(s *rigStore) { s.testOptions.grace = time.Second })
	r.publish(newBuild(t, random(buildBytes)))
	var deleting atomic.Bool
	finishDeleting := make(chan struct{})
	defer close(finishDeleting)
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepRemove && !deleting.Swap(true) {
			<-finishDeleting
		}
		return nil
	})
	r.list()
	await(t, "the store to begin deleting", deleting.Load)

	small := newBuild(t, []byte("hi"))
	go r.register(small).Upload(t.Context(), nil)
	east.awaitStored(small)
}

func TestAFileThatChangesIsNotBlamedOnTheStore(t *testing.T) {
	r, _, _, b := twoStores(t)
	flip(t, b.path, buildBytes/2)
	if err := r.register(b).Upload(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "changed") {
		t.Errorf("the upload ended with %v", err)
	}
}

// BenchmarkUpload times a fresh build from the first byte until it is synced. TMPDIR chooses the disk.
func BenchmarkUpload(b *testing.B) {
	const size = 200e6
	b.SetBytes(size)
	r := newRig(b)
	r.store("east")
	for b.Loop() {
		b.StopTimer()
		fresh := newBuild(b, random(size))
		syscall.Sync()
		b.StartTimer()
		r.publish(fresh)
	}
}

func TestARestartedStoreNamesTheBuildsThatItHasYetToCheck(t *testing.T) {
	r, sound, damaged := newRig(t), newBuild(t, random(1000)), newBuild(t, random(1000))
	east := r.store("east")
	r.publish(sound)
	r.publish(damaged)
	east.stop()
	flip(t, east.path(damaged), 5)
	slowDisk := make(chan struct{})
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepRead {
			<-slowDisk
		}
		return nil
	})
	east.start()
	unchecked := func() int { return len(east.inventory().Unchecked) }
	if n := unchecked(); n != 2 {
		t.Errorf("it names %d builds", n)
	}
	close(slowDisk)
	east.awaitStored(sound)
	await(t, "both to be checked", func() bool { return unchecked() == 0 })
}
