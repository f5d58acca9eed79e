package cache

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	smallFiles     = 600
	smallFileBytes = 1000
)

// manyFiles is a build of one large file and many small ones. The edits replace the contents of some.
func manyFiles(t testing.TB, edits map[string][]byte) *artifact.Source {
	files := map[string][]byte{"large": random(1, 5*chunk+7), "empty": nil}
	for i := range smallFiles {
		files[fmt.Sprintf("lib/%03d", i)] = slices.Concat(fmt.Appendf(nil, "%03d", i), random(2, smallFileBytes-3))
	}
	dir := t.TempDir()
	check(t, os.Mkdir(dir+"/lib", 0o755))
	for _, set := range []map[string][]byte{files, edits} {
		for name, data := range set {
			check(t, os.WriteFile(filepath.Join(dir, name), data, 0o644))
		}
	}
	s, err := artifact.Cut(dir)
	check(t, err)
	return s
}

func oneEdit(t testing.TB) *artifact.Source {
	return manyFiles(t, map[string][]byte{"lib/300": random(3, smallFileBytes)})
}

func fetchOnto(t *testing.T, base *Copy, s *artifact.Source) *Copy {
	t.Helper()
	c, err := fetch(base.cache, s, base.Manifest().ID())
	check(t, err)
	wantWhole(t, c)
	return c
}

func isShared(t *testing.T, a, b *Copy, name string) bool {
	first, err1 := os.Stat(filepath.Join(a.Dir(), name))
	second, err2 := os.Stat(filepath.Join(b.Dir(), name))
	check(t, errors.Join(err1, err2))
	return os.SameFile(first, second)
}

func TestUnchangedFilesAreLinkedAndNotWritten(t *testing.T) {
	var writes atomic.Int64
	base := mustFetch(t, open(t, t.TempDir(), Options{BeforeStep: func(step Step, _ string) error {
		if step == StepWrite {
			writes.Add(1)
		}
		return nil
	}}), manyFiles(t, nil))
	writes.Store(0)
	next := fetchOnto(t, base, oneEdit(t))

	wantWhole(t, base)
	if !isShared(t, base, next, "large") || !isShared(t, base, next, "lib/599") || isShared(t, base, next, "lib/300") {
		t.Error("the wrong files are shared")
	}
	if n := writes.Load(); n > 2*chunk/smallFileBytes {
		t.Errorf("one changed file took %d writes", n)
	}
	check(t, base.cache.Keep([]string{next.Manifest().ID()}))
	check(t, next.Verify(t.Context()))
}

// The two builds have the same stream of bytes, and so the same chunks, but divide it differently among the files.
func TestAFileThatHasMovedWithinAChunkIsNotLinked(t *testing.T) {
	build := func(a, b, c string) *artifact.Source {
		dir := t.TempDir()
		for name, data := range map[string]string{"a": a, "b": b, "c": c} {
			check(t, os.WriteFile(filepath.Join(dir, name), []byte(data), 0o644))
		}
		s, err := artifact.Cut(dir)
		check(t, err)
		return s
	}
	base := mustFetch(t, open(t, t.TempDir(), Options{}), build("1", "23", "45"))
	fetchOnto(t, base, build("12", "34", "5"))
}

func TestADamagedFileIsNotLinked(t *testing.T) {
	base := mustFetch(t, open(t, t.TempDir(), Options{}), manyFiles(t, nil))
	flip(t, base.Dir()+"/large", 2*chunk)
	if next := fetchOnto(t, base, oneEdit(t)); isShared(t, base, next, "large") {
		t.Error("the damaged file is shared")
	}
}

func TestDamageToASharedFileIsFoundByBothBuilds(t *testing.T) {
	for _, name := range []string{"large", "lib/007"} {
		base, edited := mustFetch(t, open(t, t.TempDir(), Options{}), manyFiles(t, nil)), oneEdit(t)
		next := fetchOnto(t, base, edited)
		check(t, errors.Join(base.Verify(t.Context()), next.Verify(t.Context())))
		time.Sleep(20 * time.Millisecond) // for the file system's clock
		flip(t, filepath.Join(base.Dir(), name), 9)
		for _, c := range []*Copy{base, next} {
			if c.files.untouched() {
				t.Errorf("the write to %s goes unnoticed", name)
			}
			wantError(t, c.Verify(t.Context()), ErrMissing)
		}

		// The base mends itself from the next build, once that has fetched the chunk.
		fetchOnto(t, base, edited)
		_, err := base.cache.Begin(base.Manifest(), signature, edited.Manifest.ID())
		check(t, err)
		check(t, errors.Join(base.Verify(t.Context()), next.Verify(t.Context())))
	}
}

func TestLinkingAFileDoesNotSpoilAVerification(t *testing.T) {
	base := mustFetch(t, open(t, t.TempDir(), Options{}), manyFiles(t, nil))
	check(t, base.Verify(t.Context()))
	time.Sleep(20 * time.Millisecond) // for the file system's clock
	fetchOnto(t, base, oneEdit(t))
	if !base.files.untouched() {
		t.Error("the base would have to be read again")
	}
}

// pretendExt4 has the cache believe that it may sync the whole file system, whichever the test runs on.
func pretendExt4(d *Cache) {
	d.disk.statfs = func(path string, stat *syscall.Statfs_t) error {
		err := syscall.Statfs(path, stat)
		stat.Type = 0xef53
		return err
	}
}

func TestManyFilesAreSyncedTogether(t *testing.T) {
	var syncs, syncsOfAll atomic.Int64
	d := open(t, t.TempDir(), Options{BeforeStep: func(step Step, _ string) error {
		if step == StepSync {
			syncs.Add(1)
		}
		if step == StepSyncAll && syncsOfAll.Add(1) == 1 {
			return syscall.EIO
		}
		return nil
	}})
	pretendExt4(d)
	s := manyFiles(t, nil)
	c, err := fetch(d, s, "")
	wantError(t, err, syscall.EIO)
	if c.HeldBytes() != 0 {
		t.Errorf("%d bytes are still held after a failed sync, which may have lost any of them", c.HeldBytes())
	}
	base := mustFetch(t, d, s)
	fetchOnto(t, base, oneEdit(t))
	if syncs.Load() != 0 || syncsOfAll.Load() != 3 {
		t.Errorf("there were %d syncs of files, and %d of the file system", syncs.Load(), syncsOfAll.Load())
	}
}

// mountNew makes a file system on a loop device, and returns its folder.
func mountNew(t *testing.T, kind string) string {
	known, _ := os.ReadFile("/proc/filesystems")
	if _, err := exec.LookPath("mkfs." + kind); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and mkfs." + kind)
	}
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	check(t, errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, 400<<20)))
	for _, command := range [][]string{{"mkfs." + kind, image}, {"mount", "-o", "loop", image, dir}} {
		out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		if err != nil && !strings.Contains(string(known), kind) {
			t.Skip("needs a kernel with " + kind)
		} else if err != nil {
			t.Fatalf("%v: %v\n%s", command, err, out)
		}
	}
	t.Cleanup(func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

func TestUnchangedChunksAreCloned(t *testing.T) {
	const size = 40 << 20
	for _, kind := range []string{"xfs", "btrfs"} {
		t.Run(kind, func(t *testing.T) {
			dir, data := mountNew(t, kind), random(1, size+5)
			base := mustFetch(t, open(t, dir+"/builds", Options{}), program(t, data))
			free := func() int64 {
				check(t, base.cache.disk.syncAll(dir))
				bytes, err := base.cache.disk.free(dir)
				check(t, err)
				return bytes
			}
			before := free()
			data[size/2]++
			next := fetchOnto(t, base, program(t, data))
			if used := before - free(); used > size/10 {
				t.Errorf("one changed byte took %d bytes of the disk", used)
			}

			flip(t, next.Dir()+"/server", 0)
			wantError(t, next.Verify(t.Context()), ErrMissing)
			check(t, base.Verify(t.Context()))
		})
	}
}
