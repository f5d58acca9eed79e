package buildqueue

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/control/state"
)

// busyServices has those for which a builder may have something to do, by the kind of work, as of an index of the log. Every idle
// builder looks for work many times a second, and most services have none.
type busyServices struct {
	index                               uint64
	toBuild, toRevert, audited, pinning serviceList
}

// A serviceList is in order of name.
type serviceList []*state.Service

func (l *serviceList) set(svc *state.Service, wanted bool) {
	if place, listed := slices.BinarySearchFunc(*l, svc, state.ByName); wanted && !listed {
		*l = slices.Insert(*l, place, svc)
	} else if listed && !wanted {
		*l = slices.Delete(*l, place, place+1)
	}
}

func (q *Queue) busyServices() *busyServices {
	b := &q.busy
	for _, svc := range q.state.ChangedSince(b.index) {
		backlog := q.backlogOf(svc)
		b.toBuild.set(svc, len(backlog.toBuild) > 0)
		b.toRevert.set(svc, len(backlog.toRevert) > 0)
		b.audited.set(svc, svc.Spec.Source.GetAuditEveryMs() > 0)
		b.pinning.set(svc, len(svc.Pins) > 0)
		if len(backlog.toRevert) == 0 {
			delete(q.reverting, svc.Name())
		}
	}
	b.index = q.state.Index()
	return b
}
