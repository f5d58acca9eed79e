package cache

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

func TestTreeArrivesWhateverTheUmask(t *testing.T) {
	s := sampleTree(t)
	for _, umask := range []int{0, 0o077} {
		old := syscall.Umask(umask)
		c, err := fetch(open(t, t.TempDir()+"/builds", Options{}), s, "")
		syscall.Umask(old)
		check(t, err)
		wantWhole(t, c)
		check(t, c.Verify(t.Context()))
		for dir, n := c.Dir(), 0; n < 3; dir, n = filepath.Dir(dir), n+1 {
			if info, err := os.Stat(dir); err != nil || info.Mode().Perm() != 0o755 {
				t.Errorf("with umask %o, %s does not have mode 755 (error %v)", umask, dir, err)
			}
		}
	}
}

func TestBuildWithoutChunksIsWholeAtOnce(t *testing.T) {
	mustFetch(t, open(t, t.TempDir(), Options{}), program(t, nil))
}

func TestNothingIsHeldUntilVerified(t *testing.T) {
	s := sampleTree(t)
	c, err := open(t, t.TempDir(), Options{}).Begin(s.Manifest, signature, "")
	check(t, err)
	for _, i := range []int{-1, 0, 4} {
		wantError(t, c.PutPiece(i, random(9, chunk)), ErrBadPiece)
		_, err := c.Piece(i, "", nil)
		wantError(t, err, ErrMissing)
	}
	wantError(t, c.Verify(t.Context()), ErrMissing)
	if c.HeldBytes() != 0 {
		t.Errorf("holds %v", c.Have())
	}
}

func TestRestartKeepsExactlyTheGoodChunks(t *testing.T) {
	s, dir := sampleTree(t), t.TempDir()
	c, err := open(t, dir, Options{}).Begin(s.Manifest, signature, "")
	check(t, err)
	check(t, errors.Join(put(c, s, 0), put(c, s, 1), put(c, s, 3)))
	flip(t, c.Dir()+"/bin/server", chunk+5)

	d := open(t, dir, Options{})
	c, ok := d.Get(s.Manifest.ID())
	if !ok || !slices.Equal(c.Have(), []bool{true, false, false, true}) || !proto.Equal(c.Signature(), signature) {
		t.Fatalf("after a restart the copy is %+v", c)
	}
	mustFetch(t, d, s)
}

func TestDamageIsFoundAndRepaired(t *testing.T) {
	s := sampleTree(t)
	for name, c := range map[string]struct {
		harm func(dir string) error
		lost bool
	}{
		"flipped bit":   {func(dir string) error { flip(t, dir+"/etc/b", 7); return nil }, true},
		"truncated":     {func(dir string) error { return os.Truncate(dir+"/bin/server", chunk) }, true},
		"file removed":  {func(dir string) error { return os.Remove(dir + "/etc/a") }, true},
		"build removed": {func(dir string) error { return os.RemoveAll(filepath.Dir(dir)) }, true},
		"folder is now a link": {func(dir string) error {
			return errors.Join(os.Rename(dir+"/bin", dir+"/../elsewhere"), os.Symlink("../elsewhere", dir+"/bin"))
		}, true},
		"grown":          {func(dir string) error { return os.Truncate(dir+"/bin/server", 9*chunk) }, false},
		"made writable":  {func(dir string) error { return os.Chmod(dir+"/bin/server", 0o777) }, false},
		"record flipped": {func(dir string) error { flip(t, dir+"/../record", 11); return nil }, false},
		"link turned": {func(dir string) error {
			return errors.Join(os.Remove(dir+"/run"), os.Symlink("/bin/sh", dir+"/run"))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			kept := mustFetch(t, open(t, dir, Options{}), s)
			var heard atomic.Bool
			defer kept.Watch(func(i int) { heard.CompareAndSwap(false, !kept.Has(i)) })()
			check(t, c.harm(kept.Dir()))

			err := kept.Verify(t.Context())
			if errors.Is(err, ErrMissing) != c.lost || heard.Load() != c.lost || kept.IsWhole() == c.lost {
				t.Fatalf("Verify gave %v; a loss was announced: %v; whole: %v", err, heard.Load(), kept.IsWhole())
			}
			for i := range s.Manifest.NumChunks() {
				check(t, put(kept, s, i))
			}
			wantWhole(t, kept)
			if again, ok := open(t, dir, Options{}).Get(s.Manifest.ID()); !ok || !again.IsWhole() {
				t.Error("the repair did not survive a restart")
			}
		})
	}
}

func TestBitFlippedDuringTheDownloadNeverRuns(t *testing.T) {
	s, d := sampleTree(t), open(t, t.TempDir(), Options{})
	c, err := d.Begin(s.Manifest, signature, "")
	check(t, err)
	check(t, put(c, s, 0))
	flip(t, c.Dir()+"/bin/server", 0)
	_, err = fetch(d, s, "")
	check(t, err)
	wantError(t, c.Verify(t.Context()), ErrMissing)
}

func TestDamagedBytesAreNeverServed(t *testing.T) {
	c := mustFetch(t, open(t, t.TempDir(), Options{}), sampleTree(t))
	flip(t, c.Dir()+"/bin/server", 0)
	_, err := c.Piece(0, "", nil)
	wantError(t, err, ErrMissing)
	if c.Has(0) || c.IsWhole() {
		t.Error("the damaged chunk is still held")
	}

	flip(t, filepath.Join(c.files.tree.dir, piecesName), 20)
	piece, err := c.Piece(3, "", nil)
	check(t, err)
	_, err = c.Manifest().Decode(3, piece, nil)
	check(t, err)
}

func TestDamagedRecordCostsOnlyTheManifest(t *testing.T) {
	s, dir := sampleTree(t), t.TempDir()
	c := mustFetch(t, open(t, dir, Options{}), s)
	flip(t, filepath.Join(c.files.tree.dir, recordName), 150)
	d := open(t, dir, Options{})
	if ids := d.List(); len(ids) != 0 {
		t.Fatalf("lists %v", ids)
	}
	c, err := d.Begin(s.Manifest, signature, "")
	check(t, err)
	wantWhole(t, c)
}

func TestPiecesAreForwardedAsTheyCame(t *testing.T) {
	data := text(chunk)
	c, err := open(t, t.TempDir(), Options{}).Begin(program(t, data).Manifest, signature, "")
	check(t, err)
	// zstd passes over an empty skippable frame, which no encoder here would write.
	marked := append(artifact.Encode(data, nil), 0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0)
	check(t, c.PutPiece(0, marked))
	if piece, err := c.Piece(0, "", nil); err != nil || !bytes.Equal(piece, marked) {
		t.Errorf("the piece was encoded again (error %v)", err)
	}
}

func TestChunksOnThisDiskAreNotFetched(t *testing.T) {
	data, dir := random(1, 4*chunk), t.TempDir()
	base := mustFetch(t, open(t, dir, Options{}), program(t, data))
	flip(t, base.Dir()+"/server", 0)
	next := program(t, slices.Concat(data[:chunk], data[3*chunk:], random(2, chunk), data[chunk:2*chunk]))
	c, err := open(t, dir, Options{}).Begin(next.Manifest, signature, base.Manifest().ID())
	check(t, err)
	if want := []bool{false, true, false, true}; !slices.Equal(c.Have(), want) {
		t.Errorf("begins with %v, want %v", c.Have(), want)
	}
}

func TestAWriteProtectedBuildIsStillRepaired(t *testing.T) {
	s := sampleTree(t)
	d := open(t, t.TempDir(), Options{WriteProtect: true})
	c := mustFetch(t, d, s)
	path := c.Dir() + "/bin/server"
	verifyProtected := func() {
		t.Helper()
		check(t, c.Verify(t.Context()))
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o555 || !c.files.untouched() {
			t.Fatalf("after Verify the program's file is %v (error %v), and untouched is %t", info, err, c.files.untouched())
		}
	}
	verifyProtected()

	check(t, os.Chmod(path, 0o755))
	flip(t, path, 5)
	wantError(t, c.Verify(t.Context()), ErrMissing)
	_, err := fetch(d, s, "")
	check(t, err)
	verifyProtected()
}

func TestRunningProgramIsRepaired(t *testing.T) {
	shell, err := os.ReadFile("/bin/sh")
	check(t, err)
	s := program(t, append(shell, random(1, 2*chunk)...))
	d := open(t, t.TempDir(), Options{})
	c := mustFetch(t, d, s)
	flip(t, c.Dir()+"/server", s.Manifest.Size()-1)

	running := &exec.Cmd{Path: c.Dir() + "/server", Args: []string{"sh", "-c", "read line"}}
	input, err := running.StdinPipe()
	check(t, err)
	if err := running.Start(); errors.Is(err, os.ErrPermission) {
		t.Skip("programs cannot be run from the temporary folder")
	} else {
		check(t, err)
	}
	wantError(t, c.Verify(t.Context()), ErrMissing)
	mustFetch(t, d, s)
	_, err = input.Write([]byte("\n"))
	check(t, errors.Join(err, running.Wait()))
}

func TestSpaceIsCheckedFirstAndPromisedOnce(t *testing.T) {
	d := open(t, t.TempDir(), Options{})
	d.disk.statfs = func(_ string, stat *syscall.Statfs_t) error {
		stat.Bsize, stat.Bavail = 1, spareBytes+6*chunk
		return nil
	}
	first, second := program(t, random(1, 4*chunk)), program(t, random(2, 4*chunk))
	_, err := d.Begin(first.Manifest, signature, "")
	check(t, err)
	_, err = d.Begin(second.Manifest, signature, "")
	wantError(t, err, ErrNoSpace)
	check(t, d.Keep(nil))
	mustFetch(t, d, second)
}

func TestKeepRemovesTheRest(t *testing.T) {
	dir := t.TempDir()
	d, old := open(t, dir, Options{}), sampleTree(t)
	kept, gone := mustFetch(t, d, program(t, text(99))), mustFetch(t, d, old)
	check(t, os.MkdirAll(filepath.Join(dir, strings.Repeat("0", 64), treeName), 0o755)) // A crash left this before it had a record.
	check(t, d.Keep([]string{kept.Manifest().ID()}))

	wantError(t, put(gone, old, 3), ErrCollected)
	wantError(t, gone.Verify(t.Context()), ErrCollected)
	if entries, _ := os.ReadDir(dir); len(entries) != 1 || len(d.List()) != 1 || gone.IsWhole() {
		t.Errorf("%v are left on disk, and %v listed", entries, d.List())
	}
	wantWhole(t, kept)
	mustFetch(t, d, old)
}

// An agent reports damage if a build that is still listed loses a chunk while it is being checked.
func TestBuildsAreUnlistedBeforeKeepDropsAnyChunk(t *testing.T) {
	d := open(t, t.TempDir(), Options{})
	var dropped atomic.Int32
	for seed := range byte(2) {
		c := mustFetch(t, d, program(t, random(seed, chunk)))
		defer c.Watch(func(int) {
			dropped.Add(1)
			if listed := d.List(); len(listed) > 0 {
				t.Errorf("a chunk was dropped while %v were listed", listed)
			}
		})()
	}
	check(t, d.Keep(nil))
	if dropped.Load() == 0 {
		t.Error("no chunk was dropped")
	}
}

func TestKeepLeavesWhatTheCacheDidNotMake(t *testing.T) {
	dir := t.TempDir()
	others := []string{"notes", "release-1.0/app.tar", "trash-old/app.tar", strings.Repeat("a", 64), strings.Repeat("b", 64) + "/app.tar"}
	for _, name := range others {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		check(t, os.WriteFile(filepath.Join(dir, name), nil, 0o644))
	}
	check(t, open(t, dir, Options{}).Keep(nil))
	for _, name := range others {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestVerifyFindsAChangeThatKeepsTheChecksums(t *testing.T) {
	data := random(1, 4*chunk)
	c := mustFetch(t, open(t, t.TempDir(), Options{}), program(t, data))
	// Adding a multiple of both CRC-32 polynomials changes neither CRC.
	for i := range 33 {
		for j := range 33 {
			data[100+(i+j)/8] ^= byte(uint64(0x1db710641)>>i&1) & byte(uint64(0x105ec76f1)>>j&1) << ((i + j) % 8)
		}
	}
	check(t, os.WriteFile(c.Dir()+"/server", data, 0o755))
	wantError(t, c.Verify(t.Context()), ErrMissing)
}

func TestTheBackgroundCheckReadsTheDiskAndNotThePageCache(t *testing.T) {
	c := mustFetch(t, open(t, t.TempDir(), Options{}), program(t, random(1, 40*chunk+1)))
	bytesFromDisk := func(read func()) int64 {
		var before, after syscall.Rusage
		check(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		read()
		check(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		return int64(after.Inblock-before.Inblock) * 512
	}
	// A file system in memory has no disk to read, and then this is zero too.
	uncached := bytesFromDisk(func() {
		c.cache.disk.evict(c.Dir() + "/server")
		check(t, c.Scrub(t.Context()))
	})
	if read := bytesFromDisk(func() { check(t, c.ScrubDisk(t.Context())) }); read < min(uncached, c.manifest.Size())/2 {
		t.Errorf("it read %d bytes from the disk, of %d", read, uncached)
	}
	flip(t, c.Dir()+"/server", 40*chunk)
	wantError(t, c.ScrubDisk(t.Context()), ErrMissing)
}

func TestEverythingAtOnce(t *testing.T) {
	s := program(t, slices.Concat(random(1, 20*chunk), text(20*chunk)))
	d := open(t, t.TempDir(), Options{})
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for range 10 {
				c, err := fetch(d, s, "")
				if err == nil {
					_, err = c.Piece(30, "", nil)
				}
				if err == nil {
					err = c.Verify(t.Context())
				}
				if err != nil && !errors.Is(err, ErrCollected) && !errors.Is(err, ErrMissing) {
					t.Error(err)
				}
				if err := d.Keep(nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	mustFetch(t, d, s)
}

func FuzzParseRecord(f *testing.F) {
	record, err := encodeRecord(sampleTree(f).Manifest, signature)
	check(f, err)
	f.Add(record)
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, _, err := parseRecord(b); err == nil && !bytes.HasSuffix(b, m.Bytes()) {
			t.Fatal("the manifest is not the record's")
		}
	})
}

func TestPiecesAreDiscardedWhenTheDiskIsFull(t *testing.T) {
	s := program(t, text(4*chunk))
	full := func(step Step, path string) error {
		if _, err := os.Stat(filepath.Dir(path) + "/../" + piecesName); step == StepWrite && err == nil {
			return syscall.ENOSPC
		}
		return nil
	}
	mustFetch(t, open(t, t.TempDir(), Options{BeforeStep: full}), s)
}

func TestIdlePiecesAreDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := mustFetch(t, open(t, t.TempDir(), Options{}), program(t, text(chunk)))
		_, err := os.Stat(c.encoder.pieces.path)
		check(t, err)
		time.Sleep(pieceCacheLife + time.Second)
		_, err = os.Stat(c.encoder.pieces.path)
		wantError(t, err, os.ErrNotExist)
	})
}

func TestWhatIsDoneToFilesAfterAVerificationShows(t *testing.T) {
	for name, tamper := range map[string]func(path string){
		"a write, with the time set back": func(path string) {
			info, err := os.Stat(path)
			check(t, err)
			flip(t, path, 0)
			check(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		},
		"another mode": func(path string) { check(t, os.Chmod(path, 0o400)) },
		"a removal":    func(path string) { check(t, os.Remove(path)) },
	} {
		c := mustFetch(t, open(t, t.TempDir(), Options{}), sampleTree(t))
		if c.files.untouched() {
			t.Error("a build that was never read back passes")
		}
		if check(t, c.Verify(t.Context())); !c.files.untouched() {
			t.Error("a build that was just read back does not pass")
		}
		time.Sleep(20 * time.Millisecond) // A file system's clock may tick only a hundred times a second.
		if tamper(c.Dir() + "/bin/server"); c.files.untouched() {
			t.Errorf("%s goes unnoticed", name)
		}
	}
}

func TestAWriteToAPartThatVerifyHasReadIsFound(t *testing.T) {
	s := program(t, random(1, 4<<20))
	var left atomic.Int64
	c := mustFetch(t, open(t, t.TempDir(), Options{BeforeStep: func(step Step, path string) error {
		if step == StepRead && strings.Contains(path, treeName) && left.Add(-1) == 0 {
			flip(t, path, 0)
		}
		return nil
	}}), s)
	time.Sleep(20 * time.Millisecond) // for the file system's clock
	left.Store(int64(s.Manifest.NumChunks()))
	wantError(t, c.Verify(t.Context()), ErrMissing)
}

// The agent asks Verify whether damage may have caused a crash, and a small chunk can be fetched again before Verify returns.
func TestVerifyReportsDamageThatIsRepairedMeanwhile(t *testing.T) {
	s := sampleTree(t)
	c := mustFetch(t, open(t, t.TempDir(), Options{}), s)
	flip(t, c.Dir()+"/bin/server", 0)
	c.files.changed = func(set *chunkSet, i int) {
		if !c.Has(i) {
			check(t, put(c, s, i))
		}
	}
	wantError(t, c.Verify(t.Context()), ErrMissing)
	check(t, c.Verify(t.Context()))
}

func TestAStoreDoesNotShowWhetherAnotherServiceHasAChunk(t *testing.T) {
	d, secret := open(t, t.TempDir(), Options{Seed: true}), random(1, 2*chunk)
	begin := func(service string, s *artifact.Source) *Copy {
		body, err := proto.Marshal(&api.BuildSignature{Build: s.Manifest.ID(), Service: service})
		check(t, err)
		c, err := d.Begin(s.Manifest, &api.Signed{Body: body}, "")
		check(t, err)
		return c
	}
	private := program(t, secret)
	check(t, put(begin("shop", private), private, 0))
	if begin("thief", program(t, secret[:chunk])).Has(0) {
		t.Error("the store confirms another service's guess")
	}
	if !begin("shop", program(t, secret[:chunk+1])).Has(0) {
		t.Error("the service's own next build does not get the chunk")
	}
}

func TestABuildThatHasStoppedArrivingGivesUpItsRoom(t *testing.T) {
	dir, abandoned, next := t.TempDir(), program(t, random(1, 8*chunk)), program(t, random(2, 8*chunk))
	synctest.Test(t, func(t *testing.T) {
		d := open(t, dir, Options{Seed: true})
		withRoom(d, spareBytes+12*chunk)
		c, err := d.Begin(abandoned.Manifest, signature, "")
		check(t, err)
		time.Sleep(time.Hour)
		check(t, put(c, abandoned, 0))
		_, err = d.Begin(next.Manifest, signature, "")
		wantError(t, err, ErrNoSpace)
		time.Sleep(time.Hour)
		_, err = d.Begin(abandoned.Manifest, signature, "") // Offering it again is not enough.
		check(t, err)
		mustFetch(t, d, next)
	})
}
