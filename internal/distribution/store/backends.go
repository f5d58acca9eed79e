package store

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"

	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // s3://
)

// This file chooses the backend in which a store keeps its builds: a local folder, or an object store.
//
// Object stores are reached through gocloud.dev/blob, which picks a driver by the scheme of the URL in --bucket. To add
// one, import its driver above (gcsblob and azureblob exist; for another service, implement blob/driver.Bucket), name
// its scheme in openBackend's error and in the help for --bucket, and test it as TestS3 does. The rest of the store needs
// only that a write is durable and can be read back once it has been acknowledged.

// openBackend returns the folder for the store's cache, and the remote bucket if there is one.
//
// A local folder serves directly as the cache. It is not opened through gocloud's fileblob, which never syncs and would
// hold a second copy of every build.
func openBackend(ctx context.Context, name, dataDir string) (folder string, r *remoteBucket, err error) {
	if !strings.Contains(name, "://") {
		return cmp.Or(name, dataDir), nil, nil
	}
	if u, err := url.Parse(name); err == nil && u.Scheme == "file" {
		return u.Host + u.Path, nil, nil
	} else if err == nil && strings.Trim(u.Path, "/") != "" {
		return "", nil, fmt.Errorf("a bucket's URL has no folder: take %s out of it. If this store has used the bucket before, its builds are at the top. "+
			"Otherwise add prefix=%s/ to the URL's query", u.Path, strings.Trim(u.Path, "/"))
	}
	bucket, err := blob.OpenBucket(ctx, name)
	if err != nil {
		return "", nil, fmt.Errorf("opening the bucket %s (give a folder, or s3://NAME?region=REGION): %w", name, err)
	}
	tuneS3(bucket)
	return dataDir, &remoteBucket{bucket: bucket, requests: make(chan struct{}, maxRequests), claimed: make(chan struct{})}, nil
}
