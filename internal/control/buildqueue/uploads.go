package buildqueue

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A store writes every build whole, however small its delta. When builds come about as fast as it can write them, uploads
// that share its disk all finish late. So the builders of a service with canaries take turns, and the build that matters
// most goes first.

const (
	// waitingLife is how long a builder keeps its place in the line without asking again.
	waitingLife = 10 * fleet.AskToUploadEvery
	// leastUploads may always run at once, so that the store has work while one upload hands over to the next.
	leastUploads = 2
	// If no upload begins or ends for this many times as long as the fastest took, those under way have some trouble of their
	// own, and one more may begin.
	stuckUploadFactor = 6
)

// A lane has the uploads that take turns with each other. A probe's delta is much smaller than a tree's, so in one lane it would wait
// behind those, and they would seem slow beside it.
type lane struct {
	service string
	probes  bool
}

// uploads tracks one lane's uploads. It finds out how many the stores can take at once from how much they slow each other.
type uploads struct {
	// By job: when each upload was allowed to begin, and when each waiting builder last asked.
	running, waiting map[string]time.Duration
	limit            int
	// changedAt is when an upload last began or ended.
	changedAt time.Duration
	// fastest is about the shortest time that a recent upload has taken, or zero before the first.
	fastest time.Duration
}

// MustWaitToUpload reports whether a builder that has built a job should let other uploads go first.
func (q *Queue) MustWaitToUpload(at *api.Stamp, service, job string) bool {
	if claim := q.claims[claimKey{service, job}]; claim != nil {
		claim.isUploading = true
	}
	svc, err := q.state.Service(service)
	if err != nil || len(svc.CanaryGroups) == 0 {
		return false
	}
	key := lane{service, strings.HasSuffix(job, fleet.ProbeSuffix)}
	if q.uploads[key] == nil {
		q.uploads[key] = &uploads{running: map[string]time.Duration{}, waiting: map[string]time.Duration{}, limit: leastUploads}
	}
	u, now := q.uploads[key], fleet.Millis(at.FleetMs)
	maps.DeleteFunc(u.waiting, func(_ string, asked time.Duration) bool { return now > asked+waitingLife })
	q.noteFinished(now, svc, u)
	if _, running := u.running[job]; running {
		return false
	}
	u.waiting[job] = now
	if u.fastest != 0 && !slices.Contains(u.next(now, svc), job) {
		return true
	}
	delete(u.waiting, job)
	u.running[job], u.changedAt = now, now
	if claim := q.claims[claimKey{service, job}]; claim != nil {
		claim.preemptible = false // It will free its builder soon, and the stores' time would have been spent for nothing.
	}
	return false
}

// noteFinished forgets the uploads that are complete, or whose builders have lost their claims.
func (q *Queue) noteFinished(now time.Duration, svc *state.Service, u *uploads) {
	for _, id := range slices.Sorted(maps.Keys(u.running)) {
		j, found := svc.Job(id)
		var build *api.Build
		if found && j.IsProbe {
			build = svc.Build(j.Probe.GetBuild())
		} else if found && j.IsOwnTree() {
			build = svc.Build(j.Build)
		}
		if build != nil && build.Ready == nil && len(build.Stores) > 0 {
			continue // The turn lasts until a second store has the build, or that store would fall ever further behind.
		}
		if began := u.running[id]; build != nil {
			u.measure(max(0, fleet.Millis(max(j.BuiltAt().GetFleetMs(), build.Ready.GetFleetMs()))-began))
		} else if found && j.BuiltAt() == nil {
			if claim := q.claimOn(now, claimKey{svc.Name(), id}, j); claim != nil && claim.Since <= began {
				continue
			}
		}
		delete(u.running, id)
		u.changedAt = now
	}
}

// measure allows one more upload at once if this one was hardly slowed although others had to wait, and one fewer if it was
// slowed by half.
func (u *uploads) measure(took time.Duration) {
	if took < u.fastest/2 {
		// The store probably had the build already, as it has a revert's. If uploads have really become faster, this catches up.
		u.fastest -= u.fastest / 20
		return
	}
	u.fastest = min(took, cmp.Or(u.fastest, took)*101/100+time.Millisecond)
	switch {
	case took < u.fastest*11/10 && len(u.waiting) > 0 && len(u.running) >= u.limit:
		u.limit++
	case took > u.fastest*3/2:
		u.limit = max(leastUploads, u.limit-1)
	}
}

// next returns the waiting jobs that may begin now, most urgent first.
func (u *uploads) next(now time.Duration, svc *state.Service) (jobs []string) {
	var waiting []job
	for id := range u.waiting {
		if j, found := svc.Job(id); found {
			waiting = append(waiting, job{svc, j, id})
		}
	}
	slices.SortFunc(waiting, func(a, b job) int { return cmp.Or(judge.CompareJobs(a.Job, b.Job), cmp.Compare(a.id, b.id)) })
	room := max(0, u.limit-len(u.running))
	for _, j := range waiting {
		switch {
		case len(jobs) > 0:
		case now > u.changedAt+stuckUploadFactor*u.fastest:
			room = max(room, 1)
		case j.Urgency == judge.Blocking && len(u.running) <= u.limit:
			room = max(room, 1) // It is worth slowing the others for.
		case j.Urgency == judge.Spare && len(u.running) > 0:
			room = 0
		}
		jobs = append(jobs, j.id)
	}
	return jobs[:min(len(jobs), room)]
}
