package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// firstStagingGuess stands in for the time that hosts need to fetch a build, until that has been measured.
	firstStagingGuess = 3 * time.Second
	// retryPause is the gap between two attempts at the same build.
	retryPause = 5 * time.Second
	// stalledPause is the gap between a stalled rollout and a retry of any build that has stalled or run out of time. Some
	// hosts could not run the build, and that is unlikely to change soon.
	stalledPause = 5 * time.Minute
	// maxHostsNamed is the most hosts that one line of a status names.
	maxHostsNamed = 10
)

// A train turns one service's merged commits into rollouts, one after another. While a rollout runs, it has hosts fetch
// (stage) the next build, so that the next rollout can start at once. search.go chooses among the waiting commits.
type train struct {
	*term
	canaries *canaries
	// stagingTakes is a moving average of how long hosts need to fetch a build, or zero before the first measurement.
	stagingTakes time.Duration
	// inTransit is the staged pick, if it had not reached the hosts and the stores when it was last checked.
	inTransit *api.Pick
	// arrivedSeq is the commit whose staged build has arrived during the running rollout, or zero.
	arrivedSeq uint64
}

// depart starts the next rollout, if a commit is ready for one. No rollout may be running.
func (t *train) depart(svc *state.Service) decision {
	waiting := slices.DeleteFunc(slices.Clone(svc.Queue()), state.Skipped)
	switch {
	case len(waiting) == 0:
		return decision{}
	case svc.FrozenBecause != "":
		return decision{wait: waitf("an operator to thaw it (%s)", svc.FrozenBecause)}
	case t.state.CountedIn(svc, 0).IsEmpty():
		return decision{wait: waitf("a host to match the service")}
	}

	gated, free := t.canaries.gateTrain(svc), max(t.now(), gapEnds(svc))
	if t.now() < free {
		return decision{
			command: t.stageAfter(svc, 0, free),
			wait:    waitf("the least time between rollouts (rollout.every is %v)", fleet.Millis(svc.Spec.Policy.EveryMs)).until(free),
		}
	}
	if planned, ok := t.plan(svc, 0, free); gated && ok && planned.at > free {
		return decision{command: t.stagePlanned(svc, planned, free), wait: whyNoCommitIsReady(svc, waiting, planned.commit, gated)}
	}
	pick := t.choose(svc, waiting, gated)
	if pick == nil {
		return decision{wait: whyNoCommitIsReady(svc, waiting, waiting[len(waiting)-1], gated)}
	}
	// Without enough hosts for a success, the others would only switch, wait for the deadline, and switch back.
	if shortage := t.hostShortage(svc); shortage != "" {
		return decision{wait: waitf("hosts to return or be excluded: %s", shortage)}
	}
	// Prefer the staged build, even to a newer one: it can start at once, and a newer one would have to be fetched first.
	if staged := svc.Commit(svc.Next.GetSeq()); svc.Stageable(staged) && (!gated || t.canaries.queue.cleared[staged.Seq]) {
		switch until := t.preferStagedUntil(svc); {
		case t.now() >= until:
		case svc.Shippable(staged):
			pick = svc.Next
		case pick.Seq < staged.Seq && t.builds.BuiltOrUploading(t.now(), svc, staged):
			return decision{wait: waitf("the staged build, of commit %s, to be in stores of %d regions",
				fleet.Short(staged.Id), state.ReadyRegions).until(until)}
		}
	}
	if pause := pauseBeforeRetry(svc, svc.Commit(pick.Seq).Build); t.now() < pause.ends {
		return decision{wait: pause}
	}
	if svc.Spec.Policy.Canary != nil && !svc.CanaryResults(svc.Commit(pick.Seq).Build).PassedIn("") {
		pick = &api.Pick{Seq: pick.Seq, Because: pick.Because + "; no live canary could try it, so only its waves will"}
	}
	return decision{command: &api.Command{Kind: &api.Command_Depart{Depart: pick}}}
}

// choose returns the commit to take now, or nil. If the canaries gate the train, it must be one that they have cleared.
func (t *train) choose(svc *state.Service, waiting []*api.Commit, gated bool) *api.Pick {
	if gated {
		waiting = t.canaries.queue.eligible(svc, waiting)
	}
	if len(waiting) == 0 {
		return nil
	}
	return chooseCommit(svc, waiting)
}

// pauseBeforeRetry returns the wait that must be over before a build that has been tried is rolled out again.
func pauseBeforeRetry(svc *state.Service, build string) wait {
	last := svc.Latest()
	ending := last.GetEnding()
	ended := fleet.Millis(ending.GetEnded().GetFleetMs())
	switch {
	case ending.GetCause() == api.Cause_CAUSE_STALLED && timeouts(svc)[build] != 0:
		return waitf("a new commit, or a second try (%s)", ending.Reason).until(ended + stalledPause)
	case ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK && last.Release.Build == build:
		return waitf("a short pause before the same build is tried again").until(ended + retryPause)
	}
	return wait{}
}

// hostShortage says which silent hosts make a success impossible, or is empty if enough hosts are reporting.
func (t *train) hostShortage(svc *state.Service) string { return t.hostShortageIn(svc, 0) }

func (t *train) hostShortageIn(svc *state.Service, stage int) string {
	counted := t.state.CountedIn(svc, stage)
	silent, spare := roaring.AndNot(counted, t.reports.Present()), fleet.MayBeMissing(count(counted))
	if svc.Deleted || count(silent) <= spare {
		return ""
	}
	names := t.someNames(silent)
	if more := count(silent) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return fmt.Sprintf("a success needs %d of the %d hosts, and only %d are reporting (silent: %s)",
		count(counted)-spare, count(counted), count(counted)-count(silent), strings.Join(names, ", "))
}

func whyNoCommitIsReady(svc *state.Service, waiting []*api.Commit, head *api.Commit, gated bool) wait {
	switch i := slices.IndexFunc(waiting, svc.RevertPending); {
	case i >= 0:
		return waitf("a builder to revert commit %s (%s)", fleet.Short(waiting[i].Id), waiting[i].Subject)
	case head.Built == nil:
		return waitf("commit %s to be built", fleet.Short(head.Id))
	case gated && svc.Shippable(head):
		return waitf("commit %s to pass the canaries", fleet.Short(head.Id))
	case head.BuildFailure == "" && svc.Barred(head.Build) == nil:
		return waitf("the build of commit %s to be in stores of %d regions", fleet.Short(head.Id), state.ReadyRegions)
	}
	bad := cmp.Or(culpritBefore(svc, head), head)
	if refusal, _, _ := strings.Cut(bad.Revert.GetRefusal(), "\n"); refusal != "" {
		return waitf("a commit that fixes %s (%s), which was not reverted: %s", fleet.Short(bad.Id), bad.Subject, refusal)
	}
	if svc.Barred(bad.Build) != nil && svc.FailedUnderUntriedSettings(bad.Build) {
		return waitf("a commit that fixes %s (%s) or, if the new settings that it failed under are at fault, for `fleetwave apply --retry` "+
			"with better ones", fleet.Short(bad.Id), bad.Subject)
	}
	return waitf("a commit that fixes %s (%s)", fleet.Short(bad.Id), bad.Subject)
}

// culpritBefore returns the newest waiting commit, up to and including c, that has been named as a culprit.
func culpritBefore(svc *state.Service, c *api.Commit) *api.Commit {
	for _, earlier := range slices.Backward(svc.Queue()) {
		if earlier.Seq <= c.Seq && earlier.CulpritBecause != "" && !state.Skipped(earlier) {
			return earlier
		}
	}
	return nil
}

// stageNext returns the command that has hosts fetch the next rollout's build during this one, or nil. An early choice
// gives the build time to arrive, and a late one carries more commits, so it chooses as late as still lets the build arrive.
// The build may still be uploading: hosts then fetch it while the stores do.
func (t *train) stageNext(running *progress) *api.Command {
	svc, r := running.svc, running.Rollout
	stillFetching := !running.staged && !state.InLastWave(r)
	if svc.FrozenBecause != "" || stillFetching {
		return nil
	}
	return t.stageAfter(svc, r.ToSeq, max(t.now()+t.leastTimeLeft(r), gapEnds(svc)))
}

// stageAfter stages a commit after the given seq, for a train that will be free at the given time.
func (t *train) stageAfter(svc *state.Service, after uint64, free time.Duration) *api.Command {
	if free > t.now()+t.headStart(svc) {
		return nil
	}
	age := t.now() - fleet.Millis(svc.Next.GetAt().GetFleetMs())
	if svc.Next != nil {
		t.trackStaged(svc, age)
	}
	if t.canaries.gateTrain(svc) {
		if planned, ok := t.plan(svc, after, free); ok {
			return t.stagePlanned(svc, planned, free)
		}
		return nil
	}
	// A staged build is replaced only if it has arrived, and the rollout has taken much longer than expected.
	if svc.Next != nil && (t.inTransit != nil || age < 2*t.headStart(svc)) {
		return nil
	}

	queue := svc.Queue()
	// If a later commit is barred, the next choice depends on how this rollout ends.
	if slices.ContainsFunc(queue, func(c *api.Commit) bool { return c.Seq > after && !state.Skipped(c) && barOn(svc, c) != nil }) {
		return nil
	}
	for _, c := range slices.Backward(queue) {
		if c.Seq > max(after, svc.Next.GetSeq()) && svc.Stageable(c) && t.builds.BuiltOrUploading(t.now(), svc, c) {
			return &api.Command{Kind: &api.Command_StageNext{
				StageNext: &api.Pick{Seq: c.Seq, Because: "the newest commit that was built in time to be staged"},
			}}
		}
	}
	return nil
}

// trackStaged notes whether the build that was staged age ago has now reached the hosts and the stores.
func (t *train) trackStaged(svc *state.Service, age time.Duration) {
	next := svc.Next
	holding := t.reports.hosts(svc.Name(), api.Fact_KIND_HOLDS, svc.NextBuild().GetId())
	if t.arrivedSeq != next.Seq && count(holding) >= state.Needed(svc.Latest()) && svc.Shippable(svc.Commit(next.Seq)) {
		t.arrivedSeq = next.Seq
		t.measureStaging(age)
	}
	t.inTransit = nil
	if t.arrivedSeq != next.Seq {
		t.inTransit = next
	}
}

// rolloutStaged notes that the running rollout's own build has just reached its hosts. If it was still in transit when
// the rollout began, it is timed from when it was staged. Otherwise a head start that was too short would get shorter still.
func (t *train) rolloutStaged(r *api.Rollout) {
	fetchBegan := r.Accepted
	if t.inTransit != nil && t.inTransit.Seq == r.ToSeq {
		fetchBegan = t.inTransit.At
	}
	t.measureStaging(t.now() - fleet.Millis(fetchBegan.FleetMs))
	t.inTransit = nil
}

// measureStaging adds a measurement to the average. A very short one means that hosts held the build already, and is ignored.
func (t *train) measureStaging(took time.Duration) {
	if took > 10*StepEvery {
		t.stagingTakes = (took + cmp.Or(t.stagingTakes, took)) / 2
	}
}

// headStart is how long before the end of a rollout the next build is staged. With canaries the choice is known half
// a bake ahead at no cost, which also leaves the hosts time to verify the build.
func (t *train) headStart(svc *state.Service) time.Duration {
	needed := cmp.Or(t.stagingTakes, firstStagingGuess) * 5 / 4
	if len(svc.CanaryGroups) > 0 {
		return max(needed, fleet.Millis(svc.Spec.Policy.BakeMs)/2)
	}
	return needed
}

// leastTimeLeft is the baking time that a rollout still has to serve.
func (t *train) leastTimeLeft(r *api.Rollout) time.Duration {
	bake := fleet.Millis(r.Policy.BakeMs)
	left := bake * time.Duration(len(r.Policy.WavesPercent)-len(r.Waves))
	if ends, baking := state.BakedAt(r); baking {
		return left + max(0, ends-t.now())
	} else if len(r.Waves) > 0 {
		return left + bake
	}
	return left
}

// preferStagedUntil is when the train stops preferring the staged build. It waits for one that is late for up to half the
// length of the last rollout. To leave without it would mean fetching another build, and its commits would wait for a
// whole rollout more.
func (t *train) preferStagedUntil(svc *state.Service) time.Duration {
	until := fleet.Millis(svc.Next.At.FleetMs) + 3*t.headStart(svc)
	if last := svc.Latest(); t.inTransit != nil && last != nil {
		ended := last.Ending.Ended.FleetMs
		return max(until, fleet.Millis(ended+(ended-last.Accepted.FleetMs)/2))
	}
	return until
}
