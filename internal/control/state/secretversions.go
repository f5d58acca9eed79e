package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Secrets belong to a release, but do not go back with its code, since the old password may have been revoked. A stage that goes back
// gets the older build and settings with the secrets that it has now. That release takes the place of the older one, with its sequence
// and its rollout. A secret goes back only if an operator names it, or if its own rollout fails.

// codeOf names a release's build and settings, whatever the versions of its secrets.
func codeOf(r *api.Release) string {
	if len(fleet.SecretRefs(r.GetRun())) == 0 {
		return r.GetId()
	}
	return fleet.ReleaseID(r.Build, unpinned(r.Run))
}

func changesOnlySecrets(r *api.Rollout) bool {
	return r.Release.Id != r.Previous.GetId() && codeOf(r.Release) == codeOf(r.Previous)
}

func withoutSecrets(changes []*api.SettingsChange) []*api.SettingsChange {
	return slices.DeleteFunc(changes, func(change *api.SettingsChange) bool { return change.Secret != nil })
}

// versionIn returns the version of a secret that some settings use, or nil.
func versionIn(run *api.Run, name string) *api.SecretRef {
	refs := fleet.SecretRefs(run)
	return at(refs, slices.IndexFunc(refs, func(ref *api.SecretRef) bool { return ref.Name == name }))
}

// withVersions returns a release with other versions of its secrets. It keeps those for which the function returns nil.
func withVersions(r *api.Release, version func(*api.SecretRef) *api.Secret) *api.Release {
	changed := proto.CloneOf(r)
	for _, ref := range fleet.SecretRefs(changed.Run) {
		if secret := version(ref); secret != nil && secret.ForgeUrl == "" && (ref.AsFile || !secret.Binary) {
			ref.Version, ref.Id = secret.Version, secret.Id
		}
	}
	if changed.Id = fleet.ReleaseID(changed.Build, changed.Run); changed.Id == r.Id {
		return r
	}
	return changed
}

// broughtCode goes back from a rollout, past all that changed only secrets. It takes and returns nil for a rollout that is not known.
func (svc *Service) broughtCode(r *api.Rollout) *api.Rollout {
	for later := r; later != nil && codeOf(later.Previous) == codeOf(later.Release); {
		earlier := svc.Rollout(later.Previous.Rollout)
		if earlier != nil && changesOnlySecrets(later) {
			r = earlier
		}
		later = earlier
	}
	return r
}

// checkBringsCode refuses the rollback of a rollout that changes only secrets, or repeats one that did. The operator may mean the secret,
// or the build or settings before it.
func (svc *Service) checkBringsCode(r *api.Rollout) error {
	code := svc.broughtCode(r)
	if code == r && !changesOnlySecrets(r) {
		return nil
	}
	before, secret := r.Previous, "NAME"
	if !changesOnlySecrets(r) {
		before = code.Release
	}
	for _, ref := range fleet.SecretRefs(r.Release.Run) {
		if versionIn(before.GetRun(), ref.Name).GetId() != ref.Id {
			secret = ref.Name
		}
	}
	return reject(Conflict, "rollout %s changes only secrets, which go back only by name: run `fleetwave rollback %s --secret %s`. "+
		"To undo the build or settings before it, run `fleetwave rollback %[2]s --rollout %[4]s`", r.Id, svc.Name(), secret, code.Id)
}

// withNewestSecrets returns the release that a stage goes back to, with the secrets of the one that it leaves, as far as its hosts may have them.
func (s *State) withNewestSecrets(svc *Service, back, left *api.Release, atFault []*api.SettingsChange) *api.Release {
	return withVersions(back, func(ref *api.SecretRef) *api.Secret {
		if svc.shutsOut(back.Run, left.GetRun(), ref.Name) {
			return nil
		}
		return s.versionToKeep(svc, ref, left, atFault)
	})
}

// withoutItsSecrets takes a fault's versions out of an older release, which has them if it has kept them through an earlier rollback.
func (f fault) withoutItsSecrets(r *api.Release) *api.Release {
	return withVersions(r, func(ref *api.SecretRef) *api.Secret {
		atFault := slices.ContainsFunc(f.changes, func(change *api.SettingsChange) bool { return change.Secret.GetId() == ref.Id })
		if before := versionIn(f.from, ref.Name); atFault && before != nil {
			return &api.Secret{Version: before.Version, Id: before.Id}
		}
		return nil
	})
}

// versionToKeep returns the version of a secret in the release that a stage leaves, or else its newest. It is nil if that is at fault
// or has been rejected.
func (s *State) versionToKeep(svc *Service, ref *api.SecretRef, left *api.Release, atFault []*api.SettingsChange) *api.Secret {
	secret := fleet.NewestSecret(s.data.Secrets, svc.Name(), ref.Name)
	if now := versionIn(left.GetRun(), ref.Name); now != nil {
		secret = &api.Secret{Version: now.Version, Id: now.Id, Binary: s.secret(now.Id).GetBinary()}
	}
	ofIt := func(change *api.SettingsChange) bool { return change.Secret.GetId() == secret.GetId() }
	if secret == nil || slices.ContainsFunc(atFault, ofIt) || svc.changeOf(secret.Id).GetState() == api.SettingsChange_STATE_REJECTED {
		return nil
	}
	return secret
}

// shutsOut reports whether the newest file that uses a secret keeps it from hosts to which some settings would give it. Such hosts get no new
// version of it. That is no matter for those which have the version already, under the settings given, which may be nil.
func (svc *Service) shutsOut(run, given *api.Run, secret string) bool {
	if !fleet.GivesSecretToMore(run, given, secret) {
		return false
	}
	newest := svc.Spec.Run
	for i := len(svc.Rollouts) - 1; versionIn(newest, secret) == nil; i-- {
		if i < 0 {
			return false
		}
		if r := svc.Rollouts[i]; r.StageIndex == 0 {
			newest = r.Release.Run
		}
	}
	return fleet.GivesSecretToMore(run, newest, secret)
}

// keepSecretsOf follows an operator's end of a running rollout. If its last wave has got healthy, hosts keep its secrets.
func (s *State) keepSecretsOf(svc *Service, r *api.Rollout, cmd *api.Command) {
	stage := svc.Stages[r.StageIndex]
	if !lastWaveHealthy(r, cmd) || len(stage.Good) == 0 {
		return
	}
	raised := func(older *api.Release) *api.Release {
		if !fleet.HasOlderSecret(older.Run, r.Release.Run) {
			return older
		}
		return s.withNewestSecrets(svc, older, r.Release, nil)
	}
	stage.Good[0] = raised(stage.Good[0])
	for _, ref := range fleet.SecretRefs(stage.Good[0].Run) {
		if change := svc.changeOf(ref.Id); change != nil && slices.Contains(r.Revisions, change.Revision) {
			r.KeptRevisions = append(r.KeptRevisions, change.Revision)
		}
	}
	for _, w := range stage.Waiting {
		w.Release = raised(w.Release)
	}
	svc.markKeptSecretsShipped()
}

// lastWaveHealthy reports whether hosts have got healthy in a rollout's last wave. One silent host keeps that out of the log, so the
// leader also says it in the command.
func lastWaveHealthy(r *api.Rollout, cmd *api.Command) bool {
	return OpenWave(r) != nil && InLastWave(r) && (OpenWave(r).Reached != nil || cmd.GetMostlyHealthy())
}

// checkAbortKeepsSecrets refuses an abort that could only give hosts a replaced secret again, or the new one to hosts that are shut out.
// A later stage's rollout cannot be overtaken, so there an abort is the only way out.
func (svc *Service) checkAbortKeepsSecrets(r *api.Rollout, cmd *api.Command) error {
	back := svc.Stable()
	if r.StageIndex > 0 || back == nil || !lastWaveHealthy(r, cmd) {
		return nil
	}
	for _, ref := range fleet.SecretRefs(back.Run) {
		if now := versionIn(r.Release.Run, ref.Name); now != nil && now.Id != ref.Id && svc.shutsOut(back.Run, r.Release.Run, ref.Name) {
			return reject(Conflict, "the settings of rollout %s would give version %d of secret %s to hosts that a later file leaves out: "+
				"for that build with the newest file, run `fleetwave ship --build %s -s %s --despite-freeze`",
				back.Rollout, now.Version, ref.Name, fleet.Short(back.Build), svc.Name())
		}
	}
	return nil
}

// stopHoldingWorkingSecrets follows any rollback of a running rollout. The held secrets with which some host has been healthy get one try by
// themselves, in waves. The others may be why no host got healthy, and wait as they did before.
func (svc *Service) stopHoldingWorkingSecrets(r *api.Rollout, cmd *api.Command) {
	triedAgain := r.ChosenBecause != "" && cmd.GetFail() != nil && cmd.GetFail().Cause != api.Cause_CAUSE_VERDICT
	for _, ref := range fleet.SecretRefs(r.Release.Run) {
		worked := at(r.Waves, 0).GetReached() != nil || slices.Contains(cmd.WorkingSecrets, ref.Id)
		switch change := svc.changeOf(ref.Id); {
		case change == nil || change.State != api.SettingsChange_STATE_WAITING || hasChange(svc.Stable(), change):
		case change.WasHeld:
			change.Held = change.Held || r.SettingsOnly && cmd.GetFail() != nil
		case change.Held && worked && !triedAgain && !svc.carrying(change):
			change.Held, change.WasHeld = false, true
		}
	}
}

// stopHoldingSecretsOf lets the waiting secrets that some hosts have had with a release go on to the others without a build.
func (svc *Service) stopHoldingSecretsOf(r *api.Release) {
	for _, ref := range fleet.SecretRefs(r.GetRun()) {
		if change := svc.changeOf(ref.Id); change != nil && change.State == api.SettingsChange_STATE_WAITING {
			change.Held = false
		}
	}
}

func (s *State) secret(id string) *api.Secret {
	return at(s.data.Secrets, slices.IndexFunc(s.data.Secrets, func(secret *api.Secret) bool { return secret.Id == id }))
}

// changeOf returns the change that brought a version of a secret, or nil if that was long ago.
func (svc *Service) changeOf(secretID string) *api.SettingsChange {
	return at(svc.Changes, slices.IndexFunc(svc.Changes, func(change *api.SettingsChange) bool { return change.Secret.GetId() == secretID }))
}

// markKeptSecretsShipped follows a withdrawal. A secret that some stage lacks goes on waiting, for a release that takes it there.
func (svc *Service) markKeptSecretsShipped() {
	for _, change := range svc.Changes {
		kept := change.Secret != nil && versionIn(svc.Stable().GetRun(), change.Secret.Name).GetId() == change.Secret.Id
		if kept && change.State == api.SettingsChange_STATE_WAITING && !svc.lastStageLacks(change) {
			change.State, change.Sequence = api.SettingsChange_STATE_SHIPPED, svc.Stable().Sequence
		}
	}
	svc.stopHoldingSecretsOf(svc.Stable())
}

// lastStageLacks reports whether a change is a version of a secret that the first stage has, and the last has another.
func (svc *Service) lastStageLacks(change *api.SettingsChange) bool {
	name := change.Secret.GetName()
	first, last := versionIn(svc.Stable().GetRun(), name), versionIn(svc.StableIn(svc.lastStage()).GetRun(), name)
	return first != nil && last != nil && first.Id == change.Secret.Id && last.Id != first.Id
}

// rollBackSecret takes the newest version of a secret that hosts have out of every release, and changes nothing else. It returns the rollout
// that brought that version, or else the stable release's.
func (s *State) rollBackSecret(svc *Service, cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	bad, previous, err := s.versionsToSwap(svc, req.Secret)
	if err != nil {
		return nil, err
	}
	hasIt := func(r *api.Release) bool { return versionIn(r.GetRun(), bad.Name).GetId() == bad.Id }
	broughtOnlyIt := func(r *api.Rollout) bool { return hasIt(r.Release) && !hasIt(r.Previous) && changesOnlySecrets(r) }
	change := svc.changeOf(bad.Id)
	if change == nil {
		change = &api.SettingsChange{Secret: bad, Revision: svc.SettingsRevision, Author: cmd.By, Made: s.data.Now, Rollout: svc.Stable().Rollout}
		svc.Changes = slices.Insert(svc.Changes, 0, change)
	}
	w := orderedWithdrawal(cmd, cmp.Or(svc.Rollout(change.Rollout), svc.Latest()))
	change.State = api.SettingsChange_STATE_REJECTED

	switch r := svc.Running(); {
	case r != nil && broughtOnlyIt(r):
		s.endRolledBack(svc, w.decided, w.cause, w.reason)
	case r != nil && hasIt(r.Release):
		s.endRolledBack(svc, w.decided, api.Cause_CAUSE_OVERTAKEN, "its secret "+bad.Name+" was "+w.reason)
		svc.keepPauseOf(r)
	}
	for _, round := range slices.Clone(svc.CanaryRounds) {
		s.cancelRound(svc, round, "secret "+bad.Name+" was "+w.reason)
	}
	left := svc.stableReleases()
	svc.swapVersion(hasIt, previous)
	s.recallReplaced(svc, left, w.decided)
	s.refillGates(svc)
	s.markSuccessesWithdrawn(svc, w, func(r *api.Release) bool {
		stillGood := slices.ContainsFunc(svc.Good(), func(good *api.Release) bool { return good.Sequence == r.Sequence })
		return hasIt(r) && !stillGood && broughtOnlyIt(svc.Rollout(r.Rollout))
	})
	s.record(cmd.By, "rolled secret %s of %s back from version %d to %d%s", bad.Name, svc.Name(), bad.Version, previous.Version, suffix(": ", req.Reason))
	return w.bad, nil
}

// versionsToSwap returns the newest version of a secret that hosts have, and the one that they had before.
func (s *State) versionsToSwap(svc *Service, name string) (bad *api.SecretRef, previous *api.Secret, err error) {
	bad = versionIn(svc.Stable().GetRun(), name)
	if r := svc.Running(); r != nil && r.StageIndex == 0 {
		bad = cmp.Or(versionIn(r.Release.Run, name), bad)
	}
	if bad == nil || svc.Stable() == nil {
		return nil, nil, reject(NotFound, "%s runs with no secret called %s: see `fleetwave secret list`", svc.Name(), name)
	}
	const remedy = ": give it the value that you want with `fleetwave secret set %[1]s %[2]s`"
	for _, change := range svc.Changes {
		switch {
		case change.Secret.GetName() != name || change.Secret.Version <= bad.Version:
		case change.State == api.SettingsChange_STATE_REJECTED:
			return nil, nil, reject(Conflict, "secret %[2]s of %[1]s has been rolled back already"+remedy, svc.Name(), name)
		case change.State == api.SettingsChange_STATE_WAITING:
			return nil, nil, reject(Conflict, "hosts have version %[3]d of secret %[2]s, and version %[4]d is waiting to go out, so this could mean either"+remedy,
				svc.Name(), name, bad.Version, change.Secret.Version)
		}
	}
	for _, r := range slices.Backward(svc.Rollouts) {
		before := versionIn(r.Previous.GetRun(), name)
		replacedIt := before != nil && before.Id != bad.Id && versionIn(r.Release.Run, name).GetId() == bad.Id
		if replacedIt && r.StageIndex == 0 { // A later stage may have been several versions behind.
			previous = s.secret(before.Id)
			break
		}
	}
	if previous == nil {
		return nil, nil, reject(Conflict, "no earlier version of secret %[2]s of %[1]s is kept"+remedy, svc.Name(), name)
	}
	for _, r := range s.justRolledBack(svc) {
		if version := versionIn(r.Release.Run, name).GetVersion(); previous.Version < version && version < bad.Version {
			return nil, nil, reject(Conflict, "version %[3]d of secret %[2]s has just been rolled back, and version %[4]d may be its fix"+remedy,
				svc.Name(), name, version, bad.Version)
		}
	}
	return bad, previous, nil
}

// swapVersion gives some releases another version of a secret. A release that was nothing but the old version goes.
func (svc *Service) swapVersion(hasIt func(*api.Release) bool, version *api.Secret) {
	swapped := func(r *api.Release) *api.Release {
		if !hasIt(r) {
			return r
		}
		return withVersions(r, func(ref *api.SecretRef) *api.Secret {
			if ref.Name != version.Name {
				return nil
			}
			return version
		})
	}
	gone := map[uint64]bool{}
	for i, r := range svc.Good() {
		if earlier := at(svc.Good(), i+1); earlier != nil && hasIt(r) && swapped(r).Id == swapped(earlier).Id {
			gone[r.Sequence] = true
		}
	}
	for _, stage := range svc.Stages {
		// A later stage may have skipped the earlier release.
		for i, r := range stage.Good {
			gone[r.Sequence] = gone[r.Sequence] && i+1 < len(stage.Good) && swapped(stage.Good[i+1]).Id == swapped(r).Id
		}
	}
	svc.dropReleases(func(r *api.Release) bool { return gone[r.Sequence] })
	for _, stage := range svc.Stages {
		svc.dropOldReleases(stage, hasIt)
		for i, r := range stage.Good {
			stage.Good[i] = swapped(r)
		}
		for _, w := range stage.Waiting {
			w.Release = swapped(w.Release)
		}
	}
}
