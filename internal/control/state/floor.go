package state

import (
	"fmt"
	"math"
	"slices"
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

// A reversal says that a commit has been reverted.
type reversal struct {
	id string
	// cameWith is the commit itself, or the merge that brought it to the branch.
	cameWith *api.Commit
	bySeq    uint64
}

// deriveReversals lists the reverted commits, newest first, if the service has gates. A revert that is ignored gets no release of its own
// to wait for, and does not count.
func (svc *Service) deriveReversals() {
	if svc.reversals = nil; svc.lastStage() <= 0 {
		return
	}
	revertedAt := map[string]uint64{}
	for _, c := range slices.Backward(svc.Commits) {
		if c.Dropped || c.Ignored {
			continue
		}
		if revert := svc.CommitByID(c.RevertedBy); revert != nil && !revert.Ignored {
			svc.reversals = append(svc.reversals, reversal{c.Id, c, revert.Seq})
		}
		for _, id := range c.Merged {
			if seq, reverted := revertedAt[id]; reverted {
				svc.reversals = append(svc.reversals, reversal{id, c, seq})
			}
		}
		for _, id := range c.Reverts {
			revertedAt[id] = c.Seq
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
	for _, r := range svc.reversals {
		if r.bySeq > offered.tip.GetSeq() && offered.Has(r.cameWith) && !running.Has(r.cameWith) {
			return fmt.Sprintf("commit %s has been reverted", fleet.Short(r.id))
		}
	}
	// A stage that has the release's commit already is being taken back on purpose.
	if floor := svc.Commit(svc.Floor()); floor != nil && offered.tip.GetSeq() < floor.Seq && !running.Has(offered.tip) {
		return fmt.Sprintf("it may have the fault that was rolled back, since it is older than commit %s", fleet.Short(floor.Id))
	}
	return ""
}
