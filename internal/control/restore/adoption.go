package restore

import (
	"cmp"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file is the plain keep. It gives each stage the good releases that the last goal names, so that only the hosts of an interrupted
// rollout move. Whatever else the record has stays, unless the goal shows that it has been undone or replaced.

const ()

func (k Keeper) keepGoal(cmd *api.Command, last *api.Goal) error {
	placement := cmp.Or(k.Loss.Placement, k.Spec)
	stages := stagesIn(last)
	if err := k.checkPlacement(placement, last, stages); err != nil {
		return err
	}
	k.RenumberSinceLoss(last)
	wave, _ := waveIn(stages)
	recorded := k.Summarise(stages[0].wave.GetRelease(), wave != nil)
	k.adoptPins(last)
	k.forgetWhatHostsRun(cmd, last)
	k.recordLostRollbacks(last, stages[0])
	for i, stage := range slices.Backward(stages) {
		k.adoptGoodReleases(i, stage)
		k.Stages[i].Waiting = slices.DeleteFunc(k.Stages[i].Waiting, func(w *api.WaitingRelease) bool {
			stands := stages[i-1].names(w.Release) && !fleet.HasOlderSecret(stages[i-1].stable.GetRun(), w.Release.Run)
			return w.Release.Sequence <= stage.stable.GetSequence() || !stands
		})
	}
	k.RefillGates()
	k.StopFirstThrough = last.StopFirstThrough
	k.recordInterrupted(cmd, stages)
	k.KeepSettings(last, recorded)
	k.placeForgottenHosts(stages)
	k.adoptSwitchingBounds(last)
	k.adoptTurnsBack(last)
	return nil
}

// placeForgottenHosts leaves the hosts that have yet to come back on record in the stages that the goal gives them.
func (k Keeper) placeForgottenHosts(stages []*stageInGoal) {
	for i, stage := range k.Stages[:k.LastStage()] {
		stage.Hosts = fleet.EncodeHosts(roaring.Or(fleet.Hosts(stage.Hosts), k.registry.OffRecord(stages[i].hosts)))
	}
}

// A stageInGoal is what a goal says of one stage.
type stageInGoal struct {
	group string
	// hosts is of no use for the last stage, which has all the others.
	hosts            *roaring.Bitmap
	stable, fallback *api.Release
	olderGood        []string
	// wave is the assignment of a running rollout, or nil.
	wave *api.Assignment
}

// stagesIn reads what Service.assignments has written.
func stagesIn(goal *api.Goal) (stages []*stageInGoal) {
	last := &stageInGoal{hosts: roaring.New(), stable: goal.Stable, fallback: goal.Fallback, olderGood: goal.OlderGood}
	for _, a := range goal.Assignments {
		stage := lists.At(stages, len(stages)-1)
		switch {
		case a.Group == "":
			stage = last
		case !strings.HasPrefix(a.Group, fleet.StageGroupPrefix):
			continue
		case stage == nil || stage.group != a.Group:
			stage = &stageInGoal{group: a.Group, hosts: roaring.New(), stable: a.Good.GetStable(), fallback: a.Good.GetFallback(), olderGood: a.OlderGood}
			stages = append(stages, stage)
		}
		stage.hosts.Or(fleet.Hosts(a.Hosts))
		if a.Release.GetRollout() != stage.stable.GetRollout() {
			stage.wave = a
		}
	}
	return append(stages, last)
}

// names reports whether a release on record is among the stage's good ones. A rollback may have given it other secrets since.
func (stage *stageInGoal) names(r *api.Release) bool {
	renewed := track.WithVersions(r, func(ref *api.SecretRef) *api.Secret {
		now := cmp.Or(track.VersionIn(stage.stable.GetRun(), ref.Name), ref)
		return &api.Secret{Version: now.Version, Id: now.Id}
	})
	return track.CodeOf(r) == track.CodeOf(stage.stable) || track.CodeOf(r) == track.CodeOf(stage.fallback) ||
		slices.Contains(stage.olderGood, r.Id) || slices.Contains(stage.olderGood, renewed.Id)
}

// checkPlacement refuses a goal that came from a service file with other hosts or stages, since the goal that followed would start and stop
// programs.
func (k Keeper) checkPlacement(placement *api.Service, goal *api.Goal, stages []*stageInGoal) error {
	earlier := stages[:len(stages)-1]
	sameName := func(a *stageInGoal, b *api.RolloutStage) bool { return a.group == fleet.StageGroupPrefix+b.Name }
	if !proto.Equal(goal.Hosts, placement.Hosts) || !slices.EqualFunc(earlier, placement.Stages[:max(0, len(placement.Stages)-1)], sameName) {
		return rejection.Conflictf("the hosts or the stages of %s have changed since its record: apply its present file first", k.Name())
	}
	if len(earlier) == 0 {
		return nil
	}
	for _, host := range k.registry.Nodes() {
		enrolledSince := host.Number > k.registry.Data().SpentHostNumbers
		if host.Role != api.Role_ROLE_HOST || host.Retired || enrolledSince || !fleet.Selects(placement.Hosts, host) {
			continue
		}
		is := cmp.Or(lists.At(earlier, slices.IndexFunc(earlier, func(stage *stageInGoal) bool { return stage.hosts.Contains(host.Number) })), stages[len(earlier)])
		next := fleet.StageOf(placement.Stages, host)
		if to := stages[next]; to != is && (to.stable.GetId() != is.stable.GetId() || to.wave != nil || is.wave != nil) {
			return rejection.Conflictf("this would move %s into stage %s of %s, and so to another release: apply the service's present file first, "+
				"give the host its present labels, or retire it if it is gone", host.Name, placement.Stages[next].Name, k.Name())
		}
	}
	return nil
}

// recordLostRollbacks withdraws the successes on record that the last goal shows to have been undone.
func (k Keeper) recordLostRollbacks(last *api.Goal, first *stageInGoal) {
	// A rollback of mere settings bars nothing. It shows in that the goal passes over a release, for an earlier one of the same commit.
	passedOver := map[uint64]bool{}
	for i, r := range k.Good() {
		passedOver[r.Sequence] = !first.names(r) && slices.ContainsFunc(k.Good()[i+1:], func(earlier *api.Release) bool {
			stands := earlier.Sequence == first.fallback.GetSequence() || slices.Contains(first.olderGood, earlier.Id)
			return earlier.Build == r.Build && earlier.Commit == r.Commit && stands && fleet.Moved(earlier.Run, r.Run) == ""
		})
	}
	// A withdrawal takes every later build with it. So if one of those stands, an earlier build was barred only when it went out again.
	var standsThrough uint64
	builds := map[string]bool{}
	for _, r := range slices.Backward(k.Good()) {
		if !builds[r.Build] && !barredIn(last, r.Build) && first.names(r) {
			standsThrough = r.Sequence
		}
		builds[r.Build] = true
	}
	barred := func(r *api.Release) bool { return barredIn(last, r.Build) && k.Barred(r.Build) == nil }
	undone := func(r *api.Release) bool {
		return r.Sequence > first.stable.GetSequence() || barred(r) && r.Sequence > standsThrough || passedOver[r.Sequence]
	}
	k.DropReleases(func(r *api.Release) bool { return barred(r) || undone(r) })
	k.RecordLostWithdrawal(undone)
}

// adoptGoodReleases gives a stage the stable release and the fallback that it has in the goal, and no earlier release that the goal
// does not name: its build may be gone, or be that of a deleted service. The later stages must have theirs already.
func (k Keeper) adoptGoodReleases(stage int, inGoal *stageInGoal) {
	record := k.Stages[stage]
	record.Good = slices.DeleteFunc(record.Good, func(r *api.Release) bool { return r.Sequence >= inGoal.stable.GetSequence() || !inGoal.names(r) })
	record.Standing, record.Named = nil, nil
	for _, r := range []*api.Release{inGoal.fallback, inGoal.stable} {
		if r != nil {
			previous := lists.At(record.Good, slices.IndexFunc(record.Good, func(good *api.Release) bool { return good.Sequence < r.Sequence }))
			record.Good = track.WithRelease(record.Good, k.recordLostSuccess(stage, r, previous))
		}
	}
	// The first of the older releases is the one before the stable one, unless that is the fallback.
	known := func(r *api.Release) bool { return r.Id == inGoal.olderGood[0] }
	if len(inGoal.olderGood) > 0 && !slices.ContainsFunc(record.Good, known) {
		k.explainLost(k.StableIn(stage), track.AfterLostReleases)
	}
	for _, r := range lists.At(k.Stages, stage+1).GetGood() {
		record.Good = track.WithRelease(record.Good, r)
	}
	for _, r := range record.Good { // An operator may return to the others, but a commit of theirs may have been reverted.
		if !inGoal.names(r) && !slices.Contains(record.Reverted, r.Sequence) {
			record.Reverted = append(record.Reverted, r.Sequence)
		}
	}
}

// explainLost adds a reason to a release's rollout, if only the goal has shown that.
func (k Keeper) explainLost(release *api.Release, reason string) {
	if r := k.Rollout(release.GetRollout()); r.GetOrderedBy() == orders.ByUnknown {
		marked := fleet.ShallowCopy(r) // A dry run shares the rollouts with the real state.
		marked.Reason, k.Rollouts[slices.Index(k.Rollouts, r)] = branch.WithReason(r.Reason, reason), marked
	}
}

// adoptBuild sees to it that the build of a release in the goal is on record, and not barred.
func (k Keeper) adoptBuild(r *api.Release) {
	if k.Build(r.Build) == nil {
		k.Builds = append(k.Builds, &api.Build{Id: r.Build, SizeBytes: r.SizeBytes, Service: k.Name(), Registered: k.registry.Now(), Recovered: k.registry.Now()})
	}
	if k.Barred(r.Build) != nil {
		k.editBranch().LiftBar(orders.ByTrain, r.Build, "it has gone out again since")
	}
}

// lostRollout returns what can be known of the rollout of a release in the goal.
func (k Keeper) lostRollout(stage int, r, previous *api.Release) *api.Rollout {
	if k.Rollout(r.Rollout) != nil { // The record has given it another ending.
		r = proto.CloneOf(r)
		r.Rollout = k.NewRolloutID(r.Rollout)
	}
	toSeq := k.CommitByID(r.Commit).GetSeq()
	return &api.Rollout{
		Id: r.Rollout, Service: k.Name(), Release: r, Previous: previous, Policy: fleet.PolicyWithoutLogins(k.Spec.Policy),
		OrderedBy: orders.ByUnknown, Accepted: k.registry.Now(), Stage: lists.At(k.Spec.Stages, stage).GetName(), StageIndex: uint32(stage),
		FromSeq: min(k.ShippedSeq, toSeq), ToSeq: toSeq, SettingsRevision: r.SettingsRevision,
	}
}

// recordLostSuccess sees to it that a good release has its build and its rollout on record, so that it can be rolled back like any other.
func (k Keeper) recordLostSuccess(stage int, r, previous *api.Release) *api.Release {
	k.adoptBuild(r)
	k.Withdrawn = slices.DeleteFunc(k.Withdrawn, func(build string) bool { return build == r.Build })
	if k.Rollout(r.Rollout).GetEnding().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
		return r
	}
	rollout := k.lostRollout(stage, r, previous)
	k.AddLostSuccess(rollout)
	return rollout.Release
}
