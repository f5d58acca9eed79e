package store

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
)

// storesWithALink returns two stores that hold a build, and a relink of it as deltas.
func storesWithALink(t *testing.T, options ...func(*rigStore)) (r *rig, east, west *rigStore, old, next *build) {
	r = newRig(t)
	east, west, old = r.store("east", options...), r.store("west", options...), newBuild(t, random(2<<20))
	r.publish(old)
	west.awaitStored(old)
	next = newBuild(t, relink(old.content))
	p, err := publish.Register(t.Context(), r, r.builder, "search", next.source, old.source)
	must(t, err)
	must(t, p.Upload(t.Context(), func(publish.Progress) {}))
	for _, s := range r.stores {
		s.awaitStored(next)
		if info, err := os.Stat(s.linkPath(next)); err != nil || info.Size() > int64(len(next.content)/10) || exists(s.path(next)) {
			t.Fatalf("%s did not keep just the deltas (error %v)", s.node.Name, err)
		}
	}
	return r, east, west, old, next
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestADamagedChainIsRepairedFromTheOtherStore(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, s *rigStore, old, next *build){
		"a piece":  func(t *testing.T, s *rigStore, _, next *build) { flip(t, s.linkPath(next), 3000) },
		"the link": func(t *testing.T, s *rigStore, _, next *build) { must(t, os.Remove(s.linkPath(next))) },
		"the base": func(t *testing.T, s *rigStore, old, _ *build) { flip(t, s.path(old), 5000) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, east, west, old, next := storesWithALink(t, scrubOften)
			east.stop()
			damage(t, west, old, next)
			await(t, "the build to leave the inventory", func() bool { return !west.lists(next.id) })
			east.start()
			west.awaitStored(next)
			west.awaitStored(old)
		})
	}
}

func TestABaseOutlivesItsPlaceInTheCatalogue(t *testing.T) {
	r, east, west, old, next := storesWithALink(t, func(s *rigStore) { s.testOptions.grace = 300 * time.Millisecond })
	west.stop()
	r.list(next.id)
	await(t, "the base to leave the inventory", func() bool { return !east.lists(old.id) })
	east.stop()
	east.start()
	east.awaitStored(next)

	r.mu.Lock()
	r.nextBase = next.id
	r.mu.Unlock()
	r.list(next.id)
	await(t, "the old base to be removed", func() bool { return !exists(east.path(old)) })
	east.stop()
	east.start()
	east.awaitStored(next)
}

func TestTheOnlyCopyOfALinkComesBackWhenItsBaseIsRepaired(t *testing.T) {
	for name, restarts := range map[string]bool{"while the store runs": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, east, west, old, next := storesWithALink(t, scrubOften)
			west.stop()
			flip(t, east.path(old), 5000)
			await(t, "the damage to be found", func() bool { return !east.lists(old.id) && !east.lists(next.id) })
			if restarts {
				east.stop()
				east.start()
			}
			r.publish(old)
			east.awaitStored(next)
		})
	}
}

func TestTheOnlyCopyComesBackAfterFailedReads(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	east, b := r.store("east", scrubOften), newBuild(t, random(2<<20))
	r.publish(b)
	east.awaitStored(b)
	east.onDisk(func(step cache.Step) error {
		if step == cache.StepRead {
			return syscall.EIO
		}
		return nil
	})
	await(t, "the failure to be noticed", func() bool { return !east.lists(b.id) })
	east.disk.Store(nil)
	east.awaitStored(b)
}
