package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxCanaryRuns is how often one release is tried without a result, before it is left to the waves.
const maxCanaryRuns = 4

// A canaryQueue says which builds still need the canaries, and which the train may take.
type canaryQueue struct {
	// wanted are the runs to start, most urgent first: suspects, then the newest commits that could ship, then the rest.
	wanted []wantedRun
	// cleared has the commits, by seq, that the canaries have passed or can say nothing more about.
	cleared map[uint64]bool
	// prospects are the commits that are cleared or likely to be, oldest first.
	prospects []prospect
}

// A wantedRun is a build that needs a group.
type wantedRun struct {
	commit *api.Commit
	build  string
	ready  bool
	// The group must have a live host that is in this region, if it is set, and is not one of failedOn.
	region   string
	failedOn []string
}

// A prospect is a commit that the train could take, and when.
type prospect struct {
	commit *api.Commit
	at     time.Duration // zero if it is cleared already
}

// A history is what the commits so far say about the next one.
type history struct {
	// region is where the latest fault that may be confined to one region showed. A later build may still have that fault,
	// so it must pass there.
	region string
	// broken means that a commit has failed, has not been reverted, and no later one has passed.
	broken bool
}

// review goes through the recent commits in order.
func (k *canaries) review(svc *state.Service) canaryQueue {
	if len(k.groups) == 0 {
		return canaryQueue{}
	}
	queue := canaryQueue{cleared: map[uint64]bool{}}
	var suspects, hidden, shippable, rest []wantedRun
	var past history
	first := firstToTry(svc, svc.Queue())
	for _, c := range svc.CanaryWindow() {
		if state.Skipped(c) {
			continue
		}
		results := svc.CanaryResults(cmp.Or(c.Build, c.Storing))
		if failure := results.Failure(); failure != nil || c.BuildFailure != "" {
			past.noteFailure(failure)
			suspects = append(suspects, k.runForParent(svc, c, failure)...)
			continue
		}
		if results.PassedIn(past.region) {
			past = history{}
		}

		w, needed := k.runFor(svc, c, results, past.region)
		waiting := c.Seq > svc.ShippedSeq
		// What an operator rolled back may have a fault that no check can see, so it stays off the canaries too.
		offLimits := c.Seq < first && waiting || c.Seq < svc.ThawedSeq && !waiting
		switch {
		case !needed && results.Running == nil:
			queue.cleared[c.Seq] = true
		case offLimits || !k.mayStart(svc, w, results):
		case slices.Contains(k.suspects, c):
			suspects = append(suspects, w)
		case slices.Contains(k.hidden, c) && len(c.Without) > 0:
			hidden = append(hidden, w)
		case slices.Contains(k.hidden, c):
			suspects = append(suspects, w)
		case svc.Stageable(c):
			shippable = append(shippable, w)
		case waiting || c.Canary.GetResult() != api.CanaryRun_RESULT_PASSED:
			rest = append(rest, w)
		}
		if at, likely := k.expect(svc, c, results, queue.cleared[c.Seq], past); likely && waiting && c.Seq >= first {
			queue.prospects = append(queue.prospects, prospect{c, at})
		}
	}
	slices.Reverse(shippable)
	slices.Reverse(rest)
	// Work that no commit is waiting for leaves a quarter of the groups free for work that comes later.
	if 4*k.freeGroups() <= len(k.groups) && k.freeGroups() < len(k.groups) {
		rest = nil
	}
	newest := min(1, len(shippable))
	queue.wanted = slices.Concat(suspects, shippable[:newest], hidden, shippable[newest:], rest)
	return queue
}

func (h *history) noteFailure(failure *api.CanaryRun) {
	h.broken = true
	if failure != nil {
		h.region = cmp.Or(state.ConfinedTo(failure), h.region)
	}
}

// runFor returns the run that a commit's build needs in order to have passed in a region, or false if it needs none or no
// live canary could make it.
func (k *canaries) runFor(svc *state.Service, c *api.Commit, results state.CanaryResults, region string) (wantedRun, bool) {
	if results.PassedIn(region) || len(results.Ended) >= maxCanaryRuns {
		return wantedRun{}, false
	}
	w := wantedRun{commit: c, build: cmp.Or(c.Build, c.Storing), region: region, failedOn: results.FailedOn()}
	w.ready = svc.Build(w.build).GetReady() != nil
	if len(w.failedOn) > 0 && !results.PassedIn("") {
		w.region = k.state.Node(w.failedOn[0]).GetRegion() // A second host there can tell the build's fault from the host's.
	}
	if k.possible(w) || !k.hadTimeForReports() {
		return w, true
	}
	w.region = ""
	return w, !results.PassedIn("") && k.possible(w)
}

// runForParent returns the run, if any, that would show whether a commit that failed on the canaries is the culprit.
func (k *canaries) runForParent(svc *state.Service, c *api.Commit, failure *api.CanaryRun) []wantedRun {
	parent := svc.Parent(c)
	if failure == nil || c.CulpritBecause != "" || parent == nil || barOn(svc, c) == nil {
		return nil
	}
	results := svc.CanaryResults(cmp.Or(parent.Build, parent.Storing))
	if w, needed := k.runFor(svc, parent, results, state.ConfinedTo(failure)); needed && k.mayStart(svc, w, results) {
		return []wantedRun{w}
	}
	return nil
}

func (k *canaries) mayStart(svc *state.Service, w wantedRun, results state.CanaryResults) bool {
	if results.Running != nil || results.Failure() != nil || svc.FrozenBecause != "" || svc.Build(w.build) == nil {
		return false
	}
	return svc.Barred(w.build) == nil && (w.ready || w.commit.Built == nil && k.builds.BuiltOrUploading(k.now(), svc, w.commit))
}

// expect returns when the train will be able to take a commit, or false if it is not likely to.
func (k *canaries) expect(svc *state.Service, c *api.Commit, results state.CanaryResults, cleared bool, past history) (time.Duration, bool) {
	if len(c.Without) > 0 || len(c.FailedOn) > 0 || c.Build != "" && !svc.Stageable(c) {
		return 0, false
	}
	if cleared {
		return 0, svc.Shippable(c)
	}
	bake := fleet.Millis(svc.Spec.Policy.BakeMs)
	at := max(fleet.Millis(c.Seen.FleetMs)+k.usualDelay, k.now()+bake+StepEvery)
	if run := k.runs[results.Running.GetId()]; run != nil {
		if !run.evidence.failed.IsEmpty() {
			return 0, false
		}
		at = max(cmp.Or(run.bakeEnds(svc), at), k.now()+StepEvery)
	} else if c.Built != nil && k.now() > fleet.Millis(c.Seen.FleetMs)+k.usualDelay {
		return 0, false // It has been passed over for newer commits.
	}
	// A commit on top of a fault may be its fix, but that is not likely until it has survived most of its bake.
	return at, !past.broken || at <= k.now()+bake/3
}

// eligible returns the waiting commits that the train's search may consider: those that are cleared, and those that a
// rollout has rejected, which the search must know about.
func (q canaryQueue) eligible(svc *state.Service, waiting []*api.Commit) []*api.Commit {
	return slices.DeleteFunc(slices.Clone(waiting), func(c *api.Commit) bool {
		if bar := barOn(svc, c); bar != nil {
			return bar.ByCanaries
		}
		return !q.cleared[c.Seq]
	})
}
