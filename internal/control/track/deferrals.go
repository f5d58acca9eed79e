package track

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A deferred host keeps its assignment, but stops no healthy program until the leader has given it a turn. That is harmless whatever
// the host has done meanwhile, so it is how a turn is taken back, and how hosts take turns outside a wave. It never holds up a rollback.

// maxDeferredReleases bounds the releases that a deferral covers besides the good ones.
const maxDeferredReleases = 64

// CheckShardKeys refuses a file that some controller would misread.
func CheckShardKeys(spec *api.Service, version uint32) error {
	if (fleet.NamesLabels(spec.Policy) || spec.Run.GetAdvertise() != nil) && version < members.ShardsFrom {
		return rejection.Conflictf("max_unavailable.per, min_healthy and run.advertise need every controller to be upgraded first. " +
			"If the fleet has only just been created, try again in a second")
	}
	return nil
}

// Deferred returns the hosts that need a turn before they stop a healthy program.
func (tr *Track) Deferred() *roaring.Bitmap { return fleet.Hosts(tr.Main().DeferredHosts) }

// TurnPolicy returns the policy whose bounds are in force. A program's rollout keeps those that it began with. Data always goes by its
// readers' present ones.
func (tr *Track) TurnPolicy() *api.Policy {
	if running := tr.Running().GetPolicy(); fleet.BoundsSwitching(running) && !fleet.IsDataService(tr.Spec.GetRun()) {
		return running
	}
	return tr.Bounds()
}

// Defer has hosts wait for their turns, if the service has bounds. It belongs in the command that assigns them another release. They
// may keep a good or a pinned release meanwhile, or one of those given.
func (tr Editor) Defer(hosts *roaring.Bitmap, leaving ...*api.Release) {
	if fleet.BoundsSwitching(tr.TurnPolicy()) && !hosts.IsEmpty() {
		tr.DeferredHosts = fleet.EncodeHosts(roaring.Or(tr.Deferred(), hosts))
		tr.cover(leaving)
	}
}

// cover adds releases to those that deferred hosts may keep. When there are too many, the oldest stay, since a host that waits stays behind.
func (tr Editor) cover(releases []*api.Release) {
	for _, r := range releases {
		if r != nil && !slices.ContainsFunc(tr.DeferredReleases, func(covered *api.Release) bool { return covered.Id == r.Id }) {
			tr.DeferredReleases = append(tr.DeferredReleases, &api.Release{Id: r.Id, Build: r.Build, Rollout: r.Rollout})
		}
	}
	if extra := len(tr.DeferredReleases) - maxDeferredReleases; extra > 0 {
		tr.DeferredReleases = slices.Delete(tr.DeferredReleases, maxDeferredReleases/2, maxDeferredReleases/2+extra)
	}
}

// ReleasesDeferralsCover returns the ids of the releases that a deferred host may keep.
func (tr *Track) ReleasesDeferralsCover() (ids []string) {
	for _, r := range slices.Concat(tr.Good(), tr.PinnedReleases(), tr.DeferredReleases) {
		if !slices.Contains(ids, r.Id) && !tr.isTakenAway(r) {
			ids = append(ids, r.Id)
		}
	}
	return ids
}

func (tr *Track) isTakenAway(r *api.Release) bool {
	// A release keeps the name of its rollout when it gets other secrets, so the undoing of a secret's rollout says nothing about it.
	rollout := tr.Rollout(r.Rollout)
	undone := rollout != nil && isUndone(rollout) && (rollout.Release.Id == r.Id || !fleet.IsRotation(rollout))
	recalls := func(recall *api.Recall) bool { return recall.Release == r.Id && !recall.Superseded }
	return undone || slices.ContainsFunc(tr.Recalls, recalls) || tr.Barred(r.Build) != nil || slices.Contains(tr.Withdrawn, r.Build)
}

func (tr *Track) deferral() *api.Deferral {
	if tr.DeferredHosts == nil {
		return nil
	}
	return &api.Deferral{Hosts: tr.DeferredHosts, Releases: tr.ReleasesDeferralsCover()}
}

// tidyDeferral comes before good releases are forgotten, since a deferred host may run one for longer than that.
func (tr Editor) tidyDeferral() {
	tr.deferRegrouped()
	if tr.DeferredHosts == nil && !fleet.KeepsReplicas(tr.Spec.Policy) {
		tr.DeferredReleases = nil
		return
	}
	tr.deferBorrowed()
	// The last goal's releases are not all on record, since a fallback is given the present secrets.
	mayRun := append(slices.Clone(tr.Good()), tr.Goal.GetStable(), tr.Goal.GetFallback())
	for _, a := range tr.Goal.GetAssignments() {
		mayRun = append(mayRun, a.Good.GetStable(), a.Good.GetFallback())
	}
	mayRun = slices.DeleteFunc(mayRun, func(r *api.Release) bool { return r == nil })
	tr.leaveInTurns(slices.Concat(mayRun, tr.DeferredReleases))
	if tr.DeferredHosts == nil {
		tr.DeferredReleases = nil
		return
	}
	tr.DeferredReleases = slices.DeleteFunc(tr.DeferredReleases, tr.isTakenAway)
	tr.cover(slices.DeleteFunc(mayRun, tr.isTakenAway))
}

// leaveInTurns has the turns of a rollback that has just begun cover the older releases which it takes away too. Hosts that have fallen
// back on one of those would otherwise all stop at once.
func (tr Editor) leaveInTurns(releases []*api.Release) {
	t := tr.Turns
	if !TakingTurnsBack(t) || t.BeganFleetMs != tr.registry.Now().FleetMs {
		return
	}
	for _, r := range releases {
		isStable := func(stable *api.Release) bool { return stable.GetId() == r.Id }
		if tr.isTakenAway(r) && !slices.Contains(t.Leaving, r.Id) && !slices.ContainsFunc(append(tr.StableReleases(), tr.PinnedReleases()...), isStable) {
			t.Leaving = append(t.Leaving, r.Id)
		}
	}
}

// deferMissing keeps the hosts that a success has done without from all switching at once, now or when they return.
func (tr Editor) deferMissing(r *api.Rollout, proven *roaring.Bitmap) {
	if fleet.KeepsReplicas(r.Policy) {
		tr.Defer(roaring.AndNot(tr.HostsIn(int(r.StageIndex)), roaring.FastOr(proven, tr.Drained(), tr.outOfCountAsCanaries())))
	}
}

// deferRegrouped has the hosts take turns that have come to a stage with another release, whichever command has moved them. It finds
// those by what the last goal has.
func (tr Editor) deferRegrouped() {
	if tr.LastStage() == 0 || !fleet.BoundsSwitching(tr.TurnPolicy()) {
		return
	}
	for _, share := range fleet.Partition(tr.Goal) {
		if isOfAStage := share.Group == "" || strings.HasPrefix(share.Group, fleet.StageGroupPrefix); !isOfAStage || share.Release == nil {
			continue
		}
		for stage := range tr.Stages {
			if tr.StageGroup(stage) != share.Group && tr.StableIn(stage).GetId() != share.Release.Id {
				tr.Defer(roaring.AndNot(share.Followers(tr.HostsIn(stage)), tr.Canaries()), share.Release)
			}
		}
	}
}

// deferBorrowed has a host that stands in for canaries take a turn to begin a run, and another to go back. It finds those by what the
// last goal has. After an incident the host may be the first of its shard to be up.
func (tr Editor) deferBorrowed() {
	if !fleet.KeepsReplicas(tr.Bounds()) {
		return
	}
	for i, g := range tr.CanaryGroups {
		for _, side := range tr.RoundOf(uint32(i + 1)).GetSides() {
			isRun := func(r *api.Release) bool { return r.Rollout == side.Release.Rollout }
			if g.Borrowed && side.Run.Opened != nil && tr.Goal != nil && !slices.ContainsFunc(fleet.Releases(tr.Goal), isRun) {
				tr.Defer(roaring.And(fleet.Hosts(g.Hosts), fleet.Hosts(side.Hosts)))
			}
		}
	}
	for _, a := range tr.Goal.GetAssignments() {
		if !fleet.IsCanaryGroup(a.Group) || !fleet.HasCandidate(tr.Goal, a) {
			continue
		}
		borrowed := roaring.And(fleet.Hosts(a.Hosts), tr.Countable())
		ended := slices.IndexFunc(tr.CanaryRuns, func(run *api.CanaryRun) bool { return run.Id == a.Release.Rollout })
		if ended >= 0 && tr.CanaryRuns[ended].Result == api.CanaryRun_RESULT_FAILED {
			tr.Defer(borrowed)
		} else if ended >= 0 {
			tr.Defer(borrowed, a.Release)
		}
	}
}

// changeTurns gives and takes back the turns that are no part of a wave.
func (tr Editor) changeTurns(change *api.ChangeTurns) error {
	sets, err := fleet.DecodeHostSets(change.GetDefer(), change.GetResume(), change.GetDrain(), change.GetUndrain(),
		change.GetGrant(), change.GetEndGrant(), change.GetSettle())
	if err != nil {
		return rejection.Invalidf("%v", err)
	}
	deferred, resumed, drained, undrained := sets[0], sets[1], sets[2], sets[3]
	tr.DeferredHosts = fleet.EncodeIfAny(roaring.Or(roaring.AndNot(tr.Deferred(), resumed), deferred))
	if t := tr.Turns; TakingTurnsBack(t) {
		t.Waiting = fleet.EncodeIfAny(roaring.Or(fleet.Hosts(t.Waiting), roaring.And(fleet.Hosts(t.Admitted), deferred)))
		t.Admitted = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(t.Admitted), deferred))
	}
	tr.changeDrained(drained, undrained)
	tr.changeGranted(sets[4], sets[5])
	tr.settle(sets[6])
	return nil
}
