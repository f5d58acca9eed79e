// Package eventlog keeps what a relay's hosts have told it about their programs, for the fleet's timeline. The hosts on which the same thing
// has happened within a second share one set, so a wave of thousands takes a few kilobytes.
//
// No decision rests on it. It forgets its oldest sets when it is full, and loses its newest second if the relay is killed.
package eventlog

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// maxBytes bounds the sets in memory, each of which takes setOverhead besides its encoding.
	maxBytes    = 32 << 20
	setOverhead = 200
	// maxDetails is how many different details are kept of one thing in one second. Errors that quote a time or a process differ on every host.
	maxDetails = 16
	// maxRepeats is more than a host can start or lose programs in one second.
	maxRepeats = 16
	// maxIDBytes is the length of the longest id of a build or a rollout.
	maxIDBytes = 64
	// maxAge is the most that a host may say has passed since an event.
	maxAge = 30 * 24 * time.Hour
	// leastSkewMs is the least difference between two clocks that cannot be the time for which a request was under way.
	leastSkewMs = 3000
)

// A Log is safe for concurrent use. No method waits for the disk but Save.
type Log struct {
	mu   sync.Mutex
	open map[key]map[string]*openSet // by detail
	// closed is only appended to and cut at the front, so a reader may go on with it after it has let go of the lock.
	closed      []*api.HostEventSet
	closedBytes int
	unsaved     int // how many of the newest
	heardMs     int64
	// knownSinceMs is when the last set that has been forgotten was closed, or zero.
	knownSinceMs int64

	file *file
}

type key struct {
	kind                    api.HostEvent_Kind
	service, rollout, build string
	second                  int64
	repeat                  int // how often the same has already happened to each host of the set in that second
}

type openSet struct {
	hosts           *roaring.Bitmap
	firstMs, lastMs int64
}

// Add takes the events in one message of a host's. It leaves out those that no agent would send.
func (l *Log) Add(now time.Time, host uint32, events []*api.HostEvent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range events[:min(len(events), fleet.MaxEventsInMessage)] {
		if !isPossible(e) {
			continue
		}
		atMs := now.UnixMilli() - e.AgeMs
		k, detail := key{e.Kind, e.Service, e.Rollout, e.Build, atMs / 1000, 0}, fleet.Line(e.Detail, fleet.MaxEventDetailBytes)
		set := l.openSet(k, detail)
		for k.repeat = 1; set.hosts.Contains(host) && k.repeat < maxRepeats; k.repeat++ {
			set = l.openSet(k, detail)
		}
		set.hosts.Add(host)
		set.firstMs, set.lastMs = min(cmp.Or(set.firstMs, atMs), atMs), max(set.lastMs, atMs)
	}
}

func isPossible(e *api.HostEvent) bool {
	known := e.Kind != api.HostEvent_KIND_UNSPECIFIED && api.HostEvent_Kind_name[int32(e.Kind)] != ""
	named := e.Service == fleet.AgentService || fleet.CheckName("service", e.Service) == nil
	return known && named && max(len(e.Rollout), len(e.Build)) <= maxIDBytes && 0 <= e.AgeMs && e.AgeMs <= maxAge.Milliseconds()
}

func (l *Log) openSet(k key, detail string) *openSet {
	if l.open == nil {
		l.open = map[key]map[string]*openSet{}
	}
	if l.open[k] == nil {
		l.open[k] = map[string]*openSet{}
	}
	byDetail := l.open[k]
	if byDetail[detail] == nil && len(byDetail) >= maxDetails {
		detail = ""
	}
	if byDetail[detail] == nil {
		byDetail[detail] = &openSet{hosts: roaring.New()}
	}
	return byDetail[detail]
}

// closeSets gives the open sets a later heard_ms than any before. The caller holds the lock.
func (l *Log) closeSets(now time.Time) {
	if len(l.open) == 0 {
		return
	}
	l.heardMs = max(l.heardMs+1, now.UnixMilli())
	var sets []*api.HostEventSet
	for k, byDetail := range l.open {
		for _, detail := range slices.Sorted(maps.Keys(byDetail)) {
			set := byDetail[detail]
			sets = append(sets, &api.HostEventSet{
				Event: &api.HostEvent{Kind: k.kind, Service: k.service, Rollout: k.rollout, Build: k.build, Detail: detail},
				Hosts: fleet.EncodeHosts(set.hosts), UnixMs: set.firstMs, LastUnixMs: set.lastMs, HeardMs: l.heardMs,
			})
		}
	}
	slices.SortStableFunc(sets, func(a, b *api.HostEventSet) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	l.open, l.unsaved = nil, l.unsaved+len(sets)
	l.keep(sets...)
}

// keep adds closed sets, and forgets the oldest if there is no room.
func (l *Log) keep(sets ...*api.HostEventSet) {
	for _, set := range sets {
		l.closed, l.closedBytes = append(l.closed, set), l.closedBytes+proto.Size(set)+setOverhead
	}
	for l.closedBytes > maxBytes {
		oldest := l.closed[0]
		l.closed, l.closedBytes, l.knownSinceMs = l.closed[1:], l.closedBytes-proto.Size(oldest)-setOverhead, oldest.HeardMs
	}
	l.unsaved = min(l.unsaved, len(l.closed))
}

// List answers a controller.
func (l *Log) List(now time.Time, req *api.ListHostEventsRequest) (*api.ListHostEventsResponse, error) {
	f, err := newFilter(now, req)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	l.closeSets(now)
	closed, answer := l.closed, &api.ListHostEventsResponse{HeardThroughMs: l.heardMs}
	if l.knownSinceMs != 0 {
		answer.KnownSinceUnixMs = l.knownSinceMs - f.aheadMs
	}
	l.mu.Unlock()

	room := int(req.MaxBytes)
	for _, set := range slices.Backward(closed) {
		if set.HeardMs <= req.HeardAfterMs || set.HeardMs-f.aheadMs < req.SinceUnixMs { // Nothing is heard of before it happens.
			break
		}
		if set = f.apply(set); set == nil {
			continue
		}
		if room <= 0 {
			answer.CutUnixMs = set.LastUnixMs
			break
		}
		answer.Sets, room = append(answer.Sets, set), room-proto.Size(set)
	}
	slices.Reverse(answer.Sets)
	return answer, nil
}

// A filter is a request, made ready to be compared with many sets.
type filter struct {
	*api.ListHostEventsRequest
	hosts    *roaring.Bitmap // nil for all
	services map[string]bool // empty for all
	// aheadMs is how far this relay's wall clock is ahead of the caller's.
	aheadMs int64
}

func newFilter(now time.Time, req *api.ListHostEventsRequest) (f filter, err error) {
	f = filter{ListHostEventsRequest: req, services: map[string]bool{}}
	if ahead := now.UnixMilli() - req.NowUnixMs; req.NowUnixMs != 0 && max(ahead, -ahead) >= leastSkewMs {
		f.aheadMs = ahead
	}
	for _, service := range req.OnlyServices {
		f.services[service] = true
	}
	if req.Hosts != nil {
		f.hosts, err = fleet.DecodeHosts(req.Hosts)
	}
	return f, err
}

// apply returns what the caller is to see of a set, or nil.
func (f filter) apply(set *api.HostEventSet) *api.HostEventSet {
	firstMs, lastMs, service := set.UnixMs-f.aheadMs, set.LastUnixMs-f.aheadMs, set.Event.GetService()
	switch {
	case f.Service != "" && service != f.Service, len(f.services) > 0 && !f.services[service]:
		return nil
	case lastMs < f.SinceUnixMs, f.UntilUnixMs != 0 && firstMs >= f.UntilUnixMs:
		return nil
	}
	hosts := set.Hosts
	if f.hosts != nil {
		if hosts = fleet.EncodeIfAny(roaring.And(fleet.Hosts(hosts), f.hosts)); hosts == nil {
			return nil
		}
	}
	return &api.HostEventSet{Event: set.Event, Hosts: hosts, UnixMs: firstMs, LastUnixMs: lastMs}
}
