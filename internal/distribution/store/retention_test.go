package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A retentionRun feeds messages to a retention that starts with the builds "a" and "b" on disk.
type retentionRun struct {
	retention
	now     time.Duration
	dropped []string
}

func catalogue(version uint64, builds ...string) *api.Catalogue {
	c := &api.Catalogue{Version: version}
	for _, build := range builds {
		c.Builds = append(c.Builds, &api.CatalogueEntry{Service: "search", Stage: &api.Stage{Build: build}})
	}
	return c
}

func restored(c *api.Catalogue) *api.Catalogue {
	c.History = "restored"
	return c
}

// leads has a leader send a catalogue, which may be nil, and then send heartbeats for d.
func (s *retentionRun) leads(term uint64, c *api.Catalogue, d time.Duration) {
	for end := s.now + d; s.now <= end; s.now, c = s.now+fleet.HeartbeatEvery, nil {
		s.onMessage(term, c, s.now)
		s.dropped = append(s.dropped, s.expire()...)
	}
}

func TestRetention(t *testing.T) {
	const short, long = fleet.UnlistedGrace * 2 / 3, fleet.UnlistedGrace * 2
	for name, test := range map[string]struct {
		play    func(*retentionRun)
		dropped []string
	}{
		"what is not listed goes": {func(s *retentionRun) { s.leads(1, catalogue(5, "a"), long) }, []string{"b"}},
		"but not at once":         {func(s *retentionRun) { s.leads(1, catalogue(5, "a"), short) }, nil},
		"the grace runs from when it was last listed": {func(s *retentionRun) {
			s.leads(1, catalogue(5, "a", "b"), long)
			s.leads(1, catalogue(6, "a"), short)
		}, nil},
		"no catalogue is not an empty one": {func(s *retentionRun) { s.leads(1, nil, long) }, nil},
		"a deposed leader is not believed": {func(s *retentionRun) {
			s.leads(2, catalogue(9, "a", "b"), short)
			s.leads(1, catalogue(5), long)
		}, nil},
		"nor an older version in the same term": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(1, catalogue(5), long)
		}, nil},
		"nor an older version in a later term": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(2, catalogue(5), long)
		}, nil},
		"even when that leader has overtaken the last": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(2, catalogue(5), short)
			s.leads(2, catalogue(10, "b"), long)
		}, nil},
		"until it has listed the build itself": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(2, catalogue(5), short)
			s.leads(2, catalogue(6, "a"), short)
			s.leads(2, catalogue(7, "b"), long)
		}, []string{"a"}},
		"a restore deletes only what was dropped before it": {func(s *retentionRun) {
			s.leads(1, catalogue(8, "a", "b"), short)
			s.leads(1, catalogue(9, "a"), short)
			s.leads(2, restored(catalogue(1000)), long)
		}, []string{"b"}},
		"a build that is found after a restore stays too": {func(s *retentionRun) {
			s.leads(2, restored(catalogue(1000)), short)
			s.found("c", s.now)
			s.leads(2, nil, long)
		}, nil},
		"what the controllers never take back goes in the end": {func(s *retentionRun) {
			s.leads(2, restored(catalogue(1000, "a")), short)
			s.now += keepForgottenFor
			s.leads(2, nil, long)
		}, []string{"b"}},
		"time spent frozen or cut off does not count": {func(s *retentionRun) {
			s.leads(1, catalogue(5), short)
			s.now += time.Hour
			s.leads(1, nil, short)
		}, nil},
		"an upload in progress stays": {func(s *retentionRun) {
			s.uploadBegan("a", s.now)
			s.leads(1, catalogue(5), long)
		}, []string{"b"}},
		"and so does a recent one": {func(s *retentionRun) {
			s.uploadBegan("a", s.now)
			s.leads(1, catalogue(5, "b"), long)
			s.uploadEnded("a", s.now)
			s.leads(1, nil, short)
		}, nil},
		"but not for ever": {func(s *retentionRun) {
			s.uploadBegan("a", s.now)
			s.uploadEnded("a", s.now)
			s.leads(1, catalogue(5, "b"), long)
		}, []string{"a"}},
	} {
		s := &retentionRun{retention: retention{grace: fleet.UnlistedGrace}}
		s.found("a", 0)
		s.found("b", 0)
		if test.play(s); !slices.Equal(s.dropped, test.dropped) {
			t.Errorf("%s: dropped %v, want %v", name, s.dropped, test.dropped)
		}
	}
}

func TestAStoreKeepsWhatTheControllersLostWhileItWasDown(t *testing.T) {
	for name, lost := range map[string]*api.Catalogue{"a restore": restored(catalogue(1000)), "an empty log": catalogue(0)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, running := newRig(t), newBuild(t, random(1000))
			east := r.store("east", func(s *rigStore) { s.testOptions.grace = time.Second })
			r.publish(running)
			await(t, "the catalogue to be noted", func() bool { return loadSeen(filepath.Join(east.cfg.DataDir, seenName)).Version > 0 })
			east.stop()
			r.mu.Lock()
			r.catalogue = lost
			r.mu.Unlock()
			for range 2 {
				east.start()
				passing := newBuild(t, random(1000))
				r.publish(passing)
				east.awaitStored(passing)
				r.list()
				await(t, "a later build to be removed", func() bool { return !east.lists(passing.id) })
				east.awaitStored(running)
				east.stop()
			}
		})
	}
}

func TestARestoreIsNoticedByABucketThatWasNotMounted(t *testing.T) {
	r, running, bucket := newRig(t), newBuild(t, random(1000)), filepath.Join(t.TempDir(), "mount")
	east := r.store("east", func(s *rigStore) { s.cfg.Bucket, s.testOptions.grace = bucket, time.Second })
	outlasts := func() {
		passing := newBuild(t, random(1000))
		r.publish(passing)
		east.awaitStored(passing)
		r.list()
		await(t, "a later build to be removed", func() bool { return !east.lists(passing.id) })
	}
	r.publish(running)
	east.stop()
	must(t, os.Rename(bucket, bucket+".away"))
	r.mu.Lock()
	r.catalogue = restored(catalogue(1000))
	r.mu.Unlock()
	east.start()
	outlasts()
	east.stop()
	must(t, errors.Join(os.RemoveAll(bucket), os.Rename(bucket+".away", bucket)))
	east.start()
	outlasts()
	if _, err := os.Stat(east.path(running)); err != nil {
		t.Error(err)
	}
}

// The rig's signatures name no service, like those of version 0.1.0.
func TestAStoreOffersAForgottenBuildToEveryServiceThatListedIt(t *testing.T) {
	r, running := newRig(t), newBuild(t, random(1000))
	east := r.store("east")
	r.publish(running)
	both := catalogue(9, running.id, running.id)
	both.Builds[1].Service = "shop"
	r.mu.Lock()
	r.catalogue = both
	r.mu.Unlock()
	await(t, "the catalogue to be noted", func() bool { return loadSeen(filepath.Join(east.cfg.DataDir, seenName)).Version == 9 })
	r.mu.Lock()
	r.catalogue = restored(catalogue(0))
	r.mu.Unlock()
	for range 2 {
		east.stop()
		east.start()
		await(t, "the build to be offered", func() bool {
			offered := east.inventory().Forgotten
			return len(offered) == 2 && offered[0].Service == "search" && offered[1].Service == "shop" && offered[1].Id == running.id
		})
	}
}
