package cache

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
)

// spoilers do something to every file in a folder, or to the folder.
var spoilers = map[string]func(t *testing.T, dir string){
	"two blocks": eachFile(func(t *testing.T, path string) {
		flip(t, path, sizeOf(path)/4)
		flip(t, path, sizeOf(path)-1)
	}),
	"overwritten": eachFile(func(t *testing.T, path string) { check(t, os.WriteFile(path, random(9, int(sizeOf(path))), 0o644)) }),
	"cut short":   eachFile(func(t *testing.T, path string) { check(t, os.Truncate(path, sizeOf(path)/2)) }),
	"files gone":  eachFile(func(t *testing.T, path string) { check(t, os.Remove(path)) }),
	"folder gone": func(t *testing.T, dir string) { check(t, os.RemoveAll(dir)) },
}

func eachFile(spoil func(t *testing.T, path string)) func(*testing.T, string) {
	return func(t *testing.T, dir string) {
		check(t, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
				spoil(t, path)
			}
			return err
		}))
	}
}

func TestAnyDamageToOneBaseCostsAHostNoBuild(t *testing.T) {
	// In the longer history the base under the newest build has just been assembled, and its link has ended.
	for _, n := range []int{4, hostLinks + 2} {
		builds := relinks(t, n, 8)
		sound := open(t, t.TempDir(), withMemory(t))
		top := fetchChain(t, sound, builds)
		for base := top.base(); base != nil; base = base.base() {
			for name, spoil := range spoilers {
				for _, suffix := range []string{"", mirrorSuffix} {
					t.Run(fmt.Sprintf("%d builds, %d links%s, %s", n, base.Links(), suffix, name), func(t *testing.T) {
						dir := t.TempDir()
						check(t, os.CopyFS(dir, os.DirFS(sound.dir)))
						spoil(t, filepath.Join(dir, base.id()+suffix))
						d := open(t, dir, withMemory(t)) // A reboot empties the memory.
						check(t, d.Keep(idsOf(builds[n-2:]...)))
						for _, good := range builds[n-2:] {
							check(t, get(t, d, good).Verify(t.Context()))
						}
					})
				}
			}
		}
	}
}

func TestTheBackgroundCheckReplacesADamagedMirror(t *testing.T) {
	builds := relinks(t, 3, 8)
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			d := open(t, t.TempDir(), withMemory(t))
			top := fetchChain(t, d, builds)
			bases := idsOf(builds[:2]...)
			for _, id := range bases {
				spoil(t, filepath.Join(d.dir, id+mirrorSuffix))
			}
			check(t, top.ScrubDisk(t.Context()))
			for _, id := range bases {
				check(t, os.RemoveAll(filepath.Join(d.dir, id)))
			}
			check(t, get(t, open(t, d.dir, withMemory(t)), builds[2]).Verify(t.Context()))
		})
	}
}

func TestAMirrorGoesWithItsBuild(t *testing.T) {
	d := open(t, t.TempDir(), withMemory(t))
	fetchChain(t, d, relinks(t, 3, 8))
	check(t, d.Keep(nil))
	if left, _ := os.ReadDir(d.dir); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

// The build comes again, on another base and in a shorter link, after a removal that left its mirror behind.
func TestAnOldMirrorDoesNotSpoilANewLink(t *testing.T) {
	builds, d := relinks(t, 4, 8), open(t, t.TempDir(), withMemory(t))
	mustFetch(t, d, builds[0])
	for _, pair := range [][2]int{{2, 0}, {3, 2}, {1, 0}} {
		_, err := fetchOn(d, builds[pair[0]], builds[pair[1]])
		check(t, err)
	}
	d.background.Wait()
	mirror, aside := filepath.Join(d.dir, builds[2].Manifest.ID()+mirrorSuffix), t.TempDir()+"/mirror"
	check(t, os.Rename(mirror, aside))
	check(t, d.Keep(idsOf(builds[1])))
	check(t, os.Rename(aside, mirror))
	c, err := fetchOn(d, builds[2], builds[1])
	check(t, err)
	d.background.Wait()
	if c.mirrorBytes() > 0 {
		t.Error("the old mirror is still there")
	}
	wantChunks(t, get(t, open(t, d.dir, withMemory(t)), builds[2]))
}

func TestMirrorsGiveWayOnlyToABuildThatThenFits(t *testing.T) {
	builds, d := relinks(t, 2, 16), open(t, t.TempDir(), withMemory(t))
	base := fetchChain(t, d, builds).base()
	withRoom(d, spareBytes+chunk)
	for _, c := range []struct {
		chunks int
		stays  bool
	}{{32, true}, {8, false}} {
		_, _ = d.Begin(program(t, random(2, c.chunks*chunk)).Manifest, signature, "")
		if stays := base.mirrorBytes() > 0; stays != c.stays {
			t.Errorf("after a build of %d chunks the mirror is there: %v", c.chunks, stays)
		}
	}
	if base.protect(true); base.mirrorBytes() > 0 {
		t.Error("the mirror was written again to a full disk")
	}
}

// Something else fills the disk after the build has been admitted.
func TestMirrorsGiveWayToABuildThatHasBegun(t *testing.T) {
	builds, o := relinks(t, 3, 16), withMemory(t)
	var mirrored atomic.Pointer[Copy] // The disk is full for as long as this has its mirror.
	full := func() bool { return mirrored.Load() != nil && mirrored.Load().mirrorBytes() > 0 }
	o.BeforeStep = func(step Step, _ string) error {
		if step == StepWrite && full() {
			return syscall.ENOSPC
		}
		return nil
	}
	d := open(t, t.TempDir(), o)
	bottom := fetchChain(t, d, builds[:2]).base()
	c, err := d.Begin(builds[2].Manifest, signature, builds[1].Manifest.ID())
	check(t, err)
	d.background.Wait()
	mirrored.Store(bottom)
	withRoom(d, spareBytes)
	check(t, putOn(c, builds[2], builds[1]))
	wantChunks(t, c)
}

// An earlier agent kept parity files beside a base.
func TestADamagedBuildWithParityFilesIsRemoved(t *testing.T) {
	d, s := open(t, t.TempDir(), Options{}), program(t, random(1, chunk))
	dir := mustFetch(t, d, s).files.tree.dir
	check(t, os.WriteFile(filepath.Join(dir, "tree.parity"), nil, 0o600))
	check(t, os.Truncate(filepath.Join(dir, recordName), 10))
	check(t, open(t, d.dir, Options{}).Keep(nil))
	if left, _ := os.ReadDir(d.dir); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
