package buildqueue

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// branchReads knows when each service's branch was last read. A builder of thousands of services names them once, and from then on gives
// one time for nearly all: see client.Branches.
type branchReads struct {
	byService map[string]time.Duration
	lists     map[string]readList // by builder
}

// A readList has the services that a builder has last named in full. All but its exceptions have been read since readAt.
type readList struct {
	id                   uint64
	services, exceptions map[string]int64
	// readAt is nil until a short report has come.
	readAt  *time.Duration
	heardAt time.Duration
}

func newBranchReads() branchReads {
	return branchReads{byService: map[string]time.Duration{}, lists: map[string]readList{}}
}

func (r *branchReads) note(now time.Duration, builder string, report *api.ClaimCommitRequest, exists func(service string) bool) {
	for service, ago := range report.ReadMsAgo {
		if exists(service) {
			r.byService[service] = max(r.byService[service], now-fleet.Millis(ago))
		}
	}
	for other, list := range r.lists {
		if now > list.heardAt+builderSilence {
			r.forget(other)
		}
	}
	switch list := r.lists[builder]; {
	case report.ReadList == 0:
		r.forget(builder)
	case report.OthersReadMsAgo == nil:
		r.forget(builder)
		r.lists[builder] = readList{id: report.ReadList, services: report.ReadMsAgo, heardAt: now}
	case report.ReadList == list.id:
		list.exceptions, list.readAt, list.heardAt = report.ReadMsAgo, new(now-fleet.Millis(*report.OthersReadMsAgo)), now
		r.lists[builder] = list
	}
}

// forget drops a builder's list, and keeps the times that it has given.
func (r *branchReads) forget(builder string) {
	if list := r.lists[builder]; list.readAt != nil {
		for service := range list.services {
			if read, known := r.byService[service]; known && list.covers(service) {
				r.byService[service] = max(read, *list.readAt)
			}
		}
	}
	delete(r.lists, builder)
}

func (l readList) covers(service string) bool {
	_, listed := l.services[service]
	_, excepted := l.exceptions[service]
	return listed && !excepted
}

func (r *branchReads) of(service string) (read time.Duration, known bool) {
	read, known = r.byService[service]
	for _, list := range r.lists {
		if list.readAt != nil && (!known || *list.readAt > read) && list.covers(service) {
			read, known = *list.readAt, true
		}
	}
	return read, known
}
