package store

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"gocloud.dev/blob"
	"golang.org/x/sys/unix"
)

// reserveAddress returns an address at which another process can listen. The kernel gives its port to nobody else until the test ends.
func reserveAddress(t *testing.T) string {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	t.Cleanup(func() { unix.Close(socket) })
	must(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	must(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	bound, err := unix.Getsockname(socket)
	must(t, err)
	return fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port)
}

// startS3 runs a real S3 server, and returns the URL of an empty bucket on it.
func startS3(t *testing.T) string {
	program, err := exec.LookPath("versitygw")
	if err != nil {
		t.Skip("needs versitygw on PATH: go install github.com/versity/versitygw/cmd/versitygw@v1.8.0")
	}
	root := t.TempDir()
	must(t, os.Mkdir(filepath.Join(root, "bucket"), 0o755))
	address := reserveAddress(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	// Its metadata goes in a folder, because not every file system has extended attributes.
	server := exec.Command(program, "--port", address, "--access", "test", "--secret", "test-secret", "--quiet",
		"posix", "--sidecar", t.TempDir(), root)
	server.Stderr = t.Output()
	must(t, server.Start())
	t.Cleanup(func() {
		server.Process.Kill()
		server.Wait()
	})
	await(t, "versitygw to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return fmt.Sprintf("s3://bucket?region=us-east-1&endpoint=http://%s&use_path_style=true", address)
}

func TestS3(t *testing.T) {
	url, ctx := startS3(t), context.Background()
	bucket, err := blob.OpenBucket(ctx, url)
	must(t, err)
	defer bucket.Close()
	r, b := newRig(t), newBuild(t, append(random(200<<10), make([]byte, 100<<10)...))
	east := r.store("east", scrubOften, func(s *rigStore) { s.cfg.Bucket, s.testOptions.grace = url, 2*time.Second })
	outlivesItsCache := func() {
		t.Helper()
		east.wipe()
		east.start()
		east.awaitStored(b)
	}

	t.Log("an upload is in the bucket by the time that it is acknowledged")
	r.publish(b)
	outlivesItsCache()

	t.Log("the bucket repairs the cache")
	before := east.withdrawals()
	flip(t, east.path(b), 5)
	await(t, "the damage to be noticed", func() bool { return east.withdrawals() > before })
	east.awaitStored(b)

	for what, damage := range map[string]func() error{
		"a wrong chunk":    func() error { return bucket.WriteAll(ctx, key(b.id, "1"), random(100), nil) },
		"a lost chunk":     func() error { return bucket.Delete(ctx, key(b.id, "2")) },
		"a wrong manifest": func() error { return bucket.WriteAll(ctx, key(b.id, manifestName), random(100), nil) },
	} {
		t.Log("the cache repairs " + what)
		before := east.withdrawals()
		must(t, damage())
		await(t, what+" to be noticed", func() bool { return east.withdrawals() > before })
		east.awaitStored(b)
		outlivesItsCache()
	}

	t.Log("a store on S3 seeds another, which repairs what both its cache and its bucket have lost")
	r.store("west").awaitStored(b)
	east.wipe()
	must(t, bucket.WriteAll(ctx, key(b.id, "0"), random(100), nil))
	east.start()
	east.awaitStored(b)
	r.stores[1].stop()
	outlivesItsCache()

	t.Log("an unlisted build leaves the bucket")
	r.list()
	await(t, "the bucket to empty", func() bool {
		objects, _, err := bucket.ListPage(ctx, blob.FirstPageToken, 1, &blob.ListOptions{Prefix: buildsPrefix})
		return err == nil && len(objects) == 0
	})
}

func TestAStoreSaysThatItsBucketIsDownAndCatchesUpAfterwards(t *testing.T) {
	direct, err := url.Parse(startS3(t))
	must(t, err)
	server, err := url.Parse(direct.Query().Get("endpoint"))
	must(t, err)
	var down atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusForbidden)
		} else {
			httputil.NewSingleHostReverseProxy(server).ServeHTTP(w, req)
		}
	}))
	t.Cleanup(proxy.Close)
	down.Store(true)
	r, kept, gone := newRig(t), newBuild(t, random(1000)), newBuild(t, random(1000))
	east := r.store("east", scrubOften, func(s *rigStore) {
		s.cfg.Bucket, s.testOptions.grace = strings.Replace(direct.String(), server.String(), proxy.URL, 1), time.Second
	})
	awaitFailing := func(want bool) {
		await(t, fmt.Sprint("failing to be ", want), func() bool { return east.inventory().Failing == want })
	}
	awaitFailing(true)
	down.Store(false)
	awaitFailing(false)
	r.publish(kept)
	r.publish(gone)

	down.Store(true)
	r.list(kept.id)
	awaitFailing(true)
	await(t, "a removal to fail", func() bool { return east.logged("cannot remove a build from the bucket") })
	down.Store(false)
	awaitFailing(false)
	bucket, err := blob.OpenBucket(t.Context(), direct.String())
	must(t, err)
	defer bucket.Close()
	await(t, "the removal to be repeated", func() bool {
		found, err := bucket.Exists(t.Context(), key(gone.id, "0"))
		return err == nil && !found
	})
}

// Fetching a large build back takes minutes, in which the leader must not take it for lost.
func TestAStoreWithAnEmptyDiskNamesTheBuildsThatItIsFetchingFromItsBucket(t *testing.T) {
	direct, err := url.Parse(startS3(t))
	must(t, err)
	server, err := url.Parse(direct.Query().Get("endpoint"))
	must(t, err)
	r, sound, damaged := newRig(t), newBuild(t, random(1000)), newBuild(t, random(1000))
	var slow atomic.Bool
	var waiting atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if slow.Load() && strings.HasSuffix(req.URL.Path, "/0") {
			for waiting.Add(1); slow.Load() && req.Context().Err() == nil; {
				time.Sleep(10 * time.Millisecond)
			}
		}
		httputil.NewSingleHostReverseProxy(server).ServeHTTP(w, req)
	}))
	t.Cleanup(proxy.Close)
	east := r.store("east", func(s *rigStore) { s.cfg.Bucket = strings.Replace(direct.String(), server.String(), proxy.URL, 1) })
	r.publish(sound)
	r.publish(damaged)
	east.wipe()
	bucket, err := blob.OpenBucket(t.Context(), direct.String())
	must(t, err)
	defer bucket.Close()
	must(t, bucket.WriteAll(t.Context(), key(damaged.id, "0"), random(100), nil))
	slow.Store(true)
	east.start()
	await(t, "both to be named while they are fetched", func() bool { return waiting.Load() >= 2 && len(east.inventory().Unchecked) == 2 })
	slow.Store(false)
	east.awaitStored(sound)
	await(t, "both to be checked", func() bool { return len(east.inventory().Unchecked) == 0 })
}

func TestAStoreSaysThatItsInventoryIsIncompleteUntilItHasListedItsBucket(t *testing.T) {
	direct, err := url.Parse(startS3(t))
	must(t, err)
	server, err := url.Parse(direct.Query().Get("endpoint"))
	must(t, err)
	var down atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusForbidden)
		} else {
			httputil.NewSingleHostReverseProxy(server).ServeHTTP(w, req)
		}
	}))
	t.Cleanup(proxy.Close)
	r, kept := newRig(t), newBuild(t, random(1000))
	east := r.store("east", func(s *rigStore) { s.cfg.Bucket = strings.Replace(direct.String(), server.String(), proxy.URL, 1) })
	r.publish(kept)
	east.wipe()
	down.Store(true)
	east.start()
	await(t, "the bucket to fail", func() bool { return east.inventory().GetFailing() })
	if inventory := east.inventory(); !inventory.Incomplete || east.withdrawals() > 0 {
		t.Errorf("the inventory is %v, and the build was withdrawn %d times", inventory, east.withdrawals())
	}
	down.Store(false)
	await(t, "the bucket to be listed", func() bool { return !east.inventory().Incomplete })
	if inventory := east.inventory(); len(inventory.Builds)+len(inventory.Unchecked) != 1 {
		t.Errorf("the inventory is %v", inventory)
	}
}
