package track

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// The settings are the run section of the service file. Each application of a different one is a change, and so is each new
// version of a secret, which goes out by itself: see rotations.go. A new release has the stable release's settings with the waiting file
// on top. A change that has been rejected stays out until somebody asks for another try.

// maxContained limits the replaced files that one change stands for.
const maxContained = 50

// sameSubject reports whether two changes are both of the run section, or both of one secret. The later replaces the earlier.
func sameSubject(a, b *api.SettingsChange) bool { return a.Secret.GetName() == b.Secret.GetName() }

// enqueue adds the change that an order makes.
func (tr Editor) enqueue(by string, change *api.SettingsChange) {
	change.Revision, change.Author, change.Made = tr.SettingsRevision, by, tr.registry.Now()
	if old := tr.latestApplied(); change.Run != nil && old != nil && old.State == api.SettingsChange_STATE_WAITING && !tr.carrying(old) && !goesBefore(old, change) {
		if kept, of := keptChanges(tr.Stable().GetRun(), old.Run, change.Run); kept == of {
			change.Contains = lists.Newest(append(slices.Clone(old.Contains), old.Revision), maxContained)
		}
	}
	tr.addChange(change)
}

// addChange forgets an earlier change with the same subject, unless hosts have it, are getting it, or are to get it first.
func (tr Editor) addChange(change *api.SettingsChange) {
	tr.Changes = append(slices.DeleteFunc(tr.Changes, func(old *api.SettingsChange) bool {
		return sameSubject(old, change) && old.State != api.SettingsChange_STATE_SHIPPED && !tr.carrying(old) && !goesBefore(old, change) && !tr.overtakes(old, change)
	}), change)
}

func isHeld(change *api.SettingsChange) bool {
	return change.Held && change.State == api.SettingsChange_STATE_WAITING
}

// goesBefore reports whether a change is to roll out by itself, while a later one waits for a build.
func goesBefore(earlier, later *api.SettingsChange) bool {
	return earlier.State == api.SettingsChange_STATE_WAITING && !earlier.Held && isHeld(later)
}

func (tr *Track) carrying(change *api.SettingsChange) bool {
	return tr.Running() != nil && change.Rollout == tr.Running().Id
}

// applySettings takes the run section of a file that is being applied, before that replaces the service's own.
func (tr Editor) applySettings(cmd *api.Command, run *api.Run) {
	latest, change := tr.latestApplied(), &api.SettingsChange{Run: run, Held: !cmd.RollOut, Retried: cmd.Retry}
	if tr.staysOut(change) {
		return
	}
	if cmd.KeepHold && tr.heldFile() != nil && sameFile(latest.Run, run) {
		return
	}
	// After a loss, hosts may have other settings than the file on record.
	mayDiffer := tr.Loss != nil || !proto.Equal(tr.Spec.Run, run) || !sameFile(cmp.Or(latest.GetRun(), tr.Stable().GetRun(), run), run)
	if tr.SettingsRevision == 0 || mayDiffer || latest.GetState() == api.SettingsChange_STATE_REJECTED {
		tr.SettingsRevision++
		tr.enqueue(cmd.By, change)
	} else if latest != nil {
		if cmd.RollOut && isHeld(latest) { // It now replaces the file that was to go before it.
			tr.forgetReplacedBy(latest)
		}
		latest.Held = !cmd.RollOut
	}
}

// heldFile returns the newest file if that waits for a build, or nil.
func (tr *Track) heldFile() *api.SettingsChange {
	if latest := tr.latestApplied(); latest != nil && isHeld(latest) && tr.Stable() != nil && tr.Loss == nil {
		return latest
	}
	return nil
}

// checkKeepsHold refuses a file that is to roll out now, if it would take settings along that wait for a build.
func (tr *Track) checkKeepsHold(cmd *api.Command, run *api.Run) error {
	held := tr.heldFile()
	if !cmd.KeepHold || !cmd.RollOut || held == nil || sameFile(held.Run, run) {
		return nil
	}
	before := fleet.WithoutVersions(tr.settingsWith(withoutSecrets(tr.unheldChanges())))
	replaced := fleet.ChangedSettings(fleet.WithoutVersions(held.Run), fleet.WithoutVersions(run))
	along := slices.DeleteFunc(fleet.ChangedSettings(before, fleet.WithoutVersions(held.Run)), func(key string) bool { return slices.Contains(replaced, key) })
	if len(along) == 0 {
		return nil
	}
	return rejection.Conflictf("%s has held settings of %s for the next build (%s), and this file has them too: add --hold to keep all of it for that build, "+
		"or --end-hold to send all of it out now. To change only a variable now, use `fleetwave set`", held.Author, tr.Name(), fleet.FirstNames(along))
}

// IsRejected reports whether a run section is the one that was applied last, and has been rejected. A job that applies its file again and
// again must not send that out each time.
func (tr *Track) IsRejected(run *api.Run) bool {
	return tr.staysOut(&api.SettingsChange{Run: run})
}

// staysOut reports whether a file repeats the rejected one without asking for another try. To hold it is to ask for one, with the next build.
func (tr *Track) staysOut(file *api.SettingsChange) bool {
	latest := tr.latestApplied()
	return latest.GetState() == api.SettingsChange_STATE_REJECTED && sameFile(latest.Run, file.Run) && !file.Retried && (!file.Held || latest.Held)
}

// RejectedFile returns the run section that was applied last if that has been rejected, or else nil.
func (tr *Track) RejectedFile() *api.RejectedFile {
	latest := tr.latestApplied()
	if latest.GetState() != api.SettingsChange_STATE_REJECTED {
		return nil
	}
	return &api.RejectedFile{Run: fleet.WithoutVersions(latest.Run), Revision: latest.Revision, Rollout: latest.Rollout, Held: latest.Held}
}

// latestApplied returns the newest change of the run section, or nil if that shipped long ago.
func (tr *Track) latestApplied() (latest *api.SettingsChange) {
	for _, change := range tr.Changes {
		if change.Run != nil {
			latest = change
		}
	}
	return latest
}

// SettingsRejectedWith returns the rollout with which the run section that was applied last has been rejected, or is empty.
func (tr *Track) SettingsRejectedWith() string {
	if latest := tr.latestApplied(); latest.GetState() == api.SettingsChange_STATE_REJECTED {
		return latest.Rollout
	}
	return ""
}

// newestWaiting returns those of some changes that wait, and that no later one has replaced, oldest first.
func newestWaiting(changes []*api.SettingsChange) (waiting []*api.SettingsChange) {
	for _, change := range changes {
		if change.State != api.SettingsChange_STATE_REJECTED {
			waiting = slices.DeleteFunc(waiting, func(old *api.SettingsChange) bool { return sameSubject(old, change) })
		}
		if change.State == api.SettingsChange_STATE_WAITING {
			waiting = append(waiting, change)
		}
	}
	return waiting
}

// mayGoTogether returns some changes without the secrets that they would take to hosts which have been shut out. Those wait for the newest file.
func (tr *Track) mayGoTogether(changes ...*api.SettingsChange) []*api.SettingsChange {
	run := tr.provenSettings()
	for _, change := range changes {
		run = cmp.Or(change.Run, run)
	}
	return slices.DeleteFunc(slices.Clone(changes), func(change *api.SettingsChange) bool {
		return change.Secret != nil && VersionIn(run, change.Secret.Name).GetId() != change.Secret.Id && tr.shutsOut(run, nil, change.Secret.Name)
	})
}

// comingChanges returns the changes that hosts are to get, in one rollout or several, oldest first.
func (tr *Track) comingChanges() []*api.SettingsChange {
	return tr.mayGoTogether(newestWaiting(tr.Changes)...)
}

// ComingSettings returns the settings that hosts will have once they have got those.
func (tr *Track) ComingSettings() *api.Run { return tr.settingsWith(tr.comingChanges()) }

// waitingChanges returns the changes that go out with the next build, oldest first. A secret is among them only if there is no stable release
// to rotate it on, or if an earlier version of Fleetwave has promised to hold it for a build.
func (tr *Track) waitingChanges() []*api.SettingsChange {
	return slices.DeleteFunc(tr.comingChanges(), func(change *api.SettingsChange) bool {
		return change.Secret != nil && !change.Held && tr.Stable() != nil
	})
}

// unheldChanges returns the changes that need no build, oldest first.
func (tr *Track) unheldChanges() []*api.SettingsChange {
	unheld := tr.mayGoTogether(newestWaiting(slices.DeleteFunc(slices.Clone(tr.Changes), isHeld))...)
	return slices.DeleteFunc(unheld, func(change *api.SettingsChange) bool { // Behind the first stage, a file may wait at a gate for any time.
		return change.Secret != nil && tr.LastStage() > 0 && tr.awaitsNarrowerFile(change.Secret.Name)
	})
}

// changesFor returns the changes that go out with a build that an operator ships. Held ones wait for another build than the stable one.
// A hotfix brings none.
func (tr *Track) changesFor(build string, cmd *api.Command) []*api.SettingsChange {
	if cmd.GetStartHotfix() != "" {
		return nil
	} else if build != tr.Stable().GetBuild() || !cmd.GetStartRollout().LeaveHeld {
		return tr.waitingChanges()
	}
	return withoutSecrets(tr.unheldChanges())
}

// DueChanges returns the file that is to roll out by itself now, on the stable build, or nil.
func (tr *Track) DueChanges() []*api.SettingsChange {
	if due := tr.ChangesDespiteFreeze(); due != nil {
		return due
	}
	if due := withoutSecrets(tr.unheldChanges()); tr.alters(due...) {
		return due
	}
	return nil
}

// alters reports whether some changes, without any others, would make a difference to the stable release.
func (tr *Track) alters(changes ...*api.SettingsChange) bool {
	return len(changes) > 0 && tr.Stable() != nil && !proto.Equal(tr.Stable().Run, tr.settingsWith(tr.mayGoTogether(changes...)))
}

// provenSettings returns the settings of the stable release. If every release has been withdrawn, and a rejected change must stay
// out, they are those of the last one that was. Otherwise there are none.
func (tr *Track) provenSettings() (run *api.Run) {
	rejected := func(change *api.SettingsChange) bool { return change.State == api.SettingsChange_STATE_REJECTED }
	if tr.Stable() != nil || !slices.ContainsFunc(tr.Changes, rejected) {
		return tr.Stable().GetRun()
	}
	withdrawnAt := int64(-1)
	for _, r := range tr.Rollouts {
		if r.Withdrawal != nil && r.Withdrawal.Committed.FleetMs > withdrawnAt {
			run, withdrawnAt = r.Release.Run, r.Withdrawal.Committed.FleetMs
		}
	}
	return run
}

// settingsWith returns the proven settings with some changes on top. A first release has the newest of everything.
func (tr *Track) settingsWith(changes []*api.SettingsChange) *api.Run {
	run := tr.provenSettings()
	if run == nil {
		return tr.Spec.Run
	}
	for _, change := range changes {
		// A secret keeps its version through a change of the run section. One that is new there gets its newest that
		// has not been rejected.
		versions := fleet.SecretRefs(tr.Spec.Run)
		for i, newest := range versions {
			versions[i] = cmp.Or(tr.usableVersion(newest), newest)
		}
		versions = slices.DeleteFunc(versions, func(newest *api.SecretRef) bool { return tr.shutsOut(change.Run, nil, newest.Name) })
		versions = append(versions, fleet.SecretRefs(run)...)
		if change.Run != nil {
			run = change.Run
		} else {
			versions = append(versions, change.Secret)
		}
		run = proto.CloneOf(run)
		for _, ref := range fleet.SecretRefs(run) {
			for _, version := range versions {
				if version.Name == ref.Name {
					ref.Version, ref.Id = version.Version, version.Id
				}
			}
		}
	}
	return run
}

// usableVersion takes the newest version of a secret, and returns it unless it has been rejected. Otherwise it returns the version in the
// newest good release that has another, or nil.
func (tr *Track) usableVersion(newest *api.SecretRef) *api.SecretRef {
	if !slices.ContainsFunc(tr.Changes, func(c *api.SettingsChange) bool {
		return c.State == api.SettingsChange_STATE_REJECTED && c.Secret.GetId() == newest.Id
	}) {
		return newest
	}
	for _, r := range tr.Good() {
		for _, ref := range fleet.SecretRefs(r.Run) {
			if ref.Name == newest.Name && ref.Id != newest.Id {
				return ref
			}
		}
	}
	return nil
}

// checkSecretsUsable rejects a run section that uses a secret of which only a rejected version is left.
func (tr *Track) checkSecretsUsable(run *api.Run) error {
	for _, ref := range fleet.SecretRefs(run) {
		if tr.usableVersion(ref) == nil {
			return rejection.Conflictf("version %d of secret %s was rejected, and no good release has another: run `fleetwave secret set %s %[2]s` first",
				ref.Version, ref.Name, tr.Name())
		}
	}
	return nil
}

// PendingSettings describes the newest settings, if they neither run nor are rolling out. Otherwise it returns nil.
func (tr *Track) PendingSettings() *api.PendingSettings {
	newest := tr.newestRelease()
	if newest == nil || proto.Equal(newest.Run, tr.Spec.Run) {
		return nil
	}
	coming := tr.ComingSettings()
	pending := &api.PendingSettings{
		Revision: tr.SettingsRevision, Changes: fleet.ChangedSettings(newest.Run, coming), Rejected: fleet.ChangedSettings(coming, tr.Spec.Run),
	}
	for _, change := range tr.unheldChanges() {
		if change.Secret != nil && !tr.carrying(change) && tr.alters(change) && !tr.awaitsThaw(0, change) {
			pending.DueSecrets = append(pending.DueSecrets, change.Secret.Name)
		}
		pending.RollOut = pending.RollOut || !tr.carrying(change) && tr.alters(change)
		if change.Rollout != "" && !tr.carrying(change) && tr.alters(change) {
			pending.RetriedRevisions = append(append(pending.RetriedRevisions, change.Contains...), change.Revision)
		}
		pending.DueRevision = max(pending.DueRevision, change.Revision)
	}
	for _, change := range newestWaiting(tr.Changes) {
		if change.Secret != nil && !slices.Contains(tr.unheldChanges(), change) && (!change.Held || !slices.Contains(tr.comingChanges(), change)) {
			pending.WithheldSecrets = append(pending.WithheldSecrets, change.Secret.Name)
		}
	}
	pending.Frozen = tr.FrozenBecause != "" && !tr.passesFreeze(cmp.Or(tr.latestApplied(), &api.SettingsChange{}))
	for _, change := range tr.Changes {
		newest := change.Secret != nil && slices.ContainsFunc(fleet.SecretRefs(tr.Spec.Run), RefersTo(change.Secret.Id))
		if newest && change.State == api.SettingsChange_STATE_REJECTED {
			pending.RejectedSecrets = append(pending.RejectedSecrets, change.Secret.Name)
		}
	}
	for _, change := range tr.Changes {
		if change.State == api.SettingsChange_STATE_REJECTED && len(fleet.ChangedSettings(newest.Run, coming)) == 0 {
			pending.Changes, pending.WithdrawnWith = pending.Rejected, change.Rollout
		}
	}
	return pending
}

// rollOutSettings starts a rollout of the stable build with the file that is due.
func (tr Editor) rollOutSettings(revision uint32) (*api.Rollout, error) {
	due := tr.DueChanges()
	if len(due) == 0 || revision != tr.SettingsRevision || tr.Running() != nil {
		return nil, rejection.Conflictf("revision %d of the settings of %s cannot roll out now", revision, tr.Name())
	}
	release := proto.CloneOf(tr.Stable())
	r, err := tr.newRollout(due[len(due)-1].Author, Step{To: tr.withSettings(release, due), DespiteFreeze: tr.passesFreeze(due[0])})
	if err != nil {
		return nil, rejection.Conflictf("revision %d of the settings cannot roll out now: %v", revision, err)
	}
	if r.SettingsOnly = true; tr.FrozenBecause != "" && tr.stageThatFreezeKeepsBehind() == nil {
		tr.editBranch().LetPassFreeze(r.Release)
	}
	tr.accept(r, due)
	return r, nil
}

// withSettings completes a release that is to enter the first stage with some changes.
func (tr *Track) withSettings(release *api.Release, changes []*api.SettingsChange) *api.Release {
	release.Run, release.SettingsRevision = tr.settingsWith(changes), tr.Stable().GetSettingsRevision()
	for _, change := range changes {
		release.SettingsRevision = max(release.SettingsRevision, change.Revision)
	}
	release.Id, release.Sequence = fleet.ReleaseID(release.Build, release.Run), tr.LastSequence+1
	return release
}

// revisionsIn returns the revisions that a new release brings with some changes. A file also brings the waiting secrets that are new in it.
func (tr *Track) revisionsIn(release *api.Release, changes []*api.SettingsChange) (revisions []uint32) {
	for _, change := range tr.Changes {
		brought := change.Run != nil && slices.Contains(changes, change)
		if change.Secret != nil && change.State == api.SettingsChange_STATE_WAITING {
			brought = VersionIn(release.Run, change.Secret.Name).GetId() == change.Secret.Id
		}
		if brought {
			revisions = append(append(revisions, change.Contains...), change.Revision)
		}
	}
	return revisions
}

// changesIn returns the files that the releases in a range of sequences brought.
func (tr *Track) changesIn(after uint64, last *api.Release) []*api.SettingsChange {
	return slices.DeleteFunc(slices.Clone(tr.Changes), func(change *api.SettingsChange) bool {
		brought := change.State == api.SettingsChange_STATE_SHIPPED || change.State == api.SettingsChange_STATE_WAITING && change.Sequence == last.Sequence
		return !brought || change.Secret != nil || change.Sequence <= after || change.Sequence > last.Sequence
	})
}

// rejectChanges keeps some changes out, because of a rollout that has been undone. Unless an operator undid it, changes that
// failed together first get a try each by itself, so that none takes another with it.
func (tr Editor) rejectChanges(changes []*api.SettingsChange, r *api.Rollout, byOperator bool) {
	for _, change := range changes {
		if len(changes) > 1 && !byOperator && !change.Alone {
			change.State, change.Alone = api.SettingsChange_STATE_WAITING, true
			continue
		}
		tr.forgetReplacedBy(change)
		change.State, change.Rollout = api.SettingsChange_STATE_REJECTED, r.Id
		if change.Run != nil {
			tr.rejectFilesWith(r.Previous.GetRun(), r, byOperator)
		}
	}
}

// forgetReplacedBy drops the change that was to go before a held one, and never did. It must not take that one's place.
func (tr Editor) forgetReplacedBy(held *api.SettingsChange) {
	tr.Changes = slices.DeleteFunc(tr.Changes, func(c *api.SettingsChange) bool {
		succeeded := tr.Rollout(c.Rollout).GetEnding().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
		return sameSubject(c, held) && c.Revision < held.Revision && goesBefore(c, held) && !succeeded && !tr.carrying(c)
	})
}

// rejectFilesWith rejects the other files that could yet go out, if they have all of what a rollout changed in some settings, or any of
// what an operator objects to.
func (tr *Track) rejectFilesWith(before *api.Run, r *api.Rollout, byOperator bool) {
	for _, file := range tr.Changes {
		if file.Run == nil || file.State != api.SettingsChange_STATE_WAITING && file != tr.latestApplied() {
			continue
		}
		if kept, of := keptChanges(before, r.Release.Run, file.Run); kept > 0 && (kept == of || byOperator) {
			file.State, file.Rollout = api.SettingsChange_STATE_REJECTED, r.Id
		}
	}
}

// keptChanges counts the differences between two versions of the settings, and those of them that a later version still has. A
// secret's version is no part of the file.
func keptChanges(before, changed, later *api.Run) (kept, of int) {
	before, changed, later = fleet.WithoutVersions(before), fleet.WithoutVersions(changed), fleet.WithoutVersions(later)
	differences, changedSince := fleet.ChangedSettings(before, changed), fleet.ChangedSettings(changed, later)
	for _, key := range differences {
		if !slices.Contains(changedSince, key) {
			kept++
		}
	}
	return kept, len(differences)
}

// SettingsChangedAt returns the fleet time of the latest change.
func (tr *Track) SettingsChangedAt() int64 {
	return lists.At(tr.Changes, len(tr.Changes)-1).GetMade().GetFleetMs()
}

func sameFile(a, b *api.Run) bool {
	return proto.Equal(fleet.WithoutVersions(a), fleet.WithoutVersions(b))
}

// hasChange reports whether a release, which may be nil, has what a change asks for.
func hasChange(r *api.Release, c *api.SettingsChange) bool {
	if c.Secret != nil {
		return VersionIn(r.GetRun(), c.Secret.Name).GetId() == c.Secret.Id
	}
	return sameFile(r.GetRun(), c.Run)
}

// newestRelease returns the release that the first stage is getting, or else has, or nil.
func (tr *Track) newestRelease() *api.Release {
	if r := tr.runningRelease(); r != nil && r.StageIndex == 0 {
		return r.Release
	}
	return tr.Stable()
}
