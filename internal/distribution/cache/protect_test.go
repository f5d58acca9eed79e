package cache

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

// spoilers each damage a file in a way that parity must mend.
var spoilers = map[string]func(t *testing.T, path string){
	"four blocks": func(t *testing.T, path string) {
		for quarter := range int64(4) {
			flip(t, path, (sizeOf(path)-1)*quarter/3)
		}
	},
	"a chunk overwritten": func(t *testing.T, path string) {
		n := min(sizeOf(path), chunk)
		check(t, disk{}.write(path, random(9, int(n)), (sizeOf(path)-n)/3))
	},
	"a chunk cut off": func(t *testing.T, path string) { check(t, os.Truncate(path, max(sizeOf(path)-chunk, 0))) },
	"small files gone": func(t *testing.T, path string) {
		if sizeOf(path) <= chunk {
			check(t, os.Remove(path))
		}
	},
}

// spoilEach damages every parity file in a folder, or every other file.
func spoilEach(t *testing.T, dir string, parity bool, spoil func(*testing.T, string)) {
	check(t, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 && strings.HasSuffix(path, paritySuffix) == parity {
			spoil(t, path)
		}
		return err
	}))
}

func TestDamageToEveryBaseCostsAHostNoBuild(t *testing.T) {
	// In the longer history the base under the newest build has just been assembled, and its link has ended.
	for _, n := range []int{4, folderLinks + 2} {
		builds := relinks(t, n, 8)
		sound := open(t, t.TempDir(), withMemory(t))
		top := fetchChain(t, sound, builds)
		for name, spoil := range spoilers {
			for _, parity := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d builds, %s, parity %v", n, name, parity), func(t *testing.T) {
					dir := t.TempDir()
					check(t, os.CopyFS(dir, os.DirFS(sound.dir)))
					for base := top.base(); base != nil; base = base.base() {
						spoilEach(t, filepath.Join(dir, base.id()), parity, spoil)
					}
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

func TestTheBackgroundCheckReplacesDamagedParity(t *testing.T) {
	builds := relinks(t, 3, 8)
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			d := open(t, t.TempDir(), withMemory(t))
			top := fetchChain(t, d, builds)
			spoilEach(t, d.dir, true, spoil)
			check(t, top.ScrubDisk(t.Context()))
			spoilEach(t, d.dir, true, func(t *testing.T, path string) {
				if !(part{parity: path, size: max(readParityHead(path).Size, 1)}).hasParity(true) {
					t.Errorf("%s is still damaged", path)
				}
			})
			for _, id := range idsOf(builds[:2]...) {
				spoilEach(t, filepath.Join(d.dir, id), false, spoilers["a chunk overwritten"])
			}
			check(t, get(t, open(t, d.dir, withMemory(t)), builds[2]).Verify(t.Context()))
		})
	}
}

func TestParityIsASmallPartOfALargeBuild(t *testing.T) {
	for size, chunk := range map[int64]int64{20e6: 128 << 10, 200e6: 128 << 10, 10e9: 1 << 20} {
		if parity := shapeFor(size, chunk).fileBytes(); parity > size/20 {
			t.Errorf("%d bytes get %d of parity", size, parity)
		}
	}
}

func TestTheMirrorsOfAnEarlierVersionAreRemoved(t *testing.T) {
	builds, d := relinks(t, 2, 8), open(t, t.TempDir(), withMemory(t))
	mirror := fetchChain(t, d, builds).base().files.tree.dir + mirrorSuffix
	check(t, os.Mkdir(mirror, 0o755))
	check(t, os.WriteFile(filepath.Join(mirror, treeName+mirrorSuffix), random(1, 99), 0o600))
	d = open(t, d.dir, withMemory(t))
	check(t, d.Keep(idsOf(builds...)))
	if left, _ := os.ReadDir(d.dir); len(left) != len(builds) {
		t.Errorf("%v is left", left)
	}
	wantChunks(t, get(t, d, builds[1]))
}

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

// The next build is decoded from memory, so nothing else reads the link.
func TestDamageToALinkIsMendedBeforeItGetsParity(t *testing.T) {
	builds, d := relinks(t, 3, 8), open(t, t.TempDir(), withMemory(t))
	flipLastPiece(t, fetchChain(t, d, builds[:2]))
	top, err := fetchOn(d, builds[2], builds[1])
	check(t, err)
	d.background.Wait()
	wantChunks(t, top)
	d = open(t, d.dir, withMemory(t))
	for _, good := range builds[1:] {
		check(t, get(t, d, good).Verify(t.Context()))
	}
}

func TestALinkIsMendedAfterAPowerCutDuringItsAssembly(t *testing.T) {
	builds, d := relinks(t, 3, 8), open(t, t.TempDir(), withMemory(t))
	base := fetchChain(t, d, builds).base()
	check(t, base.files.writer.layOut())
	flipLastPiece(t, base)
	d = open(t, d.dir, withMemory(t))
	for _, good := range builds[1:] {
		check(t, get(t, d, good).Verify(t.Context()))
	}
}

func TestParityFromMemoryIsTheSameAsFromTheDisk(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/a", text(900), 0o644))
	check(t, os.WriteFile(dir+"/b", random(1, hugePageBytes+99), 0o644))
	check(t, os.WriteFile(dir+"/c", random(2, chunk+5), 0o644))
	s, err := artifact.Cut(dir)
	check(t, err)
	parityWith := func(o Options) []byte {
		c := mustFetch(t, open(t, t.TempDir(), o), s)
		if c.protect(false); c.IsInMemory() != o.Freeze {
			t.Fatal("the build is not where it should be")
		}
		parity, err := os.ReadFile(c.files.tree.part().parity)
		check(t, err)
		return parity
	}
	if !bytes.Equal(parityWith(freezing(t)), parityWith(Options{})) {
		t.Error("the two differ")
	}
}

func TestABuildThatIsStillArrivingGivesItsBaseNoParity(t *testing.T) {
	builds, d := relinks(t, 2, 4), open(t, t.TempDir(), withMemory(t))
	base := mustFetch(t, d, builds[0])
	c, err := d.Begin(builds[1].Manifest, signature, base.id())
	check(t, err)
	if wantError(t, c.ScrubDisk(t.Context()), ErrMissing); base.files.tree.part().hasParity(false) {
		t.Error("the base has parity")
	}
}

func TestOneBadChunkInASharedFileCostsAHostNoBuild(t *testing.T) {
	older, newer := manyFiles(t, nil), oneEdit(t)
	for _, cutBeforeParity := range []bool{false, true} {
		dir := modelDir(t)
		// After a reboot an agent begins each good build on the other, and has no peer.
		reboot := func(d *Cache) *Cache {
			d.background.Wait()
			d = open(t, dir, Options{})
			for _, pair := range [][2]*artifact.Source{{newer, older}, {older, newer}} {
				c, err := d.Begin(pair[0].Manifest, signature, pair[1].Manifest.ID())
				check(t, err)
				check(t, c.Verify(t.Context()))
			}
			d.background.Wait()
			return d
		}
		d := open(t, dir, Options{})
		base := mustFetch(t, d, older)
		if !isShared(t, base, fetchOnto(t, base, newer), "large") {
			t.Fatal("the file is not shared")
		}
		if d.background.Wait(); cutBeforeParity {
			check(t, os.RemoveAll(base.files.tree.part().parity))
			d = reboot(d)
		}
		spoilers["a chunk overwritten"](t, base.Dir()+"/large")
		d = reboot(d)

		// Without a reboot, each finds the damage when it is to be started.
		spoilers["four blocks"](t, base.Dir()+"/large")
		good := []*Copy{get(t, d, older), get(t, d, newer)}
		for _, c := range good {
			wantError(t, c.Verify(t.Context()), ErrMissing)
		}
		for _, c := range append(good, good...) { // Each keeps trying, and only one has the parity.
			c.Salvage()
		}
		for _, c := range good {
			check(t, c.Verify(t.Context()))
		}
	}
}

// A checkpoint may be finished only after the next build has become a good one too.
func TestACheckpointHasParityBeforeItsLinkEnds(t *testing.T) {
	builds, options := relinks(t, 3, 3), withMemory(t)
	var base *Copy
	options.BeforeStep = func(step Step, path string) error {
		if base != nil && base.Links() == 0 && step != StepRead {
			return errDead
		}
		return nil
	}
	d := open(t, t.TempDir(), options)
	base = fetchChain(t, d, builds).base()
	check(t, base.checkpoint())
	d.background.Wait()
	spoilers["a chunk overwritten"](t, base.files.tree.path(0))
	d = open(t, d.dir, withMemory(t))
	for _, good := range builds[1:] {
		check(t, get(t, d, good).Verify(t.Context()))
	}
}
