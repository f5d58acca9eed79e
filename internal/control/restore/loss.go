package restore

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// After a restore or an overrule, a service's record may be older than what its hosts run, and may name a build that has been barred
// since. So the service gives out no goal and no permit, and its hosts stay as they are, until an operator says what to keep.
// What hosts run is taken from the last goal, which they and the relays still have with the fleet's signature on it.
//
// Many orders change no goal, so no epoch proves that nothing was lost. Whatever the last goal shows as stopped stays so until a person ends it.

const (
	whyForgotten = "the controllers have lost what became of it"
	frozenByLoss = "the controllers may have lost decisions, in a restore or an overrule"
)

// NoteLoss has a service wait for that order. It also freezes it, since a freeze or a bar may be among what was lost.
func (k Keeper) NoteLoss(fromBackup bool) {
	k.DespiteFreezeSequence, k.FrozenBecause = 0, k.OwnFreeze()
	for _, change := range k.Changes {
		change.DespiteFreeze = ""
	}
	k.Restart = nil // It may have been carried out, or cancelled.
	if h := k.PendingHotfix(); h != nil {
		h.Failure = whyForgotten
	}
	if k.Loss == nil {
		k.Loss = &api.Loss{KnownEpoch: k.Goal.GetEpoch(), KnownRevision: k.SettingsRevision, Froze: k.FrozenBecause == ""}
	}
	if fromBackup { // It may have been taken during an earlier wait.
		k.Loss.FromBackup, k.Loss.KnownRevision = true, k.SettingsRevision
	}
	if k.MayRunUnrecorded { // Hosts have had none of its goals, so any that they have is a lost one.
		k.Loss.KnownEpoch, k.Loss.KnownRevision = 0, 0
	}
	k.FrozenBecause, k.Next = cmp.Or(k.FrozenBecause, frozenByLoss), nil
}

// DoubtLastGoal has keep resume nothing, as after a backup. It reports whether the service waits for keep.
func (k Keeper) DoubtLastGoal() bool {
	if k.Loss != nil {
		k.Loss.FromBackup = true
	}
	return k.Loss != nil
}

// CheckNoLoss refuses the orders that would seem to move hosts, while those get no goal.
func (k Keeper) CheckNoLoss(cmd *api.Command) error {
	switch cmd.Kind.(type) {
	case *api.Command_StartRollout, *api.Command_Restart, *api.Command_Rollback, *api.Command_Steer, *api.Command_Thaw, *api.Command_Pin, *api.Command_Unpin,
		*api.Command_Hotfix, *api.Command_Try, *api.Command_SetVariables, *api.Command_Resolve:
		if k.Loss != nil {
			return rejection.Conflictf("the controllers may have lost decisions about %s: first say what its hosts are to run, with `fleetwave keep %[1]s`", k.Name())
		}
	}
	return nil
}

// Keep ends that wait. It also takes over a service that was created as a new one, if only its hosts knew that it is not.
func (k Keeper) Keep(cmd *api.Command, req *api.KeepRequest) error {
	if k.Loss != nil || !k.MayRunUnrecorded || cmd.LastGoal == nil || cmd.LastGoal.Deleted {
		return k.endLoss(cmd, req)
	}
	frozen := k.FrozenBecause
	k.NoteLoss(true)
	err := k.endLoss(cmd, req)
	if err != nil {
		k.Loss, k.FrozenBecause = nil, frozen
	}
	return err
}

func (k Keeper) endLoss(cmd *api.Command, req *api.KeepRequest) error {
	loss, last := k.Loss, cmd.LastGoal
	if loss == nil {
		return rejection.Conflictf("%s has lost no decisions, or its hosts have been told what to keep already", k.Name())
	}
	if last.GetEpoch() <= loss.KnownEpoch {
		last = nil // The record accounts for it.
	}
	unknown := cmd.LastGoal == nil
	if last.GetDismissal() && !last.Deleted { // It is from a host that has left the service, and names no release.
		last, unknown = nil, true
	}

	dropsSharing, running, nothingLost := k.LostFileForbidsSharing(last), k.Running().GetId(), last == nil && !unknown && !loss.FromBackup
	onlyFrozenByLoss := loss.Froze
	latestRun := k.SingleRun
	err := k.checkOnceAsInGoal(req, last)
	switch {
	case err != nil:
	case k.RunsOnce() && !last.GetDeleted():
		k.endAsInGoal(cmd, last)
	case req.Recorded && req.Build != "":
		err = rejection.Invalidf("keep either what is on record, or one build")
	case req.Build != "":
		err = k.keepBuild(cmd, req.Build, last)
	case loss.Placement != nil && (req.Recorded || last == nil && !unknown):
		err = rejection.Conflictf("the rollouts of %s on record are for other hosts or stages than its newest file has: apply the former file first", k.Name())
	case req.Recorded:
		err = k.keepRecord(cmd, last)
	case last.GetDeleted():
		k.barWithdrawn(last)
		k.recoverBars(last)
		k.service.Delete(cmd)
		return nil
	case last != nil:
		err = k.keepGoal(cmd, last)
	case unknown:
		err = rejection.Conflictf("no relay or host has said what the hosts of %s run: choose with --build or --recorded", k.Name())
	}
	if err != nil {
		return err
	}

	if r := k.Running(); r != nil && (!nothingLost || k.registry.FleetTime() >= track.GiveUpAt(r)) {
		k.interrupt(cmd)
	}
	k.StopTryouts(cmd.Decided, whyForgotten)
	k.noteLostRuns(cmd, latestRun)
	k.skipLostSequences(cmd.LastGoal)
	barred := k.barWithdrawn(last)
	oldBars := len(k.OldBars)
	k.recoverBars(last)
	k.DataHomeThrough = max(k.DataHomeThrough, cmd.LastGoal.GetDataHomeThrough())
	if dropsSharing {
		k.DropStartFirst()
	}
	k.recordLostAborts(last)
	k.adoptSwitchingBounds(last)
	k.adoptDrainsAndDeferral(last)
	k.recallLost(last, cmd.Decided)
	interrupted := k.interruptedRollout(running, last)
	if last != nil {
		k.startFloorAfterLoss(last, barred != "")
		k.DueRollback = nil // Hosts may have followed it, and gone on since. If they have not, Stranded asks a person.
	}
	k.Loss = nil
	if len(k.OldBars) > oldBars {
		k.service.ReissueGoal() // Hosts must have those bars, even if nothing else has changed.
	}
	if cmd.LastGoal == nil && k.Stable() == nil {
		k.MayRunUnrecorded = true // Lost labels may have given it to hosts that nobody has asked.
	}
	k.registry.Record(cmd.By, "had the hosts of %s keep build %s%s", k.Name(), cmp.Or(fleet.Short(k.Stable().GetBuild()), "none"), fleet.Suffix(": ", req.Reason))
	switch leftHotfix := stableIn(last, 0).GetHotfixCommit(); {
	case !onlyFrozenByLoss:
	case barred != "" && k.Spec.Source != nil:
		k.FrozenBecause = "build " + fleet.Short(barred) + " was rolled back before the restore, and the branch may still have its fault"
	case last != nil && k.lostHold(last) != "":
		k.FrozenBecause = "hosts were given a build that leaves out commit " + fleet.Short(k.lostHold(last)) + ": hold it again first, or it will ship"
	case leftHotfix != "" && leftHotfix != k.Stable().GetHotfixCommit():
		k.FrozenBecause = "hosts have been taken off the hotfix at commit " + fleet.Short(leftHotfix) + ", whose change the branch may lack"
	case !loss.Froze: // A paused rollout has just run out of time.
	case k.lostFreeze(cmd.LastGoal) != "":
		k.FrozenBecause = k.lostFreeze(cmd.LastGoal)
	case interrupted != "" && !nothingLost:
		k.FrozenBecause = "the restore has ended rollout " + interrupted + ", whose release may go out again"
	case req.Thaw && nothingLost:
		k.FrozenBecause = "" // Nothing is known to be lost, so it goes on as before.
	case req.Thaw && k.Hotfix() == nil:
		return k.editBranch().Thaw(cmd.By, nil)
	}
	return nil
}

// startFloorAfterLoss keeps the train from going through the commits that shipped meanwhile, which look new. Unless a build has been rolled
// back, that says nothing against the releases at the gates.
func (k Keeper) startFloorAfterLoss(last *api.Goal, rolledBack bool) {
	var sound []*api.WaitingRelease
	for i, gate := range k.Stages {
		for _, w := range gate.Waiting {
			if !rolledBack && !k.FloorAwaitsThaw() && k.CommitByID(w.Release.Commit) != nil && k.Obsolete(i, w) == "" {
				sound = append(sound, w)
			}
		}
	}
	hadNoFloor := len(last.RecentSuccesses) > 0 && !last.Stops.GetFloor() // A goal of version 0.3.0 has neither field.
	if kept := k.CommitByID(k.Stable().GetCommit()); hadNoFloor && !rolledBack && kept != nil && !kept.Dropped && isOnHosts(last, kept) {
		k.FloorSeq = max(k.FloorSeq, kept.Seq) // The later ones are new indeed, and the head is no more likely a fix than any.
	} else {
		isYetToBeReported := hadNoFloor && !rolledBack && !k.FloorAwaitsThaw() && kept == nil && k.Stable().GetCommit() == stableIn(last, 0).GetCommit()
		if k.editBranch().StartFloor(); isYetToBeReported {
			k.FloorCommit = k.Stable().GetCommit()
		}
	}
	for _, w := range sound {
		w.PassesFloor = true
	}
}

// isOnHosts reports whether a commit is that of the first stage's stable release in the last goal, and so not an operator's other choice.
func isOnHosts(last *api.Goal, c *api.Commit) bool {
	return stagesIn(last)[0].stable.GetCommit() == c.Id
}

// lostHold returns a commit that the kept release, or an interrupted one, leaves out for a reason that the record lacks, or is empty.
func (k Keeper) lostHold(last *api.Goal) string {
	for _, id := range slices.Concat(k.Stable().GetWithout(), stagesIn(last)[0].wave.GetRelease().GetWithout()) {
		if c := k.CommitByID(id); c == nil || !branch.StaysOut(c) && c.Hold == nil {
			return id
		}
	}
	return ""
}

// keepRecord has hosts go to the releases on record. A rollout that is running there gets the ending that it has had since.
func (k Keeper) keepRecord(cmd *api.Command, last *api.Goal) error {
	releases, next := k.StableReleases(), k.StableReleases()
	if r := k.Running(); r != nil && last != nil && k.succeededIn(last, r) {
		releases = append(releases, r.Release)
		next[r.StageIndex] = r.Release
	}
	err := cmp.Or(k.checkNotWithdrawn(last, releases...), k.checkNothingMoves(last, next...), k.checkSomebodyHas(last, next...),
		k.checkMayReturnTo(last, next...))
	if err == nil {
		k.RenumberSinceLoss(last)
		if last != nil {
			k.adoptPins(last)
		}
		k.endAsInGoal(cmd, last)
		k.keepSecretsOfHosts(last)
	}
	return err
}

// stableIn returns the stable release that a goal gives the hosts of a stage on record, or nil.
func stableIn(goal *api.Goal, stage int) *api.Release {
	if goal == nil {
		return nil
	}
	stages := stagesIn(goal)
	return stages[min(stage, len(stages)-1)].stable
}

// checkMayReturnTo puts some releases, one for each of the first stages, through the checks of a rollback from what hosts run.
func (k Keeper) checkMayReturnTo(last *api.Goal, releases ...*api.Release) error {
	for i, r := range releases {
		if now := stableIn(last, i); now != nil && r != nil {
			if err := k.CheckCanStartAfter(now, r, "keep what runs, and then ship the build that you want"); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepSecretsOfHosts follows an operator's choice of releases. Like a rollback, that takes no secret back.
func (k Keeper) keepSecretsOfHosts(last *api.Goal) {
	if last == nil {
		return
	}
	var onHosts []*api.Release
	for i := range k.Stages {
		onHosts = append(onHosts, stableIn(last, i))
	}
	k.KeepSecretsOf(onHosts)
}

// skipLostSequences has the releases that were lost count as earlier than any to come. Without a goal, it allows for any number of them.
func (k Keeper) skipLostSequences(last *api.Goal) {
	if (last == nil || last.Dismissal) && k.Loss.FromBackup {
		k.LastSequence += SerialJump
	}
	for _, r := range fleet.Releases(last) {
		k.LastSequence = max(k.LastSequence, r.Sequence)
	}
}

func (k Keeper) checkNotWithdrawn(last *api.Goal, releases ...*api.Release) error {
	for _, r := range releases {
		if r != nil && (k.Barred(r.Build) != nil || barredIn(last, r.Build)) {
			return rejection.Conflictf("build %s of %s has been rolled back and barred: keep what runs, or another build", fleet.Short(r.Build), k.Name())
		}
	}
	return nil
}

// checkNothingMoves refuses releases, one for each of the first stages, that have other data, another user or another port than hosts have now.
func (k Keeper) checkNothingMoves(last *api.Goal, releases ...*api.Release) error {
	if last == nil {
		return nil
	}
	stages := stagesIn(last)
	for i, r := range releases {
		stage := stages[min(i, len(stages)-1)]
		now := stage.stable
		if wave := stage.wave.GetRelease(); wave != nil && wave.Rollout != k.Running().GetId() && fleet.MovedData(wave.Run, r.GetRun()) != "" {
			now = wave
		}
		if now != nil && r != nil && fleet.Moved(now.Run, r.Run) != "" {
			return rejection.Conflictf("the hosts of %s have another %s than is on record, which this would take back: "+
				"keep what they run, or apply the file that you want and choose with --build", k.Name(), fleet.Moved(now.Run, r.Run))
		}
	}
	return nil
}

// checkSomebodyHas refuses releases whose builds hosts have left, and stores have deleted, since the record was made.
func (k Keeper) checkSomebodyHas(last *api.Goal, releases ...*api.Release) error {
	for _, r := range releases {
		onHosts := func(now *api.Release) bool { return now.Build == r.Build }
		if last != nil && r != nil && !branch.IsStored(k.Build(r.Build)) && !slices.ContainsFunc(fleet.Releases(last), onHosts) {
			return rejection.Conflictf("no store has build %s of %s any more: keep what runs, or another build", fleet.Short(r.Build), k.Name())
		}
	}
	return nil
}

// keepBuild makes a build the only good one of every stage, with the newest settings. It ends every pin.
func (k Keeper) keepBuild(cmd *api.Command, prefix string, last *api.Goal) error {
	build, err := branch.FindBuild(prefix, k.Builds)
	if err != nil {
		return err
	}
	release := &api.Release{Build: build.Id, SizeBytes: build.SizeBytes}
	if err := k.checkNotWithdrawn(last, release); err != nil {
		return err
	}
	if build.Ready == nil {
		return rejection.Conflictf("build %s is not in stores of two regions", fleet.Short(build.Id))
	}
	if err := k.CheckMayBeKept(build); err != nil {
		return err
	}
	if coming := (&api.Release{Run: k.ComingSettings(), Rollout: k.Stable().GetRollout()}); !k.AppliedSinceLoss() { // A file that has been applied since is meant.
		if err := cmp.Or(k.checkNothingMoves(last, coming), k.checkMayReturnTo(last, coming)); err != nil {
			return err
		}
	}
	k.RenumberSinceLoss(last)
	k.NameCommitOf(release)
	k.skipLostSequences(cmd.LastGoal)
	k.AdoptAsShipped(release)
	k.Pins = nil
	k.forgetWhatHostsRun(cmd, last)
	for i, stage := range k.Stages {
		k.Stages[i] = &api.StageRecord{Hosts: stage.Hosts, Good: []*api.Release{release}}
	}
	k.keepSecretsOfHosts(last)
	return nil
}

// endAsInGoal ends the rollout that is running in the record, if the last goal shows that it has ended.
func (k Keeper) endAsInGoal(cmd *api.Command, last *api.Goal) {
	switch r := k.Running(); {
	case r == nil || last == nil:
	case k.succeededIn(last, r):
		k.SucceedAsLost()
	case !slices.ContainsFunc(last.Assignments, func(a *api.Assignment) bool { return a.Release.GetRollout() == r.Id }):
		k.EndRolledBack(cmd.Decided, api.Cause_CAUSE_OVERTAKEN, whyForgotten)
	}
}

// succeededIn reports whether a goal has a rollout's release among the good ones of its stage.
func (k Keeper) succeededIn(goal *api.Goal, r *api.Rollout) bool {
	stage := int(r.StageIndex)
	good, older := &api.GoodReleases{Stable: goal.Stable, Fallback: goal.Fallback}, goal.OlderGood
	for _, a := range goal.Assignments {
		if stage < k.LastStage() && a.Group == k.StageGroup(stage) {
			good, older = a.Good, a.OlderGood
		}
	}
	return listsSuccess(goal, r.Id) || good.GetStable().GetRollout() == r.Id || good.GetFallback().GetRollout() == r.Id ||
		slices.Contains(older, r.Release.Id) && !slices.ContainsFunc(k.GoodIn(stage), func(known *api.Release) bool { return known.Id == r.Release.Id })
}

// forgetWhatHostsRun ends whatever the record has under way, and so makes way for the hosts and stages of the newest file.
func (k Keeper) forgetWhatHostsRun(cmd *api.Command, last *api.Goal) {
	if k.endAsInGoal(cmd, last); k.Running() != nil {
		k.interrupt(cmd)
	}
	k.editBranch().CancelRounds(whyForgotten)
	k.Turns, k.Recalls = nil, nil
	if placement := k.Loss.Placement; placement != nil {
		k.TakePlacement(placement)
	}
}

// barWithdrawn bars the builds that the last goal lists as withdrawn. It returns the newest that was not barred already, or is empty.
func (k Keeper) barWithdrawn(last *api.Goal) (latest string) {
	const why = "withdrawn before the controllers lost its record"
	for _, build := range last.GetWithdrawn() {
		if slices.Contains(k.Withdrawn, build) {
			continue
		}
		if !barredIn(last, build) {
			k.editBranch().ListAsWithdrawn(build)
			continue
		}
		latest = build
		k.BarRelease(&api.Release{Build: build}, &api.Bar{Cause: api.Cause_CAUSE_OPERATOR, Reason: why})
	}
	return latest
}
