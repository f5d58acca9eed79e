package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"gocloud.dev/blob"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// wantRefused runs a store on a bucket that is not its own.
func wantRefused(t *testing.T, id *identity.Identity, bucket string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := serve(ctx, Config{Identity: id, DataDir: t.TempDir(), Bucket: bucket}, listen(t, id), testOptions{})
	if !errors.Is(err, errNotOurs) {
		t.Errorf("the store ended with %v", err)
	}
}

func TestAStoreKeepsNoBuildsInAnAgentsFolder(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "agent.lock"), nil, 0o600))
	wantRefused(t, newRig(t).member("east", api.Role_ROLE_STORE, "east"), dir)
}

func TestABucketBelongsToOneStore(t *testing.T) {
	for kind, create := range map[string]func(*testing.T) (name string, disown func() error){
		"a folder": func(t *testing.T) (string, func() error) {
			dir := t.TempDir()
			return dir, func() error { return os.Remove(filepath.Join(dir, ownerName)) }
		},
		"S3": func(t *testing.T) (string, func() error) {
			url := startS3(t)
			bucket, err := blob.OpenBucket(t.Context(), url)
			must(t, err)
			t.Cleanup(func() { bucket.Close() })
			return url, func() error { return bucket.Delete(t.Context(), ownerName) }
		},
	} {
		t.Run(kind, func(t *testing.T) {
			bucket, disown := create(t)
			r, b := newRig(t), newBuild(t, random(1000))
			east := r.store("east", func(s *rigStore) { s.cfg.Bucket = bucket })
			r.publish(b)
			stranger := newRig(t).member("east", api.Role_ROLE_STORE, "east")
			wantRefused(t, r.member("west", api.Role_ROLE_STORE, "west"), bucket)
			wantRefused(t, stranger, bucket)

			t.Log("version 0.1.0 wrote no name, so its builds say whose the bucket is")
			east.stop()
			must(t, disown())
			wantRefused(t, stranger, bucket)
			east.start()
			east.awaitStored(b)
		})
	}
}

func TestOtherObjectsInABucketAreLeftAlone(t *testing.T) {
	url := startS3(t)
	bucket, err := blob.OpenBucket(t.Context(), url)
	must(t, err)
	defer bucket.Close()
	others := []string{"builds/release-1.0/1", key(strings.Repeat("a", 64), "app.tar")}
	for _, name := range others {
		must(t, bucket.WriteAll(t.Context(), name, []byte("the only copy"), nil))
	}
	r, b := newRig(t), newBuild(t, random(1000))
	r.store("east", func(s *rigStore) { s.cfg.Bucket, s.testOptions.grace = url, time.Second })
	r.publish(b)
	r.list()
	await(t, "the build to be removed", func() bool {
		found, err := bucket.Exists(t.Context(), key(b.id, "0"))
		return err == nil && !found
	})
	for _, name := range others {
		if found, err := bucket.Exists(t.Context(), name); !found {
			t.Errorf("%s is gone (%v)", name, err)
		}
	}
}

func TestOnlyOneOfTwoStoresThatStartTogetherGetsABucket(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{t.TempDir(), startS3(t)} {
		var owners atomic.Int32
		var starting sync.WaitGroup
		for _, region := range []string{"east", "west", "north", "south"} {
			id := r.member(region, api.Role_ROLE_STORE, region)
			folder, remote, err := openBackend(t.Context(), name, t.TempDir())
			must(t, err)
			starting.Go(func() {
				_, err := openFolder(id, folder, cache.Options{})
				if remote != nil {
					defer remote.bucket.Close()
					err = remote.claim(t.Context(), id)
				}
				if err == nil {
					owners.Add(1)
				}
			})
		}
		if starting.Wait(); owners.Load() != 1 {
			t.Errorf("%s has %d owners", name, owners.Load())
		}
	}
}
