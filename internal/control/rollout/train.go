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
	// firstStagingGuess stands in for the time that hosts need to fetch a build, until that has been seen.
	firstStagingGuess = 3 * time.Second
	// retryPause separates two attempts at the same release.
	retryPause = 5 * time.Second
	// stalledPause comes between a stalled rollout and another try at any build that has been tried. Hosts could not run
	// it, which is unlikely to change soon.
	stalledPause = 5 * time.Minute
	// maxHostsNamed bounds the silent hosts that a status names.
	maxHostsNamed = 10
)

// depart starts the train's next rollout, if a commit is ready for one.
func (l *Leader) depart(svc *state.Service, lane *lane) decision {
	waiting := slices.DeleteFunc(slices.Clone(svc.Queue()), (*api.Commit).GetDropped)
	switch {
	case len(waiting) == 0:
		return decision{}
	case svc.FrozenBecause != "":
		return decision{wait: waitf("an operator to thaw it (%s)", svc.FrozenBecause)}
	case l.state.Counted(svc).IsEmpty():
		return decision{wait: waitf("a host to match the service")}
	}

	pick := choose(svc, waiting)
	if pick == nil {
		return decision{wait: whyNoTrain(svc, waiting)}
	}
	// The hosts that are left would only switch, wait for the deadline, and switch back.
	if lacked := l.lackedHosts(svc); lacked != "" {
		return decision{wait: waitf("hosts to return or be excluded: %s", lacked)}
	}
	// A staged build leaves at once, where another would keep every commit waiting for its bytes.
	if c := svc.Commit(svc.Next.GetSeq()); svc.Stageable(c) {
		switch stale := lane.staleAt(svc); {
		case l.time() >= stale:
		case svc.Shippable(c):
			pick = svc.Next
		case pick.Seq < c.Seq && l.arriving(svc, c):
			return decision{wait: waitf("the staged build, of commit %s, to be in stores of %d regions",
				fleet.Short(c.Id), state.ReadyRegions).until(stale)}
		}
	}
	last := svc.Latest()
	if last.GetEnding().GetCause() == api.Cause_CAUSE_STALLED && timeouts(svc)[svc.Commit(pick.Seq).Build] != 0 {
		if retry := fleet.Millis(last.Ending.Ended.FleetMs) + stalledPause; l.time() < retry {
			return decision{wait: waitf("a new commit, or a second try (%s)", last.Ending.Reason).until(retry)}
		}
	}
	if last.GetRelease().GetBuild() == svc.Commit(pick.Seq).Build &&
		last.Ending.Outcome == api.Outcome_OUTCOME_ROLLED_BACK {
		if retry := fleet.Millis(last.Ending.Ended.FleetMs) + retryPause; l.time() < retry {
			return decision{wait: waitf("a moment before trying the same build again").until(retry)}
		}
	}
	return decision{command: &api.Command{Kind: &api.Command_Depart{Depart: pick}}}
}

// lackedHosts says which silent hosts put a success out of reach, or nothing if enough are heard.
func (l *Leader) lackedHosts(svc *state.Service) string {
	counted := l.state.Counted(svc)
	silent, spare := roaring.AndNot(counted, l.reports.present()), fleet.MayBeMissing(count(counted))
	if svc.Deleted || count(silent) <= spare {
		return ""
	}
	var names []string
	for host := range roaring.Values(silent) {
		if len(names) == maxHostsNamed {
			names = append(names, fmt.Sprintf("and %d more", count(silent)-maxHostsNamed))
			break
		}
		names = append(names, l.state.Host(host).Name)
	}
	return fmt.Sprintf("a success needs %d of the %d hosts, and only %d are heard (silent: %s)",
		count(counted)-spare, count(counted), count(counted)-count(silent), strings.Join(names, ", "))
}

func whyNoTrain(svc *state.Service, waiting []*api.Commit) wait {
	head := waiting[len(waiting)-1]
	switch {
	case head.Built == nil:
		return waitf("commit %s to be built", fleet.Short(head.Id))
	case head.BuildFailure == "" && svc.Barred(head.Build) == nil:
		return waitf("the build of commit %s to be in stores of %d regions", fleet.Short(head.Id), state.ReadyRegions)
	}
	bad := cmp.Or(culpritBefore(svc, head), head)
	return waitf("a commit that fixes %s (%s)", fleet.Short(bad.Id), bad.Subject)
}

// culpritBefore returns the last commit named as bad among those waiting, up to and including c.
func culpritBefore(svc *state.Service, c *api.Commit) *api.Commit {
	for _, earlier := range slices.Backward(svc.Queue()) {
		if earlier.Seq <= c.Seq && earlier.CulpritBecause != "" && !earlier.Dropped {
			return earlier
		}
	}
	return nil
}

// stageNext sends hosts the next train's build while this one bakes. Choosing early lets the bytes arrive and choosing
// late carries more commits, so it chooses as late as still lets the bytes arrive. The build may be one that is still being
// stored: hosts then fetch it as the stores do.
func (l *Leader) stageNext(svc *state.Service, r *api.Rollout, lane *lane) *api.Command {
	if svc.FrozenBecause != "" || !lane.progress.staged && !state.InLastWave(r) || l.timeLeft(r) > lane.lead() {
		return nil
	}
	if next := svc.Next; next != nil {
		age := l.time() - fleet.Millis(next.At.FleetMs)
		holding := l.reports.hosts(svc.Name(), api.Fact_KIND_HOLDS, svc.NextBuild().GetId())
		if lane.progress.nextStaged != next.Seq && count(holding) >= state.Needed(r) && svc.Shippable(svc.Commit(next.Seq)) {
			lane.progress.nextStaged = next.Seq
			lane.noteStaging(age)
		}
		if lane.underWay = nil; lane.progress.nextStaged != next.Seq {
			lane.underWay = next
		}
		if lane.underWay != nil || age < 2*lane.lead() {
			return nil
		}
	}

	queue := svc.Queue()
	// With a rejected commit ahead, the next choice depends on how this rollout ends.
	if slices.ContainsFunc(queue, func(c *api.Commit) bool { return c.Seq > r.ToSeq && !c.Dropped && barOn(svc, c) != nil }) {
		return nil
	}
	for _, c := range slices.Backward(queue) {
		if c.Seq > max(r.ToSeq, svc.Next.GetSeq()) && svc.Stageable(c) && l.arriving(svc, c) {
			return &api.Command{Kind: &api.Command_StageNext{
				StageNext: &api.Pick{Seq: c.Seq, Because: "the newest commit that was built in time to be staged"},
			}}
		}
	}
	return nil
}

// timeLeft is the least time that a rollout still needs.
func (l *Leader) timeLeft(r *api.Rollout) time.Duration {
	bake := fleet.Millis(r.Policy.BakeMs)
	left := bake * time.Duration(len(r.Policy.WavesPercent)-len(r.Waves))
	if ends, reached := state.BakedAt(r); reached {
		return left + max(0, ends-l.time())
	} else if len(r.Waves) > 0 {
		return left + bake
	}
	return left
}

// lead is how long before the end of a rollout the next build sets out.
func (ln *lane) lead() time.Duration { return cmp.Or(ln.stagingTakes, firstStagingGuess) * 5 / 4 }

// staleAt is when the train no longer prefers the staged build. One that is late is worth half a rollout's wait: a train
// that left without it would have a build of its own to fetch, and would cost the commits in it a whole one.
func (ln *lane) staleAt(svc *state.Service) time.Duration {
	stale := fleet.Millis(svc.Next.At.FleetMs) + 3*ln.lead()
	if last := svc.Latest(); ln.underWay != nil && last != nil {
		ended := last.Ending.Ended.FleetMs
		return max(stale, fleet.Millis(ended+(ended-last.Accepted.FleetMs)/2))
	}
	return stale
}

// setOut is when hosts were first told to fetch a rollout's build. Timing only what was left to do at the departure
// would shorten the lead each time that it had been too short.
func (ln *lane) setOut(r *api.Rollout) time.Duration {
	if ahead := ln.underWay; ahead != nil && ahead.Seq == r.ToSeq {
		return fleet.Millis(ahead.At.FleetMs)
	}
	return fleet.Millis(r.Accepted.FleetMs)
}

// noteStaging learns how long staging takes. A build that hosts held already teaches nothing.
func (ln *lane) noteStaging(took time.Duration) {
	if took > 10*StepEvery {
		ln.stagingTakes = (took + cmp.Or(ln.stagingTakes, took)) / 2
	}
}
