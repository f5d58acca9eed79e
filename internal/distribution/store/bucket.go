package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// maxRequests bounds the requests to a remote bucket that are in flight, and so their buffers.
	maxRequests = 64
	// backgroundRequests is how many of those a check may have, or a build that nobody is waiting for.
	backgroundRequests = 8
	requestTimeout     = time.Minute

	// The object builds/<build>/<number> holds one chunk, encoded as a piece. builds/<build>/manifest holds an
	// api.Offer.
	buildsPrefix = "builds/"
	manifestName = "manifest"
)

// A remoteBucket is an object store. It adds timeouts, and a limit on concurrent requests, to any blob driver.
type remoteBucket struct {
	bucket   *blob.Bucket
	requests chan struct{} // a semaphore
	claimed  chan struct{} // closed once the bucket is known to be this store's
	moved    sync.Map      // by build, its *traffic
}

// traffic counts the bytes of a build that this process has moved.
type traffic struct{ read, written atomic.Int64 }

func (r *remoteBucket) trafficOf(build string) *traffic {
	if r == nil {
		return new(traffic)
	}
	t, _ := r.moved.LoadOrStore(build, new(traffic))
	return t.(*traffic)
}

var errNoObject = errors.New("not in the bucket")

func key(build, name string) string { return buildsPrefix + build + "/" + name }

func buildOf(key string) string { return path.Base(path.Dir(key)) }

// each runs do for every item, for up to limit at once if the bucket has room.
func each[T any](ctx context.Context, r *remoteBucket, limit int, items []T, do func(context.Context, T) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		if !r.start(running, group, func(ctx context.Context) error { return do(ctx, item) }) {
			break
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// start runs one request in the group when there is room for it. It reports false if ctx ended first.
func (r *remoteBucket) start(ctx context.Context, group *errgroup.Group, request func(context.Context) error) bool {
	if !wait.Send(ctx, r.requests, struct{}{}) {
		return false
	}
	group.Go(func() error {
		defer func() { <-r.requests }()
		return request(ctx)
	})
	return true
}

// read returns at most maxBytes+1 bytes of an object. The extra byte makes an object that is too long fail its check.
func (r *remoteBucket) read(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := r.bucket.NewReader(ctx, key, nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil, errNoObject
	} else if err != nil {
		return nil, err
	}
	defer object.Close()
	data := make([]byte, min(object.Size(), int64(maxBytes)+1))
	n, err := io.ReadFull(object, data)
	r.trafficOf(buildOf(key)).read.Add(int64(n))
	return data, err
}

func (r *remoteBucket) write(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := r.bucket.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream"})
	if err == nil {
		r.trafficOf(buildOf(key)).written.Add(int64(len(data)))
	}
	return err
}

// writtenBytes is how much of a build this process has written to the bucket, which may be nil.
func (r *remoteBucket) writtenBytes(build string) int64 { return r.trafficOf(build).written.Load() }

// movedBytes adds what it has read.
func (r *remoteBucket) movedBytes(build string) int64 {
	return r.writtenBytes(build) + r.trafficOf(build).read.Load()
}

func (r *remoteBucket) delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := r.bucket.Delete(ctx, key); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}

// list returns the names directly under a prefix.
func (r *remoteBucket) list(ctx context.Context, prefix string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for objects := r.bucket.List(&blob.ListOptions{Prefix: prefix, Delimiter: "/"}); ; {
		object, err := objects.Next(ctx)
		if err == io.EOF {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		names = append(names, strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/"))
	}
}

// builds names every build of which the bucket has any part.
func (r *remoteBucket) builds(ctx context.Context) ([]string, error) {
	names, err := r.list(ctx, buildsPrefix)
	return slices.DeleteFunc(names, func(name string) bool { return !artifact.IsID(name) }), err
}

// remove deletes a build, unless there is anything beside it that a store would not have written. Other tools name
// folders after hashes too.
func (r *remoteBucket) remove(ctx context.Context, build string) error {
	r.moved.Delete(build)
	names, err := r.list(ctx, key(build, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, err := strconv.ParseUint(name, 10, 32); err != nil && name != manifestName {
			return nil
		}
	}
	if err := r.delete(ctx, key(build, manifestName)); err != nil {
		return err
	}
	return each(ctx, r, maxRequests, names, func(ctx context.Context, name string) error { return r.delete(ctx, key(build, name)) })
}

// restore begins a copy in the cache from the bucket's manifest, if that exists and is valid. The mirror then downloads
// the chunks.
func (s *store) restore(ctx context.Context, build string) error {
	base, _ := s.awaitTurn(ctx, build)
	data, err := s.remote.read(ctx, key(build, manifestName), artifact.MaxManifestBytes+envelopeBytes)
	if err == errNoObject {
		return nil
	} else if err != nil {
		return err
	}
	offer := new(api.Offer)
	if proto.Unmarshal(data, offer) != nil {
		return nil
	}
	if m, err := openManifest(offer, s.id.Recall); err == nil && m.ID() == build {
		offer.Base = base
		_, err = s.begin(m, offer)
		return err
	}
	return nil
}
