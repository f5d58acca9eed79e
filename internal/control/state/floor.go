package state

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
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
func (svc *Service) Floor() uint64 {
	floor := svc.FloorSeq
	givesWay := func(e *judge.Entry) bool { return e.HoldReason() == api.Hold_REASON_ORDER && !e.MayHaveLiveChange }
	if !givesWay(svc.line.Entry(svc.Commit(floor))) {
		return floor
	}
	for _, e := range slices.Backward(svc.line) {
		if e.Seq < floor && !givesWay(e) {
			return e.Seq
		}
	}
	return floor
}

// FloorSettles returns the fleet time until which the floor may yet rise. Nothing should start before then.
func (svc *Service) FloorSettles() time.Duration {
	return fleet.Millis(min(svc.FloorSettlesMs, untilThawed/int64(time.Millisecond)))
}

// raiseFloor has the floor follow the head until it has settled, and reports whether it has moved.
func (s *State) raiseFloor(svc *Service) bool {
	head := at(svc.line, len(svc.line)-1)
	if head == nil || head.Seq <= svc.FloorSeq || s.now() >= svc.FloorSettles() && svc.UnreadSinceMs == 0 {
		return false
	}
	svc.FloorSeq = head.Seq
	return true
}

// startFloor follows an order or a verdict that has stopped a new build and frozen the service.
func (svc *Service) startFloor() {
	for _, gate := range svc.Stages {
		for _, w := range gate.Waiting {
			w.PassesFloor = false
		}
	}
	if svc.Spec.Source != nil {
		svc.FloorSettlesMs, svc.UnreadSinceMs = untilThawed, 0
	}
}

// settleFloor follows a thaw.
func (s *State) settleFloor(svc *Service) {
	if svc.FloorSettlesMs != untilThawed {
		return
	}
	svc.FloorSettlesMs = (s.now() + min(fleet.Millis(svc.Spec.Source.GetPollMs()), longestPoll) + fetchMargin).Milliseconds()
	s.awaitBranch(svc)
}

// awaitBranch has the floor follow the head, and no commit set out, until a builder has read the branch.
func (s *State) awaitBranch(svc *Service) {
	if svc.Spec.Source != nil && slices.ContainsFunc(s.Nodes(), func(n *api.Node) bool { return n.Role == api.Role_ROLE_BUILDER }) {
		svc.UnreadSinceMs = s.data.Now.FleetMs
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
func (svc *Service) deriveReversals() {
	if svc.reversals = nil; svc.lastStage() <= 0 {
		return
	}
	revertsOf := map[string][]*api.Commit{}
	for _, c := range slices.Backward(svc.Commits) {
		if c.Dropped || c.Ignored {
			continue
		}
		note := func(id string) {
			for _, revert := range revertsOf[id] {
				svc.reversals = append(svc.reversals, reversal{id, svc.lastBroughtBy(c, revert), revert})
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
func (svc *Service) lastBroughtBy(c, revert *api.Commit) *api.Commit {
	for {
		back := svc.CommitByID(svc.CommitByID(c.RevertedBy).GetRevertedBy())
		if back.GetSeq() <= c.Seq || back.Seq >= revert.Seq {
			return c
		}
		c = back
	}
}

// Obsolete says why a waiting release should not pass its gate, or is empty. That is so if it would bring the stage a commit that has
// since been taken back or a build that has since failed on canaries, or is below the floor. A later release carries its sound commits.
func (svc *Service) Obsolete(stage int, w *api.WaitingRelease) string {
	for _, why := range svc.obsoleteBecause(stage, w.Release) {
		if !strings.Contains(w.ApprovedDespite, why) {
			return why
		}
	}
	return ""
}

// obsoleteBecause returns every reason, since an approval overrules only those that held when it was given.
func (svc *Service) obsoleteBecause(stage int, release *api.Release) []string {
	return append(svc.faultsOfBuild(stage, release), svc.turnedAwayFrom(stage, release)...)
}

func (svc *Service) faultsOfBuild(stage int, release *api.Release) (reasons []string) {
	stable := svc.StableIn(stage)
	if release.Build == stable.GetBuild() || len(svc.Commits) == 0 {
		return nil
	}
	for _, region := range svc.untriedRegionsOfFailures(release) {
		reasons = append(reasons, fmt.Sprintf("its build has since failed on canaries in %s, where it has never passed", region))
	}
	offered, running := svc.ContentsOf(release), svc.ContentsOf(stable)
	if release.Commit == "" && offered.tip == nil {
		return reasons
	}
	if offered.tip.GetDropped() {
		reasons = append(reasons, fmt.Sprintf("a force push took commit %s off the branch", fleet.Short(offered.tip.Id)))
	}
	for _, r := range svc.reversals {
		if !offered.applies(r.by) && offered.Has(r.cameWith) && !running.Has(r.cameWith) {
			reasons = append(reasons, fmt.Sprintf("commit %s has been reverted", fleet.Short(r.id)))
		}
	}
	for _, c := range svc.Commits {
		if len(c.DependsOn) > 0 && offered.Has(c) && !running.Has(c) && len(svc.branch.LostNeeds(c)) > 0 {
			reasons = append(reasons, fmt.Sprintf("commit %s needs one that has been reverted", fleet.Short(c.Id)))
		}
	}
	// A stage that has the release's commit already is being taken back on purpose.
	exempt := svc.FrozenBecause != "" && svc.PassesFreeze(release) ||
		slices.ContainsFunc(svc.Stages[stage].Waiting, func(w *api.WaitingRelease) bool { return w.Release == release && w.PassesFloor })
	if floor := svc.Commit(svc.Floor()); floor != nil && !exempt && offered.tip.GetSeq() < floor.Seq && !running.Has(offered.tip) {
		reasons = append(reasons, fmt.Sprintf("it may have the fault that was rolled back, or predate a force push, since it is older than commit %s", fleet.Short(floor.Id)))
	}
	return reasons
}

// untriedRegionsOfFailures returns the regions where a release has never passed on canaries, and has failed since it set out and since it
// last passed. That happens to the control of a trial. Its success in an earlier stage says nothing about those regions.
func (svc *Service) untriedRegionsOfFailures(release *api.Release) (regions []string) {
	var passedIn []string
	var failed []*api.CanaryRun
	settings := settingsDigest(release.Run)
	for _, run := range svc.runsOf[release.Build] {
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
		hadSetOut := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			return r.Release.Sequence == release.Sequence && r.StageIndex == 0 && r.Accepted.FleetMs <= at
		})
		if hadSetOut && !svc.pastIncidentExplains(api.Incident_KIND_PROGRAMS, at, at) {
			regions = append(regions, run.Regions...)
		}
	}
	slices.Sort(regions)
	return slices.DeleteFunc(slices.Compact(regions), func(region string) bool { return slices.Contains(passedIn, region) })
}
