package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // s3://
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// maxRequests bounds the requests to a remote bucket that are in flight, and so their buffers.
	maxRequests    = 64
	requestTimeout = time.Minute

	// In a remote bucket, builds/<build>/<number> is a chunk as a piece, and builds/<build>/manifest an api.Offer.
	buildsPrefix = "builds/"
	manifestName = "manifest"
)

// openBucket returns the folder for the cache and, unless that folder is the bucket, the bucket.
//
// A folder is not opened through blob.Bucket: fileblob never syncs, and would hold a second copy of what the cache has
// already synced.
func openBucket(ctx context.Context, name, dataDir string) (folder string, r *remote, err error) {
	if !strings.Contains(name, "://") {
		return cmp.Or(name, dataDir), nil, nil
	}
	if u, err := url.Parse(name); err == nil && u.Scheme == "file" {
		return u.Host + u.Path, nil, nil
	}
	bucket, err := blob.OpenBucket(ctx, name)
	if err != nil {
		return "", nil, fmt.Errorf("opening the bucket %s (give a folder, or s3://NAME?region=REGION): %w", name, err)
	}
	return dataDir, &remote{bucket: bucket, requests: make(chan struct{}, maxRequests)}, nil
}

// remote is a bucket that is not a folder on this machine. A write that it has acknowledged is durable.
type remote struct {
	bucket   *blob.Bucket
	requests chan struct{} // a semaphore
}

var errNoObject = errors.New("not in the bucket")

func key(build, name string) string { return buildsPrefix + build + "/" + name }

// each runs do for every item, as far in parallel as the bucket allows.
func each[T any](ctx context.Context, r *remote, items []T, do func(context.Context, T) error) error {
	group, running := errgroup.WithContext(ctx)
	for _, item := range items {
		if !r.start(running, group, func(ctx context.Context) error { return do(ctx, item) }) {
			break
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// start runs one request in the group when there is room for it. It reports false if ctx ended first.
func (r *remote) start(ctx context.Context, group *errgroup.Group, request func(context.Context) error) bool {
	select {
	case <-ctx.Done():
		return false
	case r.requests <- struct{}{}:
	}
	group.Go(func() error {
		defer func() { <-r.requests }()
		return request(ctx)
	})
	return true
}

// read returns an object, cut to one byte more than maxBytes so that no check can pass one that is too long.
func (r *remote) read(ctx context.Context, key string, maxBytes int) ([]byte, error) {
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
	_, err = io.ReadFull(object, data)
	return data, err
}

func (r *remote) write(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.bucket.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream"})
}

func (r *remote) delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := r.bucket.Delete(ctx, key); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}

// list returns the names directly under a prefix.
func (r *remote) list(ctx context.Context, prefix string) (names []string, err error) {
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
func (r *remote) builds(ctx context.Context) ([]string, error) { return r.list(ctx, buildsPrefix) }

func (r *remote) remove(ctx context.Context, build string) error {
	if err := r.delete(ctx, key(build, manifestName)); err != nil {
		return err
	}
	names, err := r.list(ctx, key(build, ""))
	if err != nil {
		return err
	}
	return each(ctx, r, names, func(ctx context.Context, name string) error { return r.delete(ctx, key(build, name)) })
}

// restore makes a copy in the cache from the bucket's manifest, if it has a sound one. The mirror brings the chunks.
func (s *store) restore(ctx context.Context, build string) error {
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
		_, err = s.begin(m, offer)
		return err
	}
	return nil
}
