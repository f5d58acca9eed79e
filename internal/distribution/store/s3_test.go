package store

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
)

// bucketAt opens a bucket on a stand-in for S3, and counts the connections that are made to that.
func bucketAt(t testing.TB, answer http.HandlerFunc) (*remoteBucket, *atomic.Int32) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	var connections atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		answer(w, r)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	_, r, err := openBackend(t.Context(), "s3://bucket?region=us-east-1&use_path_style=true&endpoint="+server.URL, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return r, &connections
}

func writeObjects(ctx context.Context, r *remoteBucket, count int) error {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint(i)
	}
	return each(ctx, r, maxRequests, names, func(ctx context.Context, name string) error { return r.write(ctx, name, []byte("chunk")) })
}

func slowDown(w http.ResponseWriter) {
	w.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprint(w, "<Error><Code>SlowDown</Code></Error>")
}

func TestRequestsToS3KeepTheirConnections(t *testing.T) {
	var together sync.WaitGroup
	r, connections := bucketAt(t, func(http.ResponseWriter, *http.Request) { together.Done(); together.Wait() })
	const rounds = 5
	for range rounds {
		together.Add(maxRequests)
		must(t, writeObjects(t.Context(), r, maxRequests))
	}
	// A request may begin just before an earlier one's connection is free.
	if got := connections.Load(); got > 2*maxRequests {
		t.Errorf("%d rounds of %d requests made %d connections", rounds, maxRequests, got)
	}
}

func TestAWriteOutlastsSeveralRequestsToSlowDown(t *testing.T) {
	var calls atomic.Int32
	r, _ := bucketAt(t, func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) <= 5 {
			slowDown(w)
		}
	})
	must(t, writeObjects(t.Context(), r, 1))
}

// As a store does, it starts again with what is left whenever a write has failed for good.
func BenchmarkWritingABuildToAnS3ThatAsksToSlowDown(b *testing.B) {
	for _, percent := range []int{0, 5, 20, 40} {
		b.Run(fmt.Sprint(percent, "%"), func(b *testing.B) {
			const chunks = 640
			var written atomic.Int32
			r, connections := bucketAt(b, func(w http.ResponseWriter, _ *http.Request) {
				if rand.N(100) < percent {
					slowDown(w)
				} else {
					written.Add(1)
				}
			})
			failures := 0
			for b.Loop() {
				for written.Store(0); writeObjects(b.Context(), r, max(0, chunks-int(written.Load()))) != nil; {
					failures++
				}
			}
			b.ReportMetric(float64(failures)/float64(b.N), "failures/op")
			b.ReportMetric(float64(connections.Load()), "connections")
		})
	}
}
