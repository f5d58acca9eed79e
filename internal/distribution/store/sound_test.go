package store

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
)

// listStored replaces the catalogue with builds that some store is known to have.
func (r *rig) listStored(builds ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catalogue = catalogue(r.catalogue.Version+1, builds...)
	for _, entry := range r.catalogue.Builds {
		entry.Stage.Stored = true
	}
	r.changed.Fire()
}

// onS3Behind gives a store a bucket, whose requests first go to before. That reports whether they may go on.
func onS3Behind(t *testing.T, before func(*http.Request) bool) func(*rigStore) {
	direct, err := url.Parse(startS3(t))
	must(t, err)
	server, err := url.Parse(direct.Query().Get("endpoint"))
	must(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if before(req) {
			httputil.NewSingleHostReverseProxy(server).ServeHTTP(w, req)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(proxy.Close)
	return func(s *rigStore) { s.cfg.Bucket = strings.Replace(direct.String(), server.String(), proxy.URL, 1) }
}

func full(cache.Step) error { return syscall.ENOSPC }

func TestAnEmptiedStoreSaysThatItIsBehindUntilItIsFull(t *testing.T) {
	r, b := newRig(t), newBuild(t, random(1000))
	east, west := r.store("east"), r.store("west")
	r.publish(b)
	east.awaitStored(b)
	r.listStored(b.id)
	east.stop()
	west.wipe()
	west.start()
	await(t, "it to be behind", func() bool { return west.inventory().Behind == 1 })
	east.start()
	await(t, "it to catch up", func() bool { return west.inventory().Behind == 0 })
	if !west.lists(b.id) {
		t.Error("it has caught up without the build")
	}
}

func TestAStoreWithNoRoomForAnothersBuildSaysSo(t *testing.T) {
	r, b := newRig(t), newBuild(t, random(1000))
	r.store("east")
	r.publish(b)
	west := r.store("west", func(s *rigStore) { s.onDisk(full) })
	await(t, "it to fail", func() bool { return west.inventory().Failing })
	west.disk.Store(nil)
	west.awaitStored(b)
	await(t, "it to recover", func() bool { return !west.inventory().Failing })
}

func TestAStoreWithNoRoomForAnUploadSaysSo(t *testing.T) {
	r, b := newRig(t), newBuild(t, random(1000))
	east := r.store("east", func(s *rigStore) { s.onDisk(full) })
	var uploading sync.WaitGroup
	t.Cleanup(uploading.Wait)
	p := r.register(b)
	uploading.Go(func() { _ = p.Upload(t.Context(), func(publish.Progress) {}) })
	await(t, "it to fail", func() bool { return east.inventory().Failing })
}

func TestAnOutageOfTheBucketIsNoDamage(t *testing.T) {
	var down atomic.Bool
	r := newRig(t)
	east := r.store("east", scrubOften, onS3Behind(t, func(*http.Request) bool { return !down.Load() }))
	r.publish(newBuild(t, random(1000)))
	down.Store(true)
	await(t, "it to fail", func() bool { return east.inventory().Failing })
	if east.logged("a build is damaged") {
		t.Error("it reports damage")
	}
}

func TestASlowBucketIsCheckedOneBuildAtATime(t *testing.T) {
	var reading, reads atomic.Int32
	r := newRig(t)
	r.store("east", scrubOften, onS3Behind(t, func(req *http.Request) bool {
		if req.Method == http.MethodGet && strings.HasSuffix(req.URL.Path, "/0") {
			if reading.Add(1) > 1 {
				t.Error("two builds are being checked")
			}
			time.Sleep(100 * time.Millisecond)
			reading.Add(-1)
			reads.Add(1)
		}
		return true
	}))
	for range 3 {
		r.publish(newBuild(t, random(1000)))
	}
	before := reads.Load()
	await(t, "six checks", func() bool { return reads.Load() >= before+6 })
}

func TestAFolderInABucketsURLIsRefused(t *testing.T) {
	if _, _, err := openBackend(t.Context(), "s3://name/folder?region=x", t.TempDir()); err == nil || !strings.Contains(err.Error(), "prefix=folder/") {
		t.Errorf("got %v", err)
	}
}

func TestABuildWhoseBucketCannotBeReadIsUncheckedAndNotLost(t *testing.T) {
	var down atomic.Bool
	r := newRig(t)
	east := r.store("east", scrubOften, onS3Behind(t, func(*http.Request) bool { return !down.Load() }))
	b := newBuild(t, random(1000))
	r.publish(b)
	down.Store(true)
	await(t, "it to fail", func() bool { return east.inventory().Failing })
	if have := east.inventory(); len(have.Builds) != 0 || len(have.Unchecked) != 1 {
		t.Errorf("it reports %v", have)
	}
	down.Store(false)
	east.awaitStored(b)
}
