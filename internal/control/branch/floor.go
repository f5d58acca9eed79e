package branch

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file keeps a fault that people have dealt with from going any further. A build that an operator or a later stage has stopped
// has a fault that the first checks may not see. By thawing the service, the operator says that the branch has the fix. So the head
// at the thaw is a floor: no older commit departs, runs on canaries or passes a gate. A force push can set one too: see rewrites.go.

const (
	// untilThawed is the time at which the floor settles, for as long as the service is frozen.
	untilThawed = math.MaxInt64
	// A fix may have been pushed just before the thaw, so the floor settles only once a builder has read the branch since. A report
	// of that can be late, and so it also waits for one poll, up to longestPoll, and fetchMargin more.
	longestPoll = time.Minute
	fetchMargin = 2 * time.Second
)

// Floor returns the seq of the oldest commit that may ship. If an operator holds the commit that was newest at the thaw, the one
// before it takes its place. A commit that is left out for any other reason may be the fix, so the floor stays with it.
func (br *Branch) Floor() uint64 {
	if br.RunsOnce() {
		return 0 // No commit is passed over, unless a person skips it.
	}
	floor := br.FloorSeq
	givesWay := func(e *judge.Entry) bool { return e.HoldReason() == api.Hold_REASON_ORDER && !e.MayHaveLiveChange }
	if !givesWay(br.line.Entry(br.Commit(floor))) {
		return floor
	}
	for _, e := range slices.Backward(br.line) {
		if e.Seq < floor && !givesWay(e) {
			return e.Seq
		}
	}
	return floor
}

// FloorSettles returns the fleet time until which the floor may yet rise. Nothing should start before then.
func (br *Branch) FloorSettles() time.Duration {
	return fleet.Millis(min(br.FloorSettlesMs, untilThawed/int64(time.Millisecond)))
}

// raiseFloor has the floor follow the head until it has settled, and reports whether it has moved.
func (br Editor) raiseFloor() bool {
	head := lists.At(br.line, len(br.line)-1)
	if head == nil || head.Seq <= br.FloorSeq || br.registry.FleetTime() >= br.FloorSettles() && br.UnreadSinceMs == 0 {
		return false
	}
	br.FloorSeq = head.Seq
	return true
}

// StartFloor follows an order or a verdict that has stopped a new build and frozen the service.
func (br Editor) StartFloor() {
	br.FloorCommit = ""
	for _, gate := range br.Stages {
		for _, w := range gate.Waiting {
			w.PassesFloor = false
		}
	}
	if br.Spec.Source != nil {
		br.FloorSettlesMs, br.UnreadSinceMs = untilThawed, 0
	}
}

// stopFloorAt takes each commit that a builder reports. The commits after FloorCommit are new indeed, and the head is no more likely a fix than any.
func (br Editor) stopFloorAt(c *api.Commit) {
	if c.Id == br.FloorCommit {
		br.FloorCommit, br.FloorSeq, br.FloorSettlesMs, br.UnreadSinceMs = "", c.Seq, 0, 0
	}
}

// FloorAwaitsThaw reports whether a build has been stopped, and the floor will rise until the service is thawed.
func (br *Branch) FloorAwaitsThaw() bool { return br.FloorSettlesMs == untilThawed }

// settleFloor follows a thaw.
func (br Editor) settleFloor() {
	if br.FloorSettlesMs != untilThawed {
		return
	}
	br.FloorSettlesMs = (br.registry.FleetTime() + min(fleet.Millis(br.Spec.Source.GetPollMs()), longestPoll) + fetchMargin).Milliseconds()
	br.awaitBranch()
}

// awaitBranch has the floor follow the head, and no commit set out, until a builder has read the branch.
func (br Editor) awaitBranch() {
	if br.Spec.Source != nil && slices.ContainsFunc(br.registry.Nodes(), func(n *api.Node) bool { return n.Role == api.Role_ROLE_BUILDER }) {
		br.UnreadSinceMs = br.registry.Now().FleetMs
	}
}

// A reversal says that a commit has been reverted.
type reversal struct {
	id string
	// cameWith is the commit itself, or the later one that brought it to the branch.
	cameWith *api.Commit
	by       *api.Commit
}

// deriveReversals lists the reverted commits, newest first, if the service has gates. A revert that is ignored gets no release of its own
// to wait for, and does not count.
func (br Editor) deriveReversals() {
	if br.reversals = nil; len(br.Stages) <= 1 {
		return
	}
	revertsOf := map[string][]*api.Commit{}
	for _, c := range slices.Backward(br.Commits) {
		if c.Dropped || c.Ignored {
			continue
		}
		note := func(id string) {
			for _, revert := range revertsOf[id] {
				br.reversals = append(br.reversals, reversal{id, br.lastBroughtBy(c, revert), revert})
			}
		}
		note(c.Id)
		for _, id := range c.Merged {
			note(id)
		}
		for _, id := range c.Reverts {
			revertsOf[id] = append(revertsOf[id], c)
		}
	}
}

// lastBroughtBy returns the commit that last brought a change to the branch before a revert: its own, or the revert of an earlier revert.
func (br *Branch) lastBroughtBy(c, revert *api.Commit) *api.Commit {
	for {
		back := br.CommitByID(br.CommitByID(c.RevertedBy).GetRevertedBy())
		if back.GetSeq() <= c.Seq || back.Seq >= revert.Seq {
			return c
		}
		c = back
	}
}

// FaultsOfBuild returns what the canaries and the branch have against a release that waits to enter a stage.
func (br *Branch) FaultsOfBuild(stage int, release *api.Release) (reasons []string) {
	stable := br.hosts.StableIn(stage)
	if release.Build == stable.GetBuild() || len(br.Commits) == 0 {
		return nil
	}
	for _, region := range br.untriedRegionsOfFailures(release) {
		reasons = append(reasons, fmt.Sprintf("its build has since failed on canaries in %s, where it has never passed", region))
	}
	offered, running := br.ContentsOf(release), br.ContentsOf(stable)
	if release.Commit == "" && offered.tip == nil {
		return reasons
	}
	if offered.tip.GetDropped() {
		reasons = append(reasons, fmt.Sprintf("a force push took commit %s off the branch", fleet.Short(offered.tip.Id)))
	}
	for _, r := range br.reversals {
		if !offered.applies(r.by) && offered.Has(r.cameWith) && !running.Has(r.cameWith) {
			reasons = append(reasons, fmt.Sprintf("commit %s has been reverted", fleet.Short(r.id)))
		}
	}
	for _, c := range br.Commits {
		if len(c.DependsOn) == 0 || !offered.Has(c) || running.Has(c) {
			continue
		}
		if len(br.described.LostNeeds(c)) > 0 || slices.ContainsFunc(br.described.LaterNeeds(c), func(back *api.Commit) bool { return !offered.Has(back) }) {
			reasons = append(reasons, fmt.Sprintf("commit %s needs one that has been reverted", fleet.Short(c.Id)))
		}
	}
	// A stage that has the release's commit already is being taken back on purpose.
	exempt := br.FrozenBecause != "" && br.PassesFreeze(release) ||
		slices.ContainsFunc(br.Stages[stage].Waiting, func(w *api.WaitingRelease) bool { return w.Release == release && w.PassesFloor })
	if floor := br.Commit(br.Floor()); floor != nil && !exempt && offered.tip.GetSeq() < floor.Seq && !running.Has(offered.tip) {
		reasons = append(reasons, fmt.Sprintf("it may have the fault that was rolled back, or predate a force push, since it is older than commit %s", fleet.Short(floor.Id)))
	}
	return reasons
}

// untriedRegionsOfFailures returns the regions where a release has never passed on canaries, and has failed since it set out and since it
// last passed. That happens to the control of a trial. Its success in an earlier stage says nothing about those regions.
func (br *Branch) untriedRegionsOfFailures(release *api.Release) (regions []string) {
	var passedIn []string
	var failed []*api.CanaryRun
	settings := SettingsDigest(release.Run)
	for _, run := range br.runsOf[release.Build] {
		switch {
		case run.Settings != settings:
		case run.Result == api.CanaryRun_RESULT_PASSED:
			passedIn, failed = append(passedIn, run.Regions...), nil
		case run.Result == api.CanaryRun_RESULT_FAILED && run.Commit != "": // A run with no commit tests the hosts.
			failed = append(failed, run)
		}
	}
	for _, run := range failed {
		at := run.Ended.GetFleetMs()
		hadSetOut := slices.ContainsFunc(br.Rollouts, func(r *api.Rollout) bool {
			return r.Release.Sequence == release.Sequence && r.StageIndex == 0 && r.Accepted.FleetMs <= at
		})
		if hadSetOut && !br.pastIncidentExplains(api.Incident_KIND_PROGRAMS, at, at) {
			regions = append(regions, run.Regions...)
		}
	}
	slices.Sort(regions)
	return slices.DeleteFunc(slices.Compact(regions), func(region string) bool { return slices.Contains(passedIn, region) })
}
