package track

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A build that takes its hosts down looks just like a power cut or a scale-in. So a rollout that has lost hosts neither succeeds nor bars
// its build. The stage remembers the loss, and the next try begins with another whole rack. If the tries after the first lose hosts too, the
// service is frozen. Only this file writes StageRecord.HostLoss. See journal/count.md.

// mayBeLostInRetries is how many hosts those tries may lose in all. One is an everyday accident.
const mayBeLostInRetries = 1

// MayBeReplaced is how many hosts of an early wave of some size may have others take their places.
func MayBeReplaced(size int) int { return max(1, size/10) }

// CannotDoWithout reports whether a rollout needs some of so many lost hosts for its success, or for its open wave.
func CannotDoWithout(r *api.Rollout, lost int) bool {
	blocksWave := len(r.Waves) > 0 && !InLastWave(r) && lost > MayBeReplaced(WaveSize(r, len(r.Waves)-1))
	return blocksWave || lost > fleet.MayBeMissing(int(r.HostCount))
}

// HostsLostIn returns the hosts that the tries in a stage have lost, as long as their build is under suspicion.
func (tr *Track) HostsLostIn(stage int) *roaring.Bitmap {
	return fleet.Hosts(tr.Stages[stage].HostLoss.GetHosts())
}

// bringsARelease reports whether a rollout could be what makes a release stable.
func (tr *Track) bringsARelease(r *api.Rollout) bool {
	return tr.main == nil && !tr.RunsOnce() && !fleet.IsRestart(r)
}

// followHostLoss marks a new rollout that may share the fault of one that lost hosts, and sees that it has an early wave if there is time.
func (tr *Track) followHostLoss(r *api.Rollout) {
	if !tr.bringsARelease(r) {
		return
	}
	loss := tr.Stages[r.StageIndex].HostLoss
	if loss == nil || r.Release.Build != loss.Build && r.Release.Build == r.Previous.GetBuild() {
		return
	}
	r.FollowsLossIn = loss.Rollout
	if r.HostCount > 1 {
		addEarlyWave(r, 1)
	}
}

func addVictims(r *api.Rollout, hosts *roaring.Bitmap) {
	notes := editNotes(r)
	notes.Victims = fleet.EncodeIfAny(roaring.Or(fleet.Hosts(notes.Victims), hosts))
}

// noteHostLoss goes by the notes of a rollout that is just ending.
func (tr Editor) noteHostLoss(r *api.Rollout, ending *api.Ending) {
	if !tr.bringsARelease(r) {
		return
	}
	stage := tr.Stages[r.StageIndex]
	before := stage.HostLoss
	if ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		if r.FollowsLossIn != "" && (r.Release.Build == before.GetBuild() || r.ToSeq >= before.GetToSeq()) {
			stage.HostLoss = nil
		}
		return
	}
	lost := roaring.And(fleet.Hosts(r.HostNotes.GetVictims()), fleet.Hosts(r.CountedHosts))
	if ending.Cause == api.Cause_CAUSE_VERDICT || !CannotDoWithout(r, fleet.Count(lost)) {
		return
	}
	loss := &api.HostLoss{
		Rollout: r.Id, Build: r.Release.Build, ToSeq: r.ToSeq, Hosts: fleet.EncodeHosts(roaring.Or(lost, fleet.Hosts(before.GetHosts()))),
	}
	if stage.HostLoss = loss; r.FollowsLossIn == "" {
		return
	}
	loss.LostInRetries = before.GetLostInRetries() + uint32(fleet.Count(lost))
	// An order that overtakes the rollout has passed its own check for a freeze already.
	if loss.LostInRetries > mayBeLostInRetries && ending.Cause != api.Cause_CAUSE_OVERTAKEN {
		loss.LostInRetries = 0
		tr.editBranch().AddFreeze("", fmt.Sprintf("rollouts %s and %s both lost hosts after their switch, so the build may be what takes them down (%s)",
			r.FollowsLossIn, r.Id, fleet.FirstNames(tr.registry.HostNames(lost))))
	}
}

// StoreHostLoss converts the record of version 0.5, which kept the train from trying a build again without the hosts of its early waves.
func (tr Editor) StoreHostLoss() {
	lost := roaring.And(fleet.Hosts(tr.EarlyWaves.GetHosts()), fleet.Hosts(tr.IgnoredHosts))
	for _, r := range tr.Rollouts {
		if !lost.IsEmpty() && r.StageIndex == 0 && r.Ending != nil && r.Release.Build == tr.EarlyWaves.Build {
			tr.Stages[0].HostLoss = &api.HostLoss{Rollout: r.Id, Build: r.Release.Build, ToSeq: r.ToSeq, Hosts: fleet.EncodeHosts(lost)}
		}
	}
	tr.EarlyWaves = nil
}
