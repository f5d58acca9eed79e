package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A stuckFleet has two hosts on the stable release. The others cannot start that beside a program that was rolled back.
type stuckFleet struct {
	*rig
	stable           *api.Release
	keepers, healthy *roaring.Bitmap
}

func newStuckFleet(t *testing.T, hosts int) *stuckFleet {
	f := &stuckFleet{rig: newRig(t, hosts, &api.Policy{}), keepers: roaring.New(), healthy: roaring.BitmapOf(1, 2)}
	f.stable = f.succeed("v1").Release
	f.keepers.AddRange(3, uint64(hosts)+1)
	f.startsSucceed(false)
	f.lie = func(aggregate *api.Aggregate) {
		aggregate.Facts = []*api.FactSet{
			{Fact: &api.Fact{Kind: api.Fact_KIND_KEEPS_ROLLED_BACK, Subject: f.stable.Id}, Hosts: fleet.EncodeHosts(f.keepers)},
			{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: f.stable.Id}, Hosts: fleet.EncodeHosts(f.healthy)},
		}
	}
	return f
}

// startsSucceed says whether the two hosts answer challenges. The keepers always do, although they are not asked.
func (f *stuckFleet) startsSucceed(they bool) { f.hosts[0].mute, f.hosts[1].mute = !they, !they }

// mayStop returns the hosts that permits tell to stop their programs, a little later.
func (f *stuckFleet) mayStop(after time.Duration) *roaring.Bitmap {
	f.runFor(after)
	hosts := roaring.New()
	for _, s := range f.ask(f.stable, false).StartsElsewhere {
		named, _ := fleet.DecodeHosts(s.Hosts)
		hosts.Or(named)
	}
	return hosts
}

func TestAHealthyProgramMayBeStoppedOnlyWhileAnotherHostHasJustStartedTheStableRelease(t *testing.T) {
	f := newStuckFleet(t, 3)
	if got := f.mayStop(5 * time.Minute); !got.IsEmpty() {
		t.Errorf("no host has started it, and %v may stop", got)
	}
	if named := f.ask(f.stable, false).Witnesses; len(named) != 1 || !roaring.BitmapOf(named[0].Hosts...).Equals(f.healthy) {
		t.Errorf("the witnesses are %v", named)
	}
	f.startsSucceed(true)
	for _, after := range []time.Duration{time.Second, time.Minute} {
		if got := f.mayStop(after); !got.Equals(f.keepers) {
			t.Errorf("hosts start it, and %v may stop", got)
		}
	}
	f.startsSucceed(false)
	if got := f.mayStop(31 * time.Second); !got.IsEmpty() {
		t.Errorf("no host has started it lately, and %v may stop", got)
	}
}

func TestMoreHostsMayStopOnlyAsThatHelpsTheFirst(t *testing.T) {
	f := newStuckFleet(t, 40)
	f.startsSucceed(true)
	for _, want := range []uint64{1, 4, 16} {
		stopped := f.mayStop(time.Second)
		if stopped.GetCardinality() != want {
			t.Fatalf("%v may stop, want %d hosts", stopped, want)
		}
		f.keepers.AndNot(stopped)
		if got := f.mayStop(5 * time.Second); !got.IsEmpty() {
			t.Fatalf("%v have stopped and serve nothing, but %v may stop too", stopped, got)
		}
		f.healthy.Or(stopped)
	}
}

func TestAStartShowsNothingOfAFailureThatCameAfterIt(t *testing.T) {
	f := newStuckFleet(t, 4)
	f.keepers.Remove(4)
	f.startsSucceed(true)
	f.runFor(time.Second)
	f.startsSucceed(false)
	f.keepers, f.healthy = roaring.BitmapOf(4), roaring.BitmapOf(1, 2, 3)
	if got := f.mayStop(time.Second); !got.IsEmpty() {
		t.Errorf("%v may stop", got)
	}
}

func TestTheFirstWitnessesAreOfTheKeepersRegion(t *testing.T) {
	f := newStuckFleet(t, 12)
	f.keepers, f.healthy = roaring.BitmapOf(12), roaring.Flip(roaring.New(), 1, 12)
	for i := range f.hosts {
		f.hosts[i].mute = true // So the round stays open.
	}
	f.runFor(time.Second)
	witnesses := roaring.BitmapOf(f.ask(f.stable, false).Witnesses[0].Hosts...)
	others := 0
	for _, region := range f.Regions() {
		if !region.Hosts.Contains(12) {
			if others++; region.Hosts.Intersects(witnesses) {
				t.Errorf("of the witnesses %v, some are in %s", witnesses, region.Name)
			}
		}
	}
	if others == 0 {
		t.Fatal("the fleet has only one region")
	}
}
