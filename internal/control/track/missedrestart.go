package track

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A restart leaves no trace in the goal, so a host that was away would keep its old program. The record therefore keeps the hosts that a
// restart has succeeded without. Those that return get one more rollout of it, with the usual turns, when the service has nothing else to do.
// Another release makes that needless.

// noteMissedRestart comes before a success is recorded.
func (tr Editor) noteMissedRestart(r *api.Rollout, success *api.Succeed) {
	restarted, err := fleet.DecodeHosts(success.RestartedHosts)
	if !fleet.IsRestart(r) || tr.Restart == nil || success.RestartedHosts == nil || err != nil {
		return
	}
	missed := fleet.Hosts(tr.MissedRestart.GetHosts())
	missed.Or(tr.restartingIn(int(r.StageIndex)))
	if missed.AndNot(restarted); missed.IsEmpty() {
		tr.MissedRestart = nil
		return
	}
	releases := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(tr.MissedRestart.GetReleases()), r.Release.RestartOf))))
	tr.MissedRestart = &api.Restart{
		Id: tr.Restart.Id, By: tr.Restart.By, Reason: tr.Restart.Reason, Ordered: tr.Restart.Ordered, Hosts: fleet.EncodeHosts(missed), Releases: releases,
	}
}

// HostsThatMissedRestart returns those of a stage's hosts that may still have a program of its stable release from before a restart.
func (tr *Track) HostsThatMissedRestart(stage int) *roaring.Bitmap {
	if !slices.Contains(tr.MissedRestart.GetReleases(), tr.StableIn(stage).GetId()) {
		return roaring.New()
	}
	return roaring.FastAnd(fleet.Hosts(tr.MissedRestart.Hosts), tr.HostsIn(stage), tr.restartable())
}

// resumeRestart makes the missed restart the waiting one again, for the hosts that are back. They get this one try.
func (tr Editor) resumeRestart(begin *api.BeginRestart) error {
	hosts, err := fleet.DecodeHosts(begin.LateHosts)
	missed := tr.MissedRestart
	if err != nil || missed == nil || missed.Id != begin.Restart || tr.Restart != nil || tr.Running() != nil {
		return rejection.Conflictf("restart %s of %s cannot go on now", begin.Restart, tr.Name())
	} else if err := tr.checkGrouped(); err != nil {
		return err
	}
	hosts.And(fleet.Hosts(missed.Hosts))
	tr.Restart = &api.Restart{
		Id: missed.Id, By: missed.By, Ordered: missed.Ordered, Hosts: fleet.EncodeHosts(hosts), CountsAll: true, CatchesUp: true,
		Selector: "the old program still running", Reason: cmp.Or(missed.Reason, "they were away when the others restarted"),
	}
	if missed.Hosts = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(missed.Hosts), hosts)); missed.Hosts == nil {
		tr.MissedRestart = nil
	}
	return nil
}

// timeToCatchUp is the deadline of such a rollout. Its hosts have been away once, and commits must not wait long if they go again.
func timeToCatchUp(r *api.Rollout) time.Duration {
	const slack = 2 * time.Minute
	perWave := fleet.Millis(r.Policy.BakeMs + r.Release.Run.GetHealth().GetStartTimeoutMs() + r.Release.Run.GetDrainMs())
	if fleet.BoundsSwitching(r.Policy) { // The hosts may have to go one by one.
		perWave *= time.Duration(r.HostCount)
	}
	return slack + time.Duration(len(r.Policy.WavesPercent))*perWave
}

// forgetMissedRestart follows every change to the record. A rollback may return to a good release, on which a host has stayed all along.
func (tr Editor) forgetMissedRestart() {
	wasRestarted := func(r *api.Release) bool { return slices.Contains(tr.MissedRestart.Releases, r.GetId()) }
	if tr.MissedRestart != nil && (tr.Loss != nil || !slices.ContainsFunc(append(tr.StableReleases(), tr.Good()...), wasRestarted)) {
		tr.MissedRestart = nil
	}
}
