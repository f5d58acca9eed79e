package cache

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/pin"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

// A machine stands for a host's memory, and says what its programs run.
type machine struct {
	total, available atomic.Int64
	running          sync.Map
}

// byDefault returns the options of a host with plenty of memory, for which a build of two chunks is a large one.
func byDefault(t testing.TB) (Options, *machine) {
	dir, err := os.MkdirTemp("/dev/shm", "fleetwave-test")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, []byte{1}, 0o644))
	f, err := pin.Open(path, 1)
	if err = errors.Join(err, pin.Try(6<<20)); err != nil {
		t.Skip("files cannot be pinned here: ", err)
	}
	f.Close()
	m := new(machine)
	m.total.Store(100 << 30)
	m.available.Store(90 << 30)
	return Options{
		MemoryBytes: AutoMemory, Pin: true, leastBytes: 2 * chunk,
		MakeMemoryDir: func() (string, error) { return dir, nil },
		Memory:        func() (int64, int64) { return m.total.Load(), m.available.Load() },
		MayBeRunning:  func(build string) bool { _, runs := m.running.Load(build); return runs },
	}, m
}

// unproven counts the chunks that a start would have to hash.
func unproven(c *Copy) int {
	n := c.manifest.NumChunks()
	for p := range c.runsFrom().tree.eachPin {
		if p.Enter() {
			version := uint64(p.Settled())
			for k := range p.proofs {
				if version != 0 && p.proofs[k].Load() == version {
					n--
				}
			}
			p.Leave()
		}
	}
	return n
}

func wantUnproven(t *testing.T, c *Copy, want int) {
	t.Helper()
	if got := unproven(c); got != want {
		t.Fatalf("%d chunks are not proven, want %d", got, want)
	}
}

// bothForms runs a test on a build that has just arrived whole, and on one that has just come as deltas.
func bothForms(t *testing.T, test func(t *testing.T, c *Copy, s *artifact.Source)) {
	for n, name := range []string{"on the disk", "in memory"} {
		t.Run(name, func(t *testing.T) {
			options, _ := byDefault(t)
			builds := relinks(t, n+1, 8)
			c := fetchChain(t, open(t, t.TempDir(), options), builds)
			wantLinks(t, c, n)
			test(t, c, builds[n])
		})
	}
}

func TestAStartReadsNothingOfAPinnedBuild(t *testing.T) {
	bothForms(t, func(t *testing.T, c *Copy, _ *artifact.Source) {
		wantUnproven(t, c, 0)
		tree := c.runsFrom().tree
		tree.disk.before = func(step Step, path string) error {
			if step == StepRead && path == tree.path(0) {
				t.Error("it was read")
			}
			return nil
		}
		check(t, c.Verify(t.Context()))
		wantWhole(t, c)
	})
}

// rot changes a byte and makes its proof good again, as if the bit had flipped in memory.
func rot(t *testing.T, c *Copy) {
	tree := c.runsFrom().tree
	flip(t, tree.path(0), 3*chunk)
	p := tree.pinOf(0)
	for k := range p.proofs {
		p.proofs[k].Store(uint64(p.Settled()))
	}
	wantUnproven(t, c, 0)
}

// wantMended lets the build be fetched again as far as need be, and checks that it is right and proven then.
func wantMended(t *testing.T, c *Copy, s *artifact.Source) {
	t.Helper()
	if err := c.Verify(t.Context()); err != nil {
		wantError(t, err, ErrMissing)
		_, err = fetch(c.cache, s, "")
		check(t, err)
		check(t, c.Verify(t.Context()))
	}
	wantWhole(t, c)
	wantUnproven(t, c, 0)
}

func TestWhatIsDoneToAPinnedBuildNeverRuns(t *testing.T) {
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			bothForms(t, func(t *testing.T, c *Copy, s *artifact.Source) {
				check(t, c.Verify(t.Context()))
				spoil(t, c.Dir())
				wantMended(t, c, s)
			})
		})
	}
}

func TestWhatIsDoneWhileAPinnedBuildArrivesNeverRuns(t *testing.T) {
	for name, spoil := range spoilers {
		for links := range 2 {
			t.Run(name, func(t *testing.T) {
				options, _ := byDefault(t)
				builds, d := relinks(t, 2, 8), open(t, t.TempDir(), options)
				if links > 0 {
					mustFetch(t, d, builds[0])
				}
				c, err := d.Begin(builds[1].Manifest, signature, builds[0].Manifest.ID())
				check(t, err)
				for i := range 8 {
					if i == 4 {
						spoil(t, c.runsFrom().tree.root())
					}
					if links > 0 {
						check(t, c.PutPiece(i, deltaOf(builds[1], builds[0], i)))
					} else {
						_ = put(c, builds[1], i) // The last may find that the file is gone.
					}
				}
				wantMended(t, c, builds[1])
			})
		}
	}
}

func TestAFailedProgramHasItsBuildReadAgain(t *testing.T) {
	bothForms(t, func(t *testing.T, c *Copy, s *artifact.Source) {
		c.Doubt()
		check(t, c.Verify(t.Context()))
		rot(t, c)
		c.Doubt()
		wantError(t, c.Verify(t.Context()), ErrMissing)
		wantMended(t, c, s)
	})
}

func TestTheBackgroundCheckHashesPinnedPages(t *testing.T) {
	bothForms(t, func(t *testing.T, c *Copy, s *artifact.Source) {
		rot(t, c)
		c.HashPinned(t.Context())
		if c.runsFrom().Has(3) {
			t.Fatal("the damage was not found")
		}
		wantMended(t, c, s)
	})
}

func TestLingeringPiecesAreJudgedApartInPinnedPages(t *testing.T) {
	options, _ := byDefault(t)
	c := putAllAtOnce(t, options) // If its plain pieces happen to come first, it moves to the disk on the way.
	check(t, c.Verify(t.Context()))
	wantWhole(t, c)
	rebooted, _ := open(t, c.cache.dir, Options{}).Get(c.id())
	wantChunks(t, rebooted)
}

func TestAnUnrelatedBuildIsHeldOnceAndCostsNoMirror(t *testing.T) {
	options, _ := byDefault(t)
	d := open(t, t.TempDir(), options)
	base := mustFetch(t, d, program(t, random(1, 16*chunk)))
	c, err := fetch(d, program(t, random(2, 16*chunk)), base.id())
	check(t, err)
	d.background.Wait()
	wantRunnable(t, c, d.dir)
	if left, _ := os.ReadDir(d.memoryDir()); len(left) > 0 || base.mirrorBytes() > 0 || !c.IsPinned() {
		t.Errorf("%v is in memory, the mirror has %d bytes, and the build is pinned: %v", left, base.mirrorBytes(), c.IsPinned())
	}
}

func inodeOf(t *testing.T, path string) uint64 {
	var stat unix.Stat_t
	check(t, unix.Stat(path, &stat))
	return stat.Ino
}

func TestARemovedBuildsPagesAreUsedAgainUnlessSomebodyHasThem(t *testing.T) {
	for _, isOpen := range []bool{false, true} {
		options, _ := byDefault(t)
		builds, d := relinks(t, 4, 8), open(t, t.TempDir(), options)
		path := fetchChain(t, d, builds[:3]).base().runsFrom().tree.path(0)
		old := inodeOf(t, path)
		check(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		check(t, d.Keep(idsOf(builds[2])))
		for _, found := range d.spares.all {
			waittest.Poller(time.Millisecond, 20*time.Second)(t, "the pin to end", func() bool { return pin.IsUnused(found.path) })
			if isOpen {
				file, err := os.Open(found.path)
				check(t, err)
				defer file.Close()
			}
		}
		c, err := fetchOn(d, builds[3], builds[2])
		check(t, err)
		wantUnproven(t, c, 0)
		wantRunnable(t, c, d.memoryDir())
		info, err := os.Stat(c.Dir() + "/server")
		check(t, err)
		if reused := inodeOf(t, c.Dir()+"/server") == old; reused == isOpen || info.ModTime().Unix() == 1 {
			t.Errorf("with the old file open %v, it was used again: %v, and has the time %v", isOpen, reused, info.ModTime())
		}
		check(t, d.Keep(nil))
		if left, _ := os.ReadDir(d.memoryDir()); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
		d.Close()
	}
}

func TestShortMemoryIsGivenBackAndEveryBuildStillRuns(t *testing.T) {
	options, host := byDefault(t)
	builds, d := relinks(t, 4, 8), open(t, t.TempDir(), options)
	host.running.Store(builds[2].Manifest.ID(), true)
	mustFetch(t, d, builds[0])
	for n := 1; n < 4; n++ {
		_, err := fetchOn(d, builds[n], builds[n-1])
		check(t, err)
	}
	check(t, d.Keep(idsOf(builds[0], builds[2], builds[3])))
	size := builds[0].Manifest.Size()
	if u := d.usage(); u != (usage{files: 2 * size, pinned: size, spares: size}) {
		t.Fatalf("with room, builds have %+v", u)
	}
	host.available.Store(10 << 30)
	waittest.Poller(time.Millisecond, 20*time.Second)(t, "all but the running build to go", func() bool { return d.usage() == usage{files: size} })
	next := get(t, d, builds[3])
	check(t, next.Prepare(t.Context()))
	wantLinks(t, next, 0)
	wantRunnable(t, next, d.dir)
	wantRunnable(t, get(t, d, builds[0]), d.dir)
	if u := d.usage(); u != (usage{files: size}) {
		t.Errorf("without room, builds have %+v", u)
	}

	host.available.Store(90 << 30)
	check(t, next.Prepare(t.Context()))
	wantUnproven(t, next, 0)
}

func TestABuildForWhichTheDiskHasNoRoomStaysInShortMemory(t *testing.T) {
	options, host := byDefault(t)
	dir := t.TempDir()
	var isFull atomic.Bool
	options.BeforeStep = func(step Step, path string) error {
		if isFull.Load() && step == StepSpace && path == dir {
			return unix.ENOSPC
		}
		return nil
	}
	builds, d := relinks(t, 2, 8), open(t, dir, options)
	mustFetch(t, d, builds[0])
	_, err := fetchOn(d, builds[1], builds[0])
	check(t, err)
	isFull.Store(true)
	host.available.Store(10 << 30)
	d.giveMemoryBack()
	wantRunnable(t, get(t, d, builds[1]), d.memoryDir())
}

func TestByDefaultABuildTakesMemoryOnlyWhereThereIsClearlyRoom(t *testing.T) {
	builds := relinks(t, 2, 8)
	for name, change := range map[string]func(*Options, *machine){
		"a third would not be left": func(_ *Options, m *machine) { m.available.Store(33 << 30) },
		"three would not fit":       func(_ *Options, m *machine) { m.total.Store(11 * 8 * chunk) },
		"it is small":               func(o *Options, _ *machine) { o.leastBytes = 0 },
		"a reboot would be slow":    func(o *Options, _ *machine) { o.Cores = 1e-5 },
		"there is no folder":        func(o *Options, _ *machine) { o.MakeMemoryDir = nil },
	} {
		t.Run(name, func(t *testing.T) {
			options, host := byDefault(t)
			change(&options, host)
			d := open(t, t.TempDir(), options)
			c := fetchChain(t, d, builds)
			wantLinks(t, c, 0)
			wantRunnable(t, c, d.dir)
		})
	}
}

func TestPinsOfOldBuildsGiveWayToANewOne(t *testing.T) {
	options, host := byDefault(t)
	host.total.Store(autoShare * 2 * 8 * chunk)
	d := open(t, t.TempDir(), options)
	var copies []*Copy
	for n := range 3 {
		copies = append(copies, mustFetch(t, d, program(t, random(byte(n), 8*chunk))))
	}
	d.giveMemoryBack()
	check(t, copies[0].Prepare(t.Context()))
	if got := []bool{copies[0].IsPinned(), copies[1].IsPinned(), copies[2].IsPinned()}; !slices.Equal(got, []bool{false, true, true}) {
		t.Errorf("pinned: %v", got)
	}
}

func TestServicesShareTheTimeOfAReboot(t *testing.T) {
	options, _ := byDefault(t)
	builds := relinks(t, 4, 8)
	options.Cores = 10.5 * 8 * chunk / replayBytesPerCore // ten links
	d := open(t, t.TempDir(), options)
	first := fetchChain(t, d, builds)
	if got := first.maxLinks(); got != 9 {
		t.Errorf("alone it may have %d links", got)
	}
	other := newCopy(d, builds[0].Manifest, signature)
	if other.service = "other"; other.maxLinks() != 4 {
		t.Errorf("a second service may have %d links", other.maxLinks())
	}
	if d.options.Cores /= 2; other.maxLinks() != 1 {
		t.Errorf("beside a chain of three, on half the cores, it may have %d links", other.maxLinks())
	}
}

// An agent of 0.4.0 has these options, unless it is given memory.
func TestAnAgentWithoutMemoryRunsWhatThisOneLeaves(t *testing.T) {
	options, _ := byDefault(t)
	builds, d := relinks(t, 8, 4), open(t, t.TempDir(), options)
	top := fetchChain(t, d, builds)
	wantRunnable(t, top, d.memoryDir())
	d.Close()
	for _, memoryDir := range []string{d.memoryDir(), ""} {
		earlier := open(t, d.dir, Options{MemoryDir: memoryDir})
		check(t, earlier.Keep(idsOf(builds[6:]...)))
		for _, s := range builds[6:] {
			check(t, get(t, earlier, s).Verify(t.Context()))
		}
		earlier.Close()
	}
}

func TestAMirrorThatACrashCutShortIsWrittenAtOnce(t *testing.T) {
	options, _ := byDefault(t)
	builds, d := relinks(t, 2, 8), open(t, t.TempDir(), options)
	check(t, fetchChain(t, d, builds).base().discardMirror())
	d.Close()
	d = open(t, d.dir, options)
	c := get(t, d, builds[1])
	check(t, c.Prepare(t.Context()))
	if d.background.Wait(); c.base().mirrorBytes() == 0 {
		t.Error("the base has no mirror")
	}
}

// Pieces that are not decoded in place take buffers and then wait for the writer, and those that are do it the other way round.
func TestAPieceInPlaceNeedsNoBufferThatOthersMayHold(t *testing.T) {
	options, _ := byDefault(t)
	builds, d := relinks(t, 2, 8), open(t, t.TempDir(), options)
	mustFetch(t, d, builds[0])
	for range cap(d.decoding) {
		d.decoding.take(0)
	}
	c, err := fetchOn(d, builds[1], builds[0])
	check(t, err)
	wantUnproven(t, c, 0)
}
