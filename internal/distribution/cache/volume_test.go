package cache

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs"
	"github.com/fleetwave/fleetwave/internal/support/frozenfs/frozentest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func freezing(t testing.TB) Options {
	if _, err := frozenfs.Try(); err != nil {
		t.Skip("this needs root:", err)
	}
	return Options{MemoryBytes: 1 << 40, Freeze: true, HugePages: true}
}

// wantFrozen checks that the copy passes Verify, and that what a program would be given is the build and cannot be written to.
func wantFrozen(t testing.TB, c *Copy) frozenfs.Handle {
	t.Helper()
	check(t, c.Verify(t.Context()))
	_, handle := c.Location()
	mount, err := handle.Open()
	check(t, err)
	defer mount.Close()
	found := tree{manifest: c.manifest, rootAt: frozenfs.PathOf(mount)}
	for i := range c.manifest.NumChunks() {
		plain := make([]byte, c.manifest.ChunkLen(i))
		if err := found.read(plain, c.manifest.ChunkOffset(i)); err != nil || !c.manifest.Matches(i, plain) {
			t.Fatalf("chunk %d is wrong (error %v)", i, err)
		}
	}
	for _, f := range c.manifest.Files {
		path := frozenfs.PathOf(mount) + "/" + f.Path
		if err := os.Truncate(path, 0); !entryMatches(path, f) || (hasContents(f) && !errors.Is(err, unix.EROFS)) {
			t.Fatalf("%s is wrong, or can be changed (error %v)", f.Path, err)
		}
	}
	return handle
}

// flipThawed changes a bit through a mapping, which moves neither a file's mtime nor its ctime.
func flipThawed(t *testing.T, v *volume) {
	check(t, frozentest.Remount(v.fs.Dir(), "rw"))
	m, err := frozenfs.Map(v.tree.path(0), v.manifest.Size(), true)
	check(t, err)
	m.Bytes[3*chunk] ^= 1
	m.Close()
	check(t, frozentest.Remount(v.fs.Dir(), "ro"))
}

// flipUnseen changes a bit as failing memory would.
func flipUnseen(t *testing.T, v *volume) {
	flipThawed(t, v)
	v.versions = v.times()
}

func TestAFrozenBuildIsNotReadAgain(t *testing.T) {
	var reads atomic.Int64
	options := freezing(t)
	options.BeforeStep = func(step Step, _ string) error {
		if step == StepRead {
			reads.Add(1)
		}
		return nil
	}
	builds, d := relinks(t, 2, hugePageBytes/chunk), open(t, t.TempDir(), options)
	link := fetchChain(t, d, builds)
	wantLinks(t, link, 1)
	for _, c := range []*Copy{link.base(), link} {
		if v := c.volume(); v == nil || !v.fs.IsFrozen() || slices.Contains(v.proven, false) {
			t.Fatal("its last piece has not left the build frozen and hashed")
		}
		reads.Store(0)
		if wantFrozen(t, c); reads.Load() > 0 {
			t.Error("the disk was read")
		}
	}
}

func TestEveryKindOfEntryIsFrozen(t *testing.T) {
	d, base := open(t, t.TempDir(), freezing(t)), program(t, random(1, 2*chunk))
	mustFetch(t, d, base)
	c, err := fetch(d, sampleTree(t), base.Manifest.ID())
	check(t, err)
	wantFrozen(t, c)
}

func TestBadAndDuplicatePiecesNeverTouchAVerifiedChunk(t *testing.T) {
	builds, d := relinks(t, 2, 16), open(t, t.TempDir(), freezing(t))
	mustFetch(t, d, builds[0])
	c, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
	check(t, err)
	v, bad := c.volume(), random(7, chunk)
	var senders sync.WaitGroup
	for i := range 16 {
		good := deltaOf(builds[1], builds[0], i)
		for _, piece := range [][]byte{bad, good, bad, good, good[:len(good)/2], bad} {
			senders.Go(func() {
				if err := c.PutPiece(i, piece); err != nil && (bytes.Equal(piece, good) || !errors.Is(err, ErrBadPiece)) {
					t.Error(err)
				}
			})
		}
	}
	senders.Wait()
	// The disk loses a chunk, so that pieces come for one that is frozen.
	c.link.Load().drop(5, 6)
	wantError(t, c.PutPiece(5, bad), ErrBadPiece)
	check(t, putOn(c, builds[1], builds[0]))
	if wantFrozen(t, c); c.volume() != v {
		t.Error("the build had to be made again")
	}
}

func TestABuildThatMayHaveBeenWritableIsNotStarted(t *testing.T) {
	builds := relinks(t, 3, 16)
	for name, thaw := range map[string]func(*testing.T, *volume){
		"left writable": func(t *testing.T, v *volume) {
			check(t, frozentest.Remount(v.fs.Dir(), "rw"))
			if mount, err := v.fs.Handle().Open(); err == nil {
				mount.Close()
				t.Error("a start that has been ordered already would go ahead")
			}
		},
		"changed through a mapping": flipThawed,
	} {
		t.Run(name, func(t *testing.T) {
			c := fetchChain(t, open(t, t.TempDir(), freezing(t)), builds)
			before := wantFrozen(t, c)
			thaw(t, c.volume())
			if wantFrozen(t, c) == before {
				t.Error("it was not made again")
			}
			if mount, err := before.Open(); err == nil {
				mount.Close()
				t.Error("the old handle still leads somewhere")
			}
		})
	}
}

func TestAWriteBeforeTheFreezeIsFound(t *testing.T) {
	builds, d := relinks(t, 2, 16), open(t, t.TempDir(), freezing(t))
	mustFetch(t, d, builds[0])
	c, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
	check(t, err)
	check(t, put(c, builds[1], 0))
	check(t, disk{}.write(c.volume().tree.path(0), []byte("damage"), 0))
	check(t, putOn(c, builds[1], builds[0]))
	wantFrozen(t, c)
}

func TestABitThatFlipsInAFrozenBuildIsFound(t *testing.T) {
	c := fetchChain(t, open(t, t.TempDir(), freezing(t)), relinks(t, 3, 16))
	if !c.HashFrozen(t.Context()) {
		t.Fatal("a sound build fails the background hash")
	}
	if flipUnseen(t, c.volume()); c.HashFrozen(t.Context()) {
		t.Fatal("the background hash has missed it")
	}
	wantFrozen(t, c)

	flipUnseen(t, c.volume())
	c.cache.Doubt(c.id())
	wantError(t, c.Verify(t.Context()), ErrMissing)
	wantFrozen(t, c)
}

func TestAnAdoptedVolumeIsHashed(t *testing.T) {
	builds, options := relinks(t, 3, 16), freezing(t)
	first := fetchChain(t, open(t, t.TempDir(), options), builds)
	identity := func(h frozenfs.Handle) string { return strings.Fields(string(h))[2] }
	handle := wantFrozen(t, first)
	options.Frozen = map[string]frozenfs.Handle{first.id(): handle}
	if identity(wantFrozen(t, get(t, open(t, first.cache.dir, options), builds[2]))) != identity(handle) {
		t.Error("the build is in memory twice")
	}
	flipUnseen(t, first.volume())
	wantFrozen(t, get(t, open(t, first.cache.dir, options), builds[2]))
}

func TestALongChainIsFrozenAgainAfterAReboot(t *testing.T) {
	builds := relinks(t, hostLinks+1, 4)
	d := open(t, t.TempDir(), freezing(t))
	wantLinks(t, fetchChain(t, d, builds), hostLinks)
	d = open(t, d.dir, freezing(t))
	top := get(t, d, builds[hostLinks])
	if wantFrozen(t, top); top.base().link.Load().isHashed() {
		t.Error("a link was hashed on the way")
	}
	wantFrozen(t, get(t, d, builds[hostLinks-1]))
}

// The piece is a plain chunk, so it still decodes.
func TestDamageToALinkThatIsNotHashedShowsFurtherUp(t *testing.T) {
	builds, d := relinks(t, 4, 16), open(t, t.TempDir(), freezing(t))
	mustFetch(t, d, builds[0])
	middle, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
	check(t, err)
	check(t, put(middle, builds[1], 9))
	for n := 1; n < len(builds); n++ {
		_, err := fetchOn(d, builds[n], builds[n-1])
		check(t, err)
	}
	d.Close()
	check(t, middle.discardLinkParity())
	flip(t, linkPath(middle), int64(headBytes(middle.manifest))+chunk/2)

	d = open(t, d.dir, freezing(t))
	for _, s := range slices.Backward(builds[1:]) {
		c := get(t, d, s)
		if wantError(t, c.Verify(t.Context()), ErrMissing); c.Has(9) || !c.Has(0) {
			t.Errorf("it has %v", c.Have())
		}
	}
	top, err := fetchOn(d, builds[3], builds[2])
	check(t, err)
	wantFrozen(t, top)
}

func TestMemoryIsGivenBackWhenItIsShort(t *testing.T) {
	for name, options := range map[string]func(testing.TB) Options{"in a folder": withMemory, "frozen": freezing} {
		t.Run(name, func(t *testing.T) {
			var taken atomic.Int64
			builds, o := relinks(t, 4, 8), options(t)
			o.Memory = func() (int64, int64) { return 1 << 30, 1<<30 - taken.Load() }
			o.MayBeRunning = func(build string) bool { return build == builds[2].Manifest.ID() }
			d := open(t, t.TempDir(), o)
			running := fetchChain(t, d, builds[:3])
			idle := running.base()
			taken.Store(1<<30 - leastSpare/4)
			waittest.Poller(10*time.Millisecond, time.Minute)(t, "the idle build to leave", func() bool { return !idle.IsInMemory() })
			<-d.GaveMemoryBack()
			check(t, idle.PrepareToRun())
			wantLinks(t, idle, 0)
			wantRunnable(t, idle, d.dir)

			next, err := fetchOn(d, builds[3], builds[2])
			check(t, err)
			if wantLinks(t, next, 0); next.IsInMemory() || !running.IsInMemory() {
				t.Error("the wrong builds are in memory")
			}
		})
	}
}

func TestAHostThatRestartsWithoutRoomPreparesItsBuildsOnTheDisk(t *testing.T) {
	builds, o := relinks(t, 3, 8), withMemory(t)
	dir := fetchChain(t, open(t, t.TempDir(), o), builds).cache.dir
	o.MemoryDir, o.Memory = t.TempDir(), func() (int64, int64) { return 1 << 30, leastSpare }
	fallback := get(t, open(t, dir, o), builds[1])
	check(t, fallback.PrepareToRun())
	wantLinks(t, fallback, 0)
}

func TestAnOldSupervisorIsGivenAFolder(t *testing.T) {
	c := fetchChain(t, open(t, t.TempDir(), freezing(t)), relinks(t, 3, 8))
	wantFrozen(t, c)
	check(t, c.VerifyInFolder(t.Context()))
	wantWhole(t, c)
}

// Another agent takes the room just after this one has seen it.
func TestRoomThatHasGoneIsNotTaken(t *testing.T) {
	builds, o := relinks(t, 2, 8), freezing(t)
	var cache atomic.Pointer[Cache]
	o.Memory = func() (int64, int64) {
		if d := cache.Load(); d != nil && slices.ContainsFunc(d.all(), (*Copy).IsInMemory) {
			return 1 << 30, leastSpare
		}
		return 1 << 30, 1 << 30
	}
	d := open(t, t.TempDir(), o)
	cache.Store(d)
	mustFetch(t, d, builds[0])
	c, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
	check(t, err)
	<-d.GaveMemoryBack()
	check(t, putOn(c, builds[1], builds[0]))
	wantRunnable(t, c, d.dir)
}

func TestByDefaultOnlyLargeBuildsTakeMemoryThatIsClearlyFree(t *testing.T) {
	const size = leastAutoBytes
	large, small := program(t, make([]byte, size)), program(t, make([]byte, 2*hugePageBytes))
	for name, c := range map[string]struct {
		build            *artifact.Source
		total, available int64
		inMemory         bool
	}{
		"room": {large, 32 * size, 16 * size, true}, "a small build": {small, 32 * size, 16 * size, false},
		"a small host": {large, 11 * size, 11 * size, false}, "a busy host": {large, 64 * size, 22 * size, false},
	} {
		o := freezing(t)
		o.MemoryBytes, o.Memory = AutoMemory, func() (int64, int64) { return c.total, c.available }
		begun, err := open(t, t.TempDir(), o).Begin(c.build.Manifest, signature, "")
		if check(t, err); begun.IsInMemory() != c.inMemory {
			t.Errorf("%s: in memory is %v", name, begun.IsInMemory())
		}
	}
}

func TestAHostThatFreezesKeepsItsHardLinks(t *testing.T) {
	dir, d := t.TempDir(), open(t, t.TempDir(), freezing(t))
	check(t, os.WriteFile(dir+"/library", random(1, 4*chunk), 0o644))
	var base string
	var libraries []os.FileInfo
	for version := range byte(2) {
		check(t, os.WriteFile(dir+"/main", []byte{version}, 0o644))
		s, err := artifact.Cut(dir)
		check(t, err)
		c, err := fetch(d, s, base)
		check(t, err)
		wantRunnable(t, c, d.dir)
		library, err := os.Stat(c.Dir() + "/library")
		check(t, err)
		base, libraries = c.id(), append(libraries, library)
	}
	if !os.SameFile(libraries[0], libraries[1]) {
		t.Error("the library was written twice")
	}
}

// The power was cut before a plain piece reached the disk, and the build is too far from whole for its volume to be hashed.
func TestATornPieceIsNotServedFromMemory(t *testing.T) {
	builds, d := relinks(t, 2, 16), open(t, t.TempDir(), freezing(t))
	mustFetch(t, d, builds[0])
	c, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
	check(t, err)
	check(t, put(c, builds[1], 9))
	d.Close()
	flipLastPiece(t, c)

	c = get(t, open(t, d.dir, freezing(t)), builds[1])
	if wantError(t, c.Scrub(t.Context()), ErrMissing); c.Has(9) {
		t.Error("the torn chunk is held")
	}
	check(t, put(c, builds[1], 9))
	if piece, err := c.Piece(9, "", nil); err != nil || !c.manifest.Matches(9, piece) {
		t.Errorf("a peer would get wrong bytes (error %v)", err)
	}
}

func TestPagesThatTheKernelCannotGiveCostOnlyTime(t *testing.T) {
	builds := relinks(t, 2, 16)
	cutShort := func(t *testing.T, v *volume) {
		check(t, frozentest.WhileWritable(v.fs.Dir(), func() error { return os.Truncate(v.tree.path(0), 0) }))
	}
	for name, spoil := range map[string]func(*testing.T, *volume){
		"cut short": cutShort,
		"full": func(t *testing.T, v *volume) {
			cutShort(t, v)
			config, err := unix.Fspick(unix.AT_FDCWD, v.fs.Dir(), unix.FSPICK_CLOEXEC)
			check(t, err)
			defer unix.Close(config)
			check(t, errors.Join(unix.FsconfigSetString(config, "size", "4k"), unix.FsconfigReconfigure(config), os.Truncate(v.tree.path(0), v.manifest.Size())))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := open(t, t.TempDir(), freezing(t))
			mustFetch(t, d, builds[0])
			c, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
			check(t, err)
			d.background.Wait()
			spoil(t, c.volume())
			check(t, errors.Join(put(c, builds[1], 3), putOn(c, builds[1], builds[0])))
			wantRunnable(t, c, d.dir)
		})
	}
	t.Run("cut short once frozen", func(t *testing.T) {
		c := fetchChain(t, open(t, t.TempDir(), freezing(t)), builds)
		cutShort(t, c.volume())
		wantChunks(t, c)
		c.cache.Doubt(c.id())
		wantError(t, c.Verify(t.Context()), ErrMissing)
		wantFrozen(t, c)
	})
}
