package forge

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file tells the forge that a service has been deleted, or has lost its source. Its proposals are closed like any that are no longer
// wanted. A service without a source still has its commits, and those that have set out are followed to their end as before.

// windUpFor is how long one leader keeps trying that. The project, or the token, may have gone with the service.
const windUpFor = 24 * time.Hour

// A deletion is what a Reporter has yet to tell the forge of one.
type deletion struct {
	since  time.Time
	status status
	// untold has the commits that still show that they are on their way.
	untold map[string]*retry
	// hasLeft is false once the service has been applied again, and so follows its proposals and commits anyway.
	hasLeft bool
}

func (r *Reporter) lookAtDeletion(svc *api.ServiceRecord) {
	if !svc.Deleted && len(svc.Forge.GetAbandoned()) == 0 {
		r.deletion = nil
		return
	}
	if r.deletion == nil {
		r.deletion = &deletion{
			since: time.Now(), untold: map[string]*retry{},
			status: status{state: cancelled, name: statusName(svc.Spec.Name), description: "Dropped: the service has been deleted"},
		}
		if svc.Forge.GetFormerSource() != nil {
			r.deletion.status.description = "Dropped: the service no longer follows this repository"
		}
		for _, id := range svc.Forge.GetAbandoned() {
			r.deletion.untold[id] = &retry{}
		}
	}
	if r.deletion.hasLeft = svc.Deleted; r.commits.anyUnderWay() {
		r.deletion.since = time.Now()
	}
	for _, c := range svc.Commits {
		delete(r.deletion.untold, c.Id)
	}
}

func (r *Reporter) deletionTasks() (tasks []task) {
	d := r.deletion
	if d == nil {
		return nil
	}
	for id, retry := range d.untold {
		tasks = append(tasks, task{badNews, time.Time{}, retry, func(ctx context.Context) error {
			err := r.client.setStatus(ctx, id, d.status)
			if err == nil {
				delete(d.untold, id)
			}
			return during("set the status of commit "+fleet.Short(id), err)
		}})
	}
	return tasks
}

// recordWoundUp tells the log once there is nothing more to do about a deletion. If that fails, the next call does it.
func (r *Reporter) recordWoundUp(ctx context.Context) {
	d := r.deletion
	if d == nil {
		return
	}
	followed := len(r.proposals) == 0 && r.commits.allFinal() && r.tryoutsAreSettled()
	if told := len(d.untold) == 0 && (!d.hasLeft || followed); told || time.Since(d.since) > windUpFor {
		_ = r.record(ctx, &api.ForgeReport{WoundUp: true})
	}
}
