package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// After a restore or an overrule, a service's record may be older than what its hosts run, and may name a build that has been barred
// since. So the service gives out no goal and no permit, and its hosts stay as they are, until an operator says what to keep.
// The leader says so itself if no backup was restored, and the relays show that the record lacks no goal.
// What hosts run is taken from the last goal, which they and the relays still have with the fleet's signature on it.

const (
	whyForgotten = "the controllers have lost what became of it"
	frozenByLoss = "the controllers may have lost decisions, in a restore or an overrule"
)

// noteLoss has a service wait for that order. It also freezes it, since a freeze or a bar may be among what was lost.
func (svc *Service) noteLoss(fromBackup bool) {
	svc.DespiteFreezeSequence = 0
	if svc.Loss == nil {
		svc.Loss = &api.Loss{KnownEpoch: svc.Goal.GetEpoch(), KnownRevision: svc.SettingsRevision, Froze: svc.FrozenBecause == ""}
	}
	if fromBackup { // It may have been taken during an earlier wait.
		svc.Loss.FromBackup, svc.Loss.KnownRevision = true, svc.SettingsRevision
	}
	if svc.MayRunUnrecorded { // Hosts have had none of its goals, so any that they have is a lost one.
		svc.Loss.KnownEpoch, svc.Loss.KnownRevision = 0, 0
	}
	svc.FrozenBecause, svc.Next = cmp.Or(svc.FrozenBecause, frozenByLoss), nil
}

// awaitOperator keeps the leader from ending any of the present waits by itself, as after a backup.
func (s *State) awaitOperator() {
	for _, svc := range s.Services() {
		if svc.Loss != nil {
			svc.Loss.FromBackup = true
			s.refresh(svc)
		}
	}
}

// checkNoLoss refuses the orders that would seem to move hosts, while those get no goal.
func (svc *Service) checkNoLoss(cmd *api.Command) error {
	switch cmd.Kind.(type) {
	case *api.Command_StartRollout, *api.Command_Rollback, *api.Command_Steer, *api.Command_Thaw:
		if svc.Loss != nil {
			return reject(Conflict, "the controllers may have lost decisions about %s: first say what its hosts are to run, with `fleetwave keep %[1]s`", svc.Name())
		}
	}
	return nil
}

// keep ends that wait. It also takes over a service that was created as a new one, if only its hosts knew that it is not.
func (s *State) keep(svc *Service, cmd *api.Command, req *api.KeepRequest) error {
	if svc.Loss != nil || !svc.MayRunUnrecorded || cmd.LastGoal == nil || cmd.LastGoal.Deleted {
		return s.endLoss(svc, cmd, req)
	}
	frozen := svc.FrozenBecause
	svc.noteLoss(true)
	err := s.endLoss(svc, cmd, req)
	if err != nil {
		svc.Loss, svc.FrozenBecause = nil, frozen
	}
	return err
}

func (s *State) endLoss(svc *Service, cmd *api.Command, req *api.KeepRequest) error {
	loss, last := svc.Loss, cmd.LastGoal
	if loss == nil {
		return reject(Conflict, "%s has lost no decisions, or its hosts have been told what to keep already", svc.Name())
	}
	if last.GetEpoch() <= loss.KnownEpoch {
		last = nil // The record accounts for it.
	}
	unknown := cmd.LastGoal == nil
	if last.GetDismissal() && !last.Deleted { // It is from a host that has left the service, and names no release.
		last, unknown = nil, true
	}

	dropsSharing, running, nothingLost := svc.lostFileForbidsSharing(last), svc.Running().GetId(), last == nil && !loss.FromBackup
	onlyFrozenByLoss := loss.Froze
	var err error
	switch {
	case req.Recorded && req.Build != "":
		err = reject(Invalid, "keep either what is on record, or one build")
	case req.Build != "":
		err = s.keepBuild(svc, cmd, req.Build, last)
	case loss.Placement != nil && (req.Recorded || last == nil && !unknown):
		err = reject(Conflict, "the rollouts of %s on record are for other hosts or stages than its newest file has: apply the former file first", svc.Name())
	case req.Recorded:
		err = s.keepRecord(svc, cmd, last)
	case last.GetDeleted():
		s.deleteService(svc, cmd)
		return nil
	case last != nil:
		err = s.keepGoal(svc, cmd, last)
	case unknown:
		err = reject(Conflict, "no relay or host has said what the hosts of %s run: choose with --build or --recorded", svc.Name())
	}
	if err != nil {
		return err
	}

	if r := svc.Running(); r != nil && (!nothingLost || s.now() >= GiveUpAt(r)) {
		s.interrupt(svc, cmd)
	}
	svc.skipLostSequences(cmd.LastGoal)
	barred := s.barWithdrawn(svc, last)
	oldBars := len(svc.OldBars)
	svc.recoverBars(last)
	svc.DataHomeThrough = max(svc.DataHomeThrough, cmd.LastGoal.GetDataHomeThrough())
	if dropsSharing {
		svc.dropStartFirst()
	}
	s.recordLostAborts(svc, last)
	svc.adoptSwitchingBounds(last)
	s.recallLost(svc, last, cmd.Decided)
	interrupted := svc.interruptedRollout(running, last)
	if last != nil {
		svc.startFloorAfterLoss(last, barred != "")
	}
	svc.Loss = nil
	if len(svc.OldBars) > oldBars {
		s.reissueGoal(svc) // Hosts must have those bars, even if nothing else has changed.
	}
	if cmd.LastGoal == nil && svc.Stable() == nil {
		svc.MayRunUnrecorded = true // Lost labels may have given it to hosts that nobody has asked.
	}
	by := cmp.Or(cmd.By, byTrain)
	s.record(by, "had the hosts of %s keep build %s%s", svc.Name(), cmp.Or(fleet.Short(svc.Stable().GetBuild()), "none"), suffix(": ", req.Reason))
	switch {
	case !onlyFrozenByLoss:
	case barred != "" && svc.Spec.Source != nil:
		svc.FrozenBecause = "build " + fleet.Short(barred) + " was rolled back before the restore, and the branch may still have its fault"
	case last != nil && svc.lostHold(last) != "":
		svc.FrozenBecause = "hosts were given a build that leaves out commit " + fleet.Short(svc.lostHold(last)) + ": hold it again first, or it will ship"
	case !loss.Froze: // A paused rollout has just run out of time.
	case lostFreeze(last) != "":
		svc.FrozenBecause = lostFreeze(last)
	case interrupted != "" && !nothingLost:
		svc.FrozenBecause = "the restore has ended rollout " + interrupted + ", whose release may go out again"
	case req.Thaw && nothingLost:
		svc.FrozenBecause = "" // Nothing is known to be lost, so it goes on as before.
	case req.Thaw && svc.hotfix() == nil:
		return s.thaw(svc, by, nil)
	}
	return nil
}

// startFloorAfterLoss keeps the train from going through the commits that shipped meanwhile, which look new. Unless a build has been rolled
// back, that says nothing against the releases at the gates.
func (svc *Service) startFloorAfterLoss(last *api.Goal, rolledBack bool) {
	var sound []*api.WaitingRelease
	for i, gate := range svc.Stages {
		for _, w := range gate.Waiting {
			if !rolledBack && svc.FloorSettlesMs != untilThawed && svc.CommitByID(w.Release.Commit) != nil && svc.Obsolete(i, w) == "" {
				sound = append(sound, w)
			}
		}
	}
	hadNoFloor := len(last.RecentSuccesses) > 0 && !last.Stops.GetFloor() // A goal of version 0.3.0 has neither field.
	if kept := svc.CommitByID(svc.Stable().GetCommit()); hadNoFloor && !rolledBack && kept != nil && !kept.Dropped && isOnHosts(last, kept) {
		svc.FloorSeq = max(svc.FloorSeq, kept.Seq) // The later ones are new indeed, and the head is no more likely a fix than any.
	} else {
		svc.startFloor()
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
func (svc *Service) lostHold(last *api.Goal) string {
	for _, id := range slices.Concat(svc.Stable().GetWithout(), stagesIn(last)[0].wave.GetRelease().GetWithout()) {
		if c := svc.CommitByID(id); c == nil || !StaysOut(c) && c.Hold == nil {
			return id
		}
	}
	return ""
}

// keepRecord has hosts go to the releases on record. A rollout that is running there gets the ending that it has had since.
func (s *State) keepRecord(svc *Service, cmd *api.Command, last *api.Goal) error {
	releases, next := svc.stableReleases(), svc.stableReleases()
	if r := svc.Running(); r != nil && last != nil && svc.succeededIn(last, r) {
		releases = append(releases, r.Release)
		next[r.StageIndex] = r.Release
	}
	err := cmp.Or(svc.checkNotWithdrawn(last, releases...), svc.checkNothingMoves(last, next...), svc.checkSomebodyHas(last, next...))
	if err == nil {
		s.renumberSinceLoss(svc, last)
		s.endAsInGoal(svc, cmd, last)
	}
	return err
}

// skipLostSequences has the releases that were lost count as earlier than any to come. Without a goal, it allows for any number of them.
func (svc *Service) skipLostSequences(last *api.Goal) {
	if (last == nil || last.Dismissal) && svc.Loss.FromBackup {
		svc.LastSequence += serialJump
	}
	for _, r := range fleet.Releases(last) {
		svc.LastSequence = max(svc.LastSequence, r.Sequence)
	}
}

func (svc *Service) checkNotWithdrawn(last *api.Goal, releases ...*api.Release) error {
	for _, r := range releases {
		if r != nil && (svc.Barred(r.Build) != nil || barredIn(last, r.Build)) {
			return reject(Conflict, "build %s of %s has been rolled back and barred: keep what runs, or another build", fleet.Short(r.Build), svc.Name())
		}
	}
	return nil
}

// checkNothingMoves refuses releases, one for each of the first stages, that have other data, another user or another port than hosts have now.
func (svc *Service) checkNothingMoves(last *api.Goal, releases ...*api.Release) error {
	if last == nil {
		return nil
	}
	stages := stagesIn(last)
	for i, r := range releases {
		stage := stages[min(i, len(stages)-1)]
		now := stage.stable
		if wave := stage.wave.GetRelease(); wave != nil && wave.Rollout != svc.Running().GetId() && fleet.MovedData(wave.Run, r.GetRun()) != "" {
			now = wave
		}
		if now != nil && r != nil && fleet.Moved(now.Run, r.Run) != "" {
			return reject(Conflict, "the hosts of %s have another %s than is on record, which this would take back: "+
				"keep what they run, or apply the file that you want and choose with --build", svc.Name(), fleet.Moved(now.Run, r.Run))
		}
	}
	return nil
}

// checkSomebodyHas refuses releases whose builds hosts have left, and stores have deleted, since the record was made.
func (svc *Service) checkSomebodyHas(last *api.Goal, releases ...*api.Release) error {
	for _, r := range releases {
		onHosts := func(now *api.Release) bool { return now.Build == r.Build }
		if last != nil && r != nil && !held(svc.Build(r.Build)) && !slices.ContainsFunc(fleet.Releases(last), onHosts) {
			return reject(Conflict, "no store has build %s of %s any more: keep what runs, or another build", fleet.Short(r.Build), svc.Name())
		}
	}
	return nil
}

// keepBuild makes a build the only good one of every stage, with the newest settings.
func (s *State) keepBuild(svc *Service, cmd *api.Command, prefix string, last *api.Goal) error {
	build, err := FindBuild(prefix, svc)
	if err != nil {
		return err
	}
	release, changes := &api.Release{Build: build.Id, SizeBytes: build.SizeBytes}, svc.comingChanges()
	if err := svc.checkNotWithdrawn(last, release); err != nil {
		return err
	}
	if build.Ready == nil {
		return reject(Conflict, "build %s is not in stores of two regions", fleet.Short(build.Id))
	}
	if svc.latestApplied().GetRevision() <= svc.Loss.KnownRevision { // A file that has been applied since is meant.
		if err := svc.checkNothingMoves(last, &api.Release{Run: svc.settingsWith(changes)}); err != nil {
			return err
		}
	}
	s.renumberSinceLoss(svc, last)
	svc.nameCommitOf(release)
	svc.skipLostSequences(cmd.LastGoal)
	svc.withSettings(release, changes).Rollout = s.newRolloutID(build.Id)
	svc.LastSequence = release.Sequence
	for _, change := range changes {
		change.State, change.Sequence = api.SettingsChange_STATE_SHIPPED, release.Sequence
	}
	s.forgetWhatHostsRun(svc, cmd, last)
	for i, stage := range svc.Stages {
		svc.Stages[i] = &api.StageRecord{Hosts: stage.Hosts, Good: []*api.Release{release}}
	}
	return nil
}

// endAsInGoal ends the rollout that is running in the record, if the last goal shows that it has ended.
func (s *State) endAsInGoal(svc *Service, cmd *api.Command, last *api.Goal) {
	switch r := svc.Running(); {
	case r == nil || last == nil:
	case svc.succeededIn(last, r):
		s.end(svc, s.lostSuccess())
		svc.recordSuccess(r)
		svc.markShipped(r)
	case !slices.ContainsFunc(last.Assignments, func(a *api.Assignment) bool { return a.Release.GetRollout() == r.Id }):
		s.endRolledBack(svc, cmd.Decided, api.Cause_CAUSE_OVERTAKEN, whyForgotten)
	}
}

// succeededIn reports whether a goal has a rollout's release among the good ones of its stage.
func (svc *Service) succeededIn(goal *api.Goal, r *api.Rollout) bool {
	stage := int(r.StageIndex)
	good, older := &api.GoodReleases{Stable: goal.Stable, Fallback: goal.Fallback}, goal.OlderGood
	for _, a := range goal.Assignments {
		if stage < svc.lastStage() && a.Group == svc.StageGroup(stage) {
			good, older = a.Good, a.OlderGood
		}
	}
	return listsSuccess(goal, r.Id) || good.GetStable().GetRollout() == r.Id || good.GetFallback().GetRollout() == r.Id ||
		slices.Contains(older, r.Release.Id) && !slices.ContainsFunc(svc.goodIn(stage), func(known *api.Release) bool { return known.Id == r.Release.Id })
}

func (s *State) lostSuccess() *api.Ending {
	return &api.Ending{
		Outcome: api.Outcome_OUTCOME_SUCCEEDED, Decided: s.data.Now, Ended: s.data.Now,
		Reason: "the hosts' goal says so, and the controllers have lost the rest of its record",
	}
}

// forgetWhatHostsRun ends whatever the record has under way, and so makes way for the hosts and stages of the newest file.
func (s *State) forgetWhatHostsRun(svc *Service, cmd *api.Command, last *api.Goal) {
	if s.endAsInGoal(svc, cmd, last); svc.Running() != nil {
		s.interrupt(svc, cmd)
	}
	for _, round := range slices.Clone(svc.CanaryRounds) {
		s.cancelRound(svc, round, whyForgotten)
	}
	svc.Turns, svc.Recalls = nil, nil
	if placement := svc.Loss.Placement; placement != nil {
		svc.setStages(placement.Stages)
		svc.Spec = withPlacement(svc.Spec, placement)
		svc.forgetMembers()
		s.regroup(svc, nil)
	}
}

// barWithdrawn bars the builds that the last goal lists as withdrawn. It returns the newest that was not barred already, or is empty.
func (s *State) barWithdrawn(svc *Service, last *api.Goal) (latest string) {
	const why = "withdrawn before the controllers lost its record"
	for _, build := range last.GetWithdrawn() {
		if slices.Contains(svc.Withdrawn, build) {
			continue
		}
		if !barredIn(last, build) {
			svc.Withdrawn = newest(append(svc.Withdrawn, build), keptWithdrawals)
			continue
		}
		latest = build
		s.bar(svc, &api.Release{Build: build}, &api.Bar{Cause: api.Cause_CAUSE_OPERATOR, Reason: why})
	}
	return latest
}

// LostLabels returns the change that gives a host the labels in its certificate, if those were given after the ones on record.
// That is so only if the order has been lost. Otherwise it returns nil.
func (s *State) LostLabels(certified *api.Node) *api.ChangeNodeRequest {
	n := s.Node(certified.Name)
	if n == nil || !bytes.Equal(n.PublicKey, certified.PublicKey) || certified.LabelsVersion <= n.LabelsVersion && !s.neverHadLabels(n, certified) {
		return nil
	}
	change := &api.ChangeNodeRequest{
		Name: n.Name, Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: certified.Labels, Reason: "its certificate has them, from an order that has been lost",
	}
	for _, key := range slices.Sorted(maps.Keys(n.Labels)) {
		if _, kept := certified.Labels[key]; !kept {
			change.RemoveLabels = append(change.RemoveLabels, key)
		}
	}
	return change
}

// neverHadLabels is for labels that version 0.2.0 gave, which have no version. They are the newer ones if the audit record is whole,
// and does not show that the host has had them before.
func (s *State) neverHadLabels(n, certified *api.Node) bool {
	mayBeCut := len(s.data.Audit) >= keptAuditRecords*9/10
	if s.hasEveryDurableEntry() || mayBeCut || certified.Role != api.Role_ROLE_HOST || n.LabelsVersion != 0 || maps.Equal(n.Labels, certified.Labels) {
		return false
	}
	// A sentence may have been cut short.
	former := fleet.Clip("changed the labels of "+n.Name+" from {"+describeLabels(certified.Labels)+"}", maxSentenceBytes/2)
	return !slices.ContainsFunc(s.data.Audit, func(r *api.AuditRecord) bool { return strings.HasPrefix(r.What, former) })
}
