package state

import (
	"fmt"
	"math"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps a fault that people have dealt with from going any further. A build that an operator or a later stage has rejected
// has a fault that the first checks may not see. By thawing the service, the operator says that the branch has the fix. So the head
// at the thaw is a floor: no older commit departs, runs on canaries or passes a gate.

const (
	// untilThawed is the time at which the floor settles, for as long as the service is frozen.
	untilThawed = math.MaxInt64
	// A fix may have been pushed just before the thaw. Builders get one poll to see it, up to longestPoll, and fetchMargin more.
	longestPoll = time.Minute
	fetchMargin = 2 * time.Second
)

// Floor returns the seq of the oldest commit that may ship.
func (svc *Service) Floor() uint64 { return max(svc.FloorSeq, svc.unrecordedFloor) }

// FloorSettles returns the fleet time until which the floor may yet rise. Nothing should start before then.
func (svc *Service) FloorSettles() time.Duration {
	return fleet.Millis(min(svc.FloorSettlesMs, untilThawed/int64(time.Millisecond)))
}

// raiseFloor has the floor follow the head, until it has settled.
func (s *State) raiseFloor(svc *Service) {
	if head := svc.line.Head(); head != nil && s.now() < svc.FloorSettles() {
		svc.FloorSeq = max(svc.FloorSeq, head.Seq)
	}
}

// settleFloor follows a thaw.
func (s *State) settleFloor(svc *Service) {
	if svc.FloorSettlesMs == untilThawed {
		svc.FloorSettlesMs = (s.now() + min(fleet.Millis(svc.Spec.Source.GetPollMs()), longestPoll) + fetchMargin).Milliseconds()
	}
}

// deriveUnrecordedFloor finds the floor after a withdrawal by version 0.1.0, which recorded only the bar and the thaw.
func (svc *Service) deriveUnrecordedFloor() {
	if svc.unrecordedFloor = 0; svc.FloorSettlesMs != 0 {
		return
	}
	for _, e := range svc.line {
		if e.Seq > svc.ShippedSeq && (e.bar.GetCause() == api.Cause_CAUSE_OPERATOR || e.bar.GetStage() > 0) {
			svc.unrecordedFloor = e.Seq + 1
		} else if svc.unrecordedFloor > 0 && e.Seq <= svc.ThawedSeq {
			svc.unrecordedFloor = e.Seq
		}
	}
}

// Obsolete says why a waiting release should not pass its gate, or is empty. That is so if it would bring the stage a commit that has
// since been taken back, or is below the floor. A later release carries its sound commits.
func (svc *Service) Obsolete(stage int, w *api.WaitingRelease) string {
	if why := svc.obsoleteBecause(stage, w.Release); why != w.ApprovedDespite {
		return why
	}
	return ""
}

func (svc *Service) obsoleteBecause(stage int, release *api.Release) string {
	stable := svc.StableIn(stage)
	if release.Commit == "" || release.Build == stable.GetBuild() || len(svc.Commits) == 0 {
		return ""
	}
	offered, running := svc.ContentsOf(release), svc.ContentsOf(stable)
	if offered.tip.GetDropped() {
		return fmt.Sprintf("a force push took commit %s off the branch", fleet.Short(release.Commit))
	}
	for c := offered.tip; c != nil; c = svc.Commit(c.Seq - 1) {
		if c.RevertedBy != "" && !c.Ignored && !svc.CommitByID(c.RevertedBy).GetIgnored() && offered.Has(c) && !running.Has(c) {
			return fmt.Sprintf("commit %s has been reverted", fleet.Short(c.Id))
		}
	}
	// A stage that has the release's commit already is being taken back on purpose.
	if floor := svc.Commit(svc.Floor()); floor != nil && offered.tip.GetSeq() < floor.Seq && !running.Has(offered.tip) {
		return fmt.Sprintf("it may have the fault that was rolled back, since it is older than commit %s", fleet.Short(floor.Id))
	}
	return ""
}
