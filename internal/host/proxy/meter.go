package proxy

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A Meter counts requests. It is safe for concurrent use.
type Meter struct {
	// usual is nil if nothing is to be learnt. hasPast means that earlier programs had taught it enough to tell unusual requests.
	usual   *UsualRequests
	hasPast bool

	mu        sync.Mutex
	failed    uint64
	byLatency [traffic.Buckets]uint64
}

// NewMeter returns the meter of one release. All of a service's releases share what is usual.
func NewMeter(usual *UsualRequests) *Meter {
	return &Meter{usual: usual, hasPast: usual.Served() >= traffic.MinPast}
}

// noteServed takes a request that the program has neither failed nor refused.
func (m *Meter) noteServed(r *http.Request, answer *http.Response) {
	if m != nil && m.usual != nil {
		m.usual.learn(r, answer)
	}
}

func (m *Meter) isUnusual(r *http.Request) bool {
	return m != nil && m.hasPast && m.usual.isUnusual(r)
}

func (m *Meter) count(latency time.Duration, failed bool) {
	if m == nil {
		return
	}
	bucket := traffic.Bucket(latency)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byLatency[bucket]++
	if failed {
		m.failed++
	}
}

// Read returns all that has been counted so far, without the empty buckets at the end.
func (m *Meter) Read() *api.RequestCounts {
	m.mu.Lock()
	defer m.mu.Unlock()
	used := m.byLatency[:]
	for len(used) > 0 && used[len(used)-1] == 0 {
		used = used[:len(used)-1]
	}
	return &api.RequestCounts{Failed: m.failed, ByLatency: slices.Clone(used)}
}

// grpcFailures are the gRPC statuses that blame the server: unknown, deadline exceeded, unimplemented, internal, unavailable
// and data loss.
var grpcFailures = []string{"2", "4", "12", "13", "14", "15"}

// isFailure judges a response that has been read to its end. It is nil if the program did not answer.
func isFailure(response *http.Response) bool {
	if response == nil || response.StatusCode >= http.StatusInternalServerError {
		return true
	}
	return response.ProtoMajor == 2 &&
		slices.Contains(grpcFailures, cmp.Or(response.Header.Get("Grpc-Status"), response.Trailer.Get("Grpc-Status")))
}
