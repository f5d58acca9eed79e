package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps a stage's secrets through a rollback of its code, since the old password may have been revoked, and takes a version away
// when that is what is meant. A stage that goes back gets the older build and settings with the secrets that it has now. That release takes
// the place of the older one, with its sequence and its rollout.

// codeOf names a release's build and settings, whatever the versions of its secrets.
func codeOf(r *api.Release) string {
	if len(fleet.SecretRefs(r.GetRun())) == 0 {
		return r.GetId()
	}
	return fleet.ReleaseID(r.Build, fleet.WithoutVersions(r.Run))
}

func changesOnlySecrets(r *api.Rollout) bool {
	return r.GetRelease().GetId() != r.GetPrevious().GetId() && sameCode(r.Release, r.Previous)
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
	first := ""
	if svc.checkEndsNoRotation() != nil {
		first = "fleetwave abort " + svc.Running().Id + " && " // Otherwise the rollback would take the secret away unasked.
	}
	return reject(Conflict, "rollout %s changes only secrets, which go back only by name: run `fleetwave rollback %s --secret %s`. "+
		"To undo the build or settings before it, run `%[5]sfleetwave rollback %[2]s --rollout %[4]s`", r.Id, svc.Name(), secret, code.Id, first)
}

// withNewestSecrets returns the release that a stage goes back to, with the secrets of the one that it leaves, as far as its hosts may have them.
func (s *State) withNewestSecrets(svc *Service, back, left *api.Release) *api.Release {
	return withVersions(back, func(ref *api.SecretRef) *api.Secret {
		if svc.shutsOut(back.Run, left.GetRun(), ref.Name) {
			return nil
		}
		return s.versionToKeep(svc, ref, left)
	})
}

// versionToKeep returns the version of a secret in the release that a stage leaves, or else its newest that is in use or may be. It is nil if there is none.
func (s *State) versionToKeep(svc *Service, ref *api.SecretRef, left *api.Release) *api.Secret {
	if now := versionIn(left.GetRun(), ref.Name); now != nil {
		return &api.Secret{Version: now.Version, Id: now.Id, Binary: s.secret(now.Id).GetBinary()}
	}
	for _, secret := range slices.Backward(s.data.Secrets) {
		if secret.Service == svc.Name() && secret.Name == ref.Name && svc.changeOf(secret.Id).GetState() != api.SettingsChange_STATE_REJECTED {
			return secret
		}
	}
	return nil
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

func (s *State) secret(id string) *api.Secret {
	return at(s.data.Secrets, slices.IndexFunc(s.data.Secrets, func(secret *api.Secret) bool { return secret.Id == id }))
}

// changeOf returns the change that brought a version of a secret, or nil if that was long ago.
func (svc *Service) changeOf(secretID string) *api.SettingsChange {
	return at(svc.Changes, slices.IndexFunc(svc.Changes, func(change *api.SettingsChange) bool { return change.Secret.GetId() == secretID }))
}

// rollBackSecret takes the newest version of a secret that hosts have out of every release, and changes nothing else. It returns the rollout
// that brought that version, or else the stable release's.
func (s *State) rollBackSecret(svc *Service, cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	bad, previous, err := s.versionsToSwap(svc, req.Secret)
	if err != nil {
		return nil, err
	}
	hasIt := func(r *api.Release) bool { return versionIn(r.GetRun(), bad.Name).GetId() == bad.Id }
	if err := svc.checkRunningKeepsFiles(); err != nil && hasIt(svc.Running().Release) {
		return nil, err
	}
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
		if len(fleet.NewVersions(r)) > 1 { // The others go out again.
			svc.keepPauseOf(r)
		}
	case r != nil && hasIt(r.Release):
		s.endRolledBack(svc, w.decided, api.Cause_CAUSE_OVERTAKEN, "its secret "+bad.Name+" was "+w.reason)
		svc.keepPauseOf(r)
	}
	s.takeVersionAway(svc, w, bad, previous)
	s.record(cmd.By, "rolled secret %s of %s back from version %d to %d%s", bad.Name, svc.Name(), bad.Version, previous.Version, suffix(": ", req.Reason))
	return w.bad, nil
}

// takeVersionAway gives every release that has a version of a secret an earlier one. No running rollout may have it.
func (s *State) takeVersionAway(svc *Service, w withdrawal, bad *api.SecretRef, previous *api.Secret) {
	hasIt := func(r *api.Release) bool { return versionIn(r.GetRun(), bad.Name).GetId() == bad.Id }
	for _, round := range slices.Clone(svc.CanaryRounds) {
		if w.order != nil || hasIt(svc.Stable()) {
			s.cancelRound(svc, round, "a version of secret "+bad.Name+" was taken back: "+w.reason)
		}
	}
	left := svc.stableReleases()
	svc.swapVersion(hasIt, previous)
	s.recallReplaced(svc, left, w.decided)
	s.refillGates(svc)
	s.markSuccessesWithdrawn(svc, w, func(r *api.Release) bool {
		rollout := svc.Rollout(r.Rollout)
		stillGood := slices.ContainsFunc(svc.goodIn(min(int(rollout.GetStageIndex()), svc.lastStage())), func(good *api.Release) bool { return good.Rollout == r.Rollout })
		return hasIt(r) && !stillGood && !hasIt(rollout.GetPrevious()) && changesOnlySecrets(rollout)
	})
}

// versionBefore returns the version of a secret that the first stage had before another, or nil if that is not kept. A later stage may have been
// several versions behind.
func (s *State) versionBefore(svc *Service, version *api.SecretRef) *api.Secret {
	for _, r := range slices.Backward(svc.Rollouts) {
		before := versionIn(r.Previous.GetRun(), version.Name)
		if r.StageIndex == 0 && before != nil && before.Id != version.Id && versionIn(r.Release.Run, version.Name).GetId() == version.Id {
			return s.secret(before.Id)
		}
	}
	return nil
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
	if previous = s.versionBefore(svc, bad); previous == nil {
		return nil, nil, reject(Conflict, "no earlier version of secret %[2]s of %[1]s is kept"+remedy, svc.Name(), name)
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
			// A later stage's rotation has taken the place of the release that it began with.
			if replaced := svc.Rollout(r.Rollout).GetPrevious(); hasIt(r) && replaced.GetSequence() == r.Sequence && replaced.GetId() == stage.Good[i].Id {
				stage.Good[i] = replaced
			}
		}
		for _, w := range stage.Waiting {
			w.Release = swapped(w.Release)
		}
	}
}
