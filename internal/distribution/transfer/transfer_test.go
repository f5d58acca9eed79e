package transfer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
)

func TestABuildReachesEveryHostAndStoreWhileItIsUploaded(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	origin, second := f.addStore("east"), f.addStore("west")
	for _, region := range []string{"east", "west", "south"} {
		f.addHosts(region, "r0", 3)
		f.addHosts(region, "r1", 1)
	}
	f.arrange(f.hosts...)
	b := f.newBuild(3 << 20)
	want(b, f.hosts...)
	want(b, second)

	unpaired := b.Manifest.NumChunks() / 2
	origin.put(b, 0, unpaired)
	for _, h := range f.hosts {
		eventually(t, "the first half", func() bool { return h.held(b) == b.Manifest.ChunkOffset(unpaired) })
	}
	origin.put(b, unpaired, b.Manifest.NumChunks())
	f.await(b, append(f.hosts, second)...)
}

func TestALateJoinerIsServedABuildThatNobodyWantsAnyMore(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	b := f.newBuild(1 << 20)
	old := f.addHosts("east", "r0", 2)
	old[0].putAll(b)
	old[0].stop()
	f.start(old[0], old[0].Identity, "127.0.0.1:0")

	// Only the joiner has heard of the new layout.
	joiner := f.addHost("east", "r1", cache.Options{})
	joiner.SetNeighbourhood(&api.Neighbourhood{Service: service, Neighbours: nodesOf(old)})
	want(b, joiner)
	f.await(b, joiner)
}

func TestADownloadResumesAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, host, b := f.addStore("east"), f.addHost("east", "r0", cache.Options{}), f.newBuild(2<<20)
	most := b.Manifest.NumChunks() - 4
	host.put(b, 0, most)
	host.stop()
	store.putAll(b)

	f.start(host, host.Identity, "127.0.0.1:0")
	f.arrange(host)
	want(b, host)
	f.await(b, host)
	if got := host.received(b); got > b.stage.SizeBytes/4 {
		t.Errorf("it fetched %d bytes, though it lacked only 4 chunks", got)
	}
}

func TestDamageIsFetchedAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	hosts, b := f.addHosts("east", "r0", 2), f.newBuild(1<<20)
	f.arrange(hosts...)
	hosts[0].putAll(b)
	want(b, hosts...)
	f.await(b, hosts...)

	// Each loses another chunk, so neither has the whole build.
	for i, h := range hosts {
		file := must(os.OpenFile(h.path(b), os.O_WRONLY, 0))
		must(file.WriteAt([]byte("damage"), b.Manifest.ChunkOffset(3*i)))
		file.Close()
	}
	for _, h := range hosts {
		c, _ := h.Cache.Get(b.stage.Build)
		if err := c.Verify(t.Context()); err != nil && !errors.Is(err, cache.ErrMissing) {
			t.Fatal(err)
		}
	}
	f.await(b, hosts...)
}

func TestAFullDiskIsReportedHoldsNobodyUpAndIsTriedAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	var roomy atomic.Bool
	store, others := f.addStore("east"), f.addHosts("east", "r0", 2)
	full := f.addHost("east", "r0", cache.Options{BeforeStep: func(step cache.Step, _ string) error {
		if step == cache.StepWrite && !roomy.Load() {
			return syscall.ENOSPC
		}
		return nil
	}})
	f.arrange(f.hosts...)
	b := f.newBuild(1 << 20)
	store.putAll(b)
	want(b, f.hosts...)

	f.await(b, others...)
	eventually(t, "the trouble to be told", func() bool { return errors.Is(full.Trouble(b.stage.Build), cache.ErrNoSpace) })
	roomy.Store(true)
	f.await(b, full)
	eventually(t, "the trouble to end", func() bool { return full.Trouble(b.stage.Build) == nil })
}

func TestACollectedBuildCanBeWantedAgain(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, host, b := f.addStore("east"), f.addHost("east", "r0", cache.Options{}), f.newBuild(1<<20)
	f.arrange(host)
	store.putAll(b)
	for range 2 {
		want(b, host)
		f.await(b, host)
		host.Want(service, nil)
		if err := host.Cache.Keep(nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnEmptyBuildArrives(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, hosts, b := f.addStore("east"), f.addHosts("west", "r0", 2), f.newBuild(0)
	f.arrange(hosts...)
	store.putAll(b)
	want(b, hosts...)
	f.await(b, hosts...)
}

func TestAHostWithNoNeighboursTurnsToTheStores(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, host, b := f.addStore("east"), f.addHost("west", "r0", cache.Options{}), f.newBuild(1<<20)
	store.putAll(b)
	want(b, host)
	f.await(b, host)
}

func TestALargeManifestComesAsADeltaToAHostWithTheBase(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	dir := t.TempDir()
	write := func(i int, text string) {
		name := fmt.Sprintf("%x", sha256.Sum256([]byte{byte(i)}))
		if err := os.WriteFile(filepath.Join(dir, name+name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 256 {
		write(i, "old")
	}
	origin, holder, newcomer := f.addHost("east", "r0", cache.Options{}), f.addHost("east", "r0", cache.Options{}),
		f.addHost("east", "r0", cache.Options{})
	f.arrange(f.hosts...)
	old := f.buildAt(dir, nil)
	origin.putAll(old)
	holder.putAll(old)
	write(7, "new")
	next := f.buildAt(dir, nil)
	next.stage.Base = old.stage.Build
	origin.putAll(next)
	for _, m := range []*member{origin, holder} {
		want(old, m)
		eventually(t, "the base to be open", func() bool { return m.held(old) > 0 })
	}

	// The newcomer comes second. It lacks the base, so it could pass the manifest on only in full.
	holder.Want(service, []*api.Stage{next.stage, old.stage})
	eventually(t, "the holder's build", func() bool { return holder.held(next) == next.Manifest.Size() })
	want(next, newcomer)
	eventually(t, "the newcomer's build", func() bool { return newcomer.held(next) == next.Manifest.Size() })
	if got := holder.received(next); got > 2000 {
		t.Errorf("the host received %d bytes, and the manifest has %d", got, len(next.Manifest.Bytes()))
	}
}
