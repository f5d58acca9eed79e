package train

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// A canary is stuck if it reports, but a run has ended without a result because it got nowhere. The cause may be its own, such as a full
// disk, or lie elsewhere, such as in the stores. Only another canary that does better tells those apart. So a stuck canary is passed over
// only in favour of others, and it counts as dead only after judge.MaxCancelledRuns such runs in a row. Even then it keeps trying.

// firstRest is how long a canary is passed over for ordinary runs when it is first stuck. That doubles each time, up to restAfterTimeout.
const firstRest = 2 * time.Minute

type stuckCanary struct {
	// runs counts the runs in a row in which it has been stuck.
	runs int
	// lackedBuild means that it could not even fetch the last one's build.
	lackedBuild bool
	// had are the builds of the train at that time, which it may have held already.
	had          []string
	restingUntil time.Duration
}

// stuckCanaries has them by host. A new leader begins without any.
type stuckCanaries map[uint32]stuckCanary

// noteEnded takes a round that has ended.
func (s stuckCanaries) noteEnded(round *rollout.Round, trainBuilds []string, now time.Duration) {
	stuck, lackedBuild := round.Stuck()
	for host := range roaring.Values(stuck) {
		runs := min(s[host].runs+1, judge.MaxCancelledRuns)
		s[host] = stuckCanary{runs, lackedBuild.Contains(host), trainBuilds, now + min(firstRest<<(runs-1), restAfterTimeout)}
	}
	for host := range roaring.Values(round.Judged()) {
		delete(s, host)
	}
}

// noteFetched forgets those of some holders of a build that had been unable to fetch any.
func (s stuckCanaries) noteFetched(build string, holders *roaring.Bitmap) {
	maps.DeleteFunc(s, func(host uint32, c stuckCanary) bool {
		return c.lackedBuild && !slices.Contains(c.had, build) && holders.Contains(host)
	})
}

// observeStuck looks for stuck canaries that have fetched a build: all of a run's, or one that the train has taken without them.
func (k *Canaries) observeStuck(svc *state.Service) {
	if len(k.stuck) == 0 {
		return
	}
	for _, round := range k.rounds {
		k.stuck.noteFetched(round.Sides[0].Run.Build, round.Holders())
	}
	for _, build := range buildsOfTrain(svc) {
		if build != "" {
			k.stuck.noteFetched(build, k.Reports.Hosts(svc.Name(), api.Fact_KIND_HOLDS, build))
		}
	}
}

func buildsOfTrain(svc *state.Service) []string {
	return []string{svc.Stable().GetBuild(), svc.Running().GetRelease().GetBuild(), svc.NextBuild().GetId()}
}

func (s stuckCanaries) which(are func(stuckCanary) bool) *roaring.Bitmap {
	hosts := roaring.New()
	for host, canary := range s {
		if are(canary) {
			hosts.Add(host)
		}
	}
	return hosts
}

func (s stuckCanaries) resting(now time.Duration) *roaring.Bitmap {
	return s.which(func(c stuckCanary) bool { return now < c.restingUntil })
}

func (s stuckCanaries) dead() *roaring.Bitmap {
	return s.which(func(c stuckCanary) bool { return c.runs >= judge.MaxCancelledRuns })
}

// leastAmong returns those of some hosts that are not stuck, or else those that can at least fetch a build, or else all.
func (s stuckCanaries) leastAmong(hosts *roaring.Bitmap) *roaring.Bitmap {
	for _, isWorse := range []func(stuckCanary) bool{func(stuckCanary) bool { return true }, func(c stuckCanary) bool { return c.lackedBuild }} {
		if rest := roaring.AndNot(hosts, s.which(isWorse)); !rest.IsEmpty() {
			return rest
		}
	}
	return hosts
}
