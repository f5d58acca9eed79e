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

// This file keeps a stage's secrets through a rollback of its code, since the old password may have been revoked, and takes a version away
// when that is what is meant. A stage that goes back gets the older build and settings with the secrets that it has now. That release takes
// the place of the older one, with its sequence and its rollout.

// CodeOf names a release's build and settings, whatever the versions of its secrets.
func CodeOf(r *api.Release) string {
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

// VersionIn returns the version of a secret that some settings use, or nil.
func VersionIn(run *api.Run, name string) *api.SecretRef {
	refs := fleet.SecretRefs(run)
	return lists.At(refs, slices.IndexFunc(refs, func(ref *api.SecretRef) bool { return ref.Name == name }))
}

// WithVersions returns a release with other versions of its secrets. It keeps those for which the function returns nil.
func WithVersions(r *api.Release, version func(*api.SecretRef) *api.Secret) *api.Release {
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
func (tr *Track) broughtCode(r *api.Rollout) *api.Rollout {
	for later := r; later != nil && CodeOf(later.Previous) == CodeOf(later.Release); {
		earlier := tr.Rollout(later.Previous.Rollout)
		if earlier != nil && changesOnlySecrets(later) {
			r = earlier
		}
		later = earlier
	}
	return r
}

// checkBringsCode refuses the rollback of a rollout that changes only secrets, or repeats one that did. The operator may mean the secret,
// or the build or settings before it.
func (tr *Track) checkBringsCode(r *api.Rollout) error {
	code := tr.broughtCode(r)
	if code == r && !changesOnlySecrets(r) {
		return nil
	}
	before, secret := r.Previous, "NAME"
	if !changesOnlySecrets(r) {
		before = code.Release
	}
	for _, ref := range fleet.SecretRefs(r.Release.Run) {
		if VersionIn(before.GetRun(), ref.Name).GetId() != ref.Id {
			secret = ref.Name
		}
	}
	return rejection.Conflictf("rollout %s changes only secrets, which go back only by name: run `fleetwave rollback %s --secret %s`. "+
		"To undo the build or settings before it, run `fleetwave rollback %[2]s --rollout %[4]s`", r.Id, tr.Name(), secret, code.Id)
}

// withNewestSecrets returns the release that a stage goes back to, with the secrets of the one that it leaves, as far as its hosts may have them.
func (tr *Track) withNewestSecrets(back, left *api.Release) *api.Release {
	return WithVersions(back, func(ref *api.SecretRef) *api.Secret {
		if tr.shutsOut(back.Run, left.GetRun(), ref.Name) {
			return nil
		}
		return tr.versionToKeep(ref, left)
	})
}

// versionToKeep returns the version of a secret in the release that a stage leaves, or else its newest that is in use or may be. It is nil if there is none.
func (tr *Track) versionToKeep(ref *api.SecretRef, left *api.Release) *api.Secret {
	if now := VersionIn(left.GetRun(), ref.Name); now != nil {
		return &api.Secret{Version: now.Version, Id: now.Id, Binary: tr.secret(now.Id).GetBinary()}
	}
	for _, secret := range slices.Backward(tr.registry.Secrets()) {
		if secret.Service == tr.Name() && secret.Name == ref.Name && tr.changeOf(secret.Id).GetState() != api.SettingsChange_STATE_REJECTED {
			return secret
		}
	}
	return nil
}

// shutsOut reports whether the newest file that uses a secret keeps it from hosts to which some settings would give it. Such hosts get no new
// version of it. That is no matter for those which have the version already, under the settings given, which may be nil.
func (tr *Track) shutsOut(run, given *api.Run, secret string) bool {
	if !fleet.GivesSecretToMore(run, given, secret) {
		return false
	}
	newest := tr.Spec.Run
	for i := len(tr.Rollouts) - 1; VersionIn(newest, secret) == nil; i-- {
		if i < 0 {
			return false
		}
		if r := tr.Rollouts[i]; r.StageIndex == 0 {
			newest = r.Release.Run
		}
	}
	return fleet.GivesSecretToMore(run, newest, secret)
}

func (tr *Track) secret(id string) *api.Secret {
	return lists.At(tr.registry.Secrets(), slices.IndexFunc(tr.registry.Secrets(), func(secret *api.Secret) bool { return secret.Id == id }))
}

// changeOf returns the change that brought a version of a secret, or nil if that was long ago.
func (tr *Track) changeOf(secretID string) *api.SettingsChange {
	return lists.At(tr.Changes, slices.IndexFunc(tr.Changes, func(change *api.SettingsChange) bool { return change.Secret.GetId() == secretID }))
}

// rollBackSecret takes the newest version of a secret that hosts have out of every release, with those that went out together with it, and
// changes nothing else. It returns the rollout that brought that version, or else the stable release's.
func (tr Editor) rollBackSecret(cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	bad, previous, err := tr.versionsToSwap(req.Secret)
	if err != nil {
		return nil, err
	}
	hasIt := func(r *api.Release) bool { return VersionIn(r.GetRun(), bad.Name).GetId() == bad.Id }
	if err := tr.checkRunningKeepsFiles(); err != nil && hasIt(tr.Running().Release) {
		return nil, err
	}
	broughtOnlyIt := func(r *api.Rollout) bool { return hasIt(r.Release) && !hasIt(r.Previous) && changesOnlySecrets(r) }
	change := tr.changeOf(bad.Id)
	var companions []versionSwap
	if !req.OnlyThisSecret {
		if companions, err = tr.wentOutWith(bad); err != nil {
			return nil, err
		}
	}
	if change == nil {
		change = &api.SettingsChange{Secret: bad, Revision: tr.SettingsRevision, Author: cmd.By, Made: tr.registry.Now(), Rollout: tr.Stable().Rollout}
		tr.Changes = slices.Insert(tr.Changes, 0, change)
	}
	w := orderedWithdrawal(cmd, cmp.Or(tr.Rollout(change.Rollout), tr.Latest()))
	change.State = api.SettingsChange_STATE_REJECTED

	defer tr.editBranch().KeepOpen(tr.HotfixesOnHosts(), "secret "+bad.Name+" was "+w.reason)
	switch r := tr.Running(); {
	case r != nil && broughtOnlyIt(r):
		tr.EndRolledBack(w.decided, w.cause, w.reason)
		if len(fleet.NewVersions(r)) > 1 { // The others go out again.
			tr.keepPauseOf(r)
		}
	case r != nil && hasIt(r.Release):
		tr.EndRolledBack(w.decided, api.Cause_CAUSE_OVERTAKEN, "its secret "+bad.Name+" was "+w.reason)
	}
	tr.takeVersionAway(w, bad, previous)
	tr.registry.Record(cmd.By, "rolled secret %s of %s back from version %d to %d%s", bad.Name, tr.Name(), bad.Version, previous.Version, fleet.Suffix(": ", req.Reason))
	for _, other := range companions {
		if change := tr.changeOf(other.bad.Id); change != nil {
			change.State = api.SettingsChange_STATE_REJECTED
		}
		tr.takeVersionAway(w, other.bad, other.previous)
		tr.registry.Record(cmd.By, "rolled secret %s of %s back from version %d to %d, since it went out together with %s",
			other.bad.Name, tr.Name(), other.bad.Version, other.previous.Version, bad.Name)
	}
	return w.bad, nil
}

// A versionSwap is a version of a secret that is to go, and the one that takes its place.
type versionSwap struct {
	bad      *api.SecretRef
	previous *api.Secret
}

// wentOutWith returns the versions that succeeded in one rotation with another, and that hosts still have. They may be a certificate and
// its key, so that hosts could start no program with only one of them.
func (tr *Track) wentOutWith(version *api.SecretRef) (swaps []versionSwap, err error) {
	r := tr.Rollout(tr.changeOf(version.Id).GetRollout())
	if !fleet.IsRotation(r) || !tr.stageHas(0, version) {
		return nil, nil
	}
	for _, other := range fleet.NewVersions(r) {
		isListed := slices.ContainsFunc(swaps, func(s versionSwap) bool { return s.bad.Id == other.Id })
		if other.Id == version.Id || isListed || !tr.stageHas(0, other) {
			continue
		}
		bad, previous, err := tr.versionsToSwap(other.Name)
		if err != nil || bad.Id != other.Id {
			return nil, rejection.Conflictf("secret %s went out together with %s, which has been set again since, or has no earlier version left. "+
				"If the two do not belong together, add --only. Otherwise set both to the values that you want", version.Name, other.Name)
		}
		swaps = append(swaps, versionSwap{bad, previous})
	}
	return swaps, nil
}

// takeVersionAway gives every release that has a version of a secret an earlier one. No running rollout may have it.
func (tr Editor) takeVersionAway(w withdrawal, bad *api.SecretRef, previous *api.Secret) {
	hasIt := func(r *api.Release) bool { return VersionIn(r.GetRun(), bad.Name).GetId() == bad.Id }
	if w.order != nil || hasIt(tr.Stable()) {
		tr.editBranch().CancelRounds("a version of secret " + bad.Name + " was taken back: " + w.reason)
	}
	left := tr.StableReleases()
	pinned := tr.swapVersion(hasIt, previous)
	tr.recall(append(tr.replacedSince(left), pinned...), w.decided)
	tr.RefillGates()
	tr.markSuccessesWithdrawn(w, func(r *api.Release) bool {
		rollout := tr.Rollout(r.Rollout)
		stillGood := slices.ContainsFunc(tr.GoodIn(min(int(rollout.GetStageIndex()), tr.LastStage())), func(good *api.Release) bool { return good.Rollout == r.Rollout })
		return hasIt(r) && !stillGood && !hasIt(rollout.GetPrevious()) && changesOnlySecrets(rollout)
	})
}

// versionBefore returns the version of a secret that the first stage had before another, or nil if that is not kept. A later stage may have been
// several versions behind.
func (tr *Track) versionBefore(version *api.SecretRef) *api.Secret {
	for _, r := range slices.Backward(tr.Rollouts) {
		before := VersionIn(r.Previous.GetRun(), version.Name)
		if r.StageIndex == 0 && before != nil && before.Id != version.Id && VersionIn(r.Release.Run, version.Name).GetId() == version.Id {
			return tr.secret(before.Id)
		}
	}
	return nil
}

// versionLastUsed returns the newest version of a secret before another that some good release has, or nil if that is not kept.
func (tr *Track) versionLastUsed(version *api.SecretRef) (last *api.Secret) {
	releases := slices.Clone(tr.Good())
	for _, r := range tr.Rollouts {
		releases = append(releases, r.Previous)
	}
	for _, r := range releases {
		if used := VersionIn(r.GetRun(), version.Name); used != nil && used.Version < version.Version && used.Version > last.GetVersion() {
			last = cmp.Or(tr.secret(used.Id), last)
		}
	}
	return last
}

// versionsToSwap returns the newest version of a secret that hosts have, and the one that they had before.
func (tr *Track) versionsToSwap(name string) (bad *api.SecretRef, previous *api.Secret, err error) {
	bad = VersionIn(tr.Stable().GetRun(), name)
	if r := tr.Running(); r != nil && r.StageIndex == 0 {
		bad = cmp.Or(VersionIn(r.Release.Run, name), bad)
	}
	for _, r := range append(tr.StableReleases(), tr.PinnedReleases()...) { // The first stage may have dropped the secret.
		bad = cmp.Or(bad, VersionIn(r.GetRun(), name))
	}
	if bad == nil || tr.Stable() == nil {
		return nil, nil, rejection.NotFoundf("%s runs with no secret called %s: see `fleetwave secret list`", tr.Name(), name)
	}
	const remedy = ": give it the value that you want with `fleetwave secret set %[1]s %[2]s`"
	for _, change := range tr.Changes {
		switch {
		case change.Secret.GetName() != name || change.Secret.Version <= bad.Version:
		case change.State == api.SettingsChange_STATE_REJECTED:
			return nil, nil, rejection.Conflictf("secret %[2]s of %[1]s has been rolled back already"+remedy, tr.Name(), name)
		case change.State == api.SettingsChange_STATE_WAITING:
			return nil, nil, rejection.Conflictf("hosts have version %[3]d of secret %[2]s, and version %[4]d is waiting to go out, so this could mean either"+remedy,
				tr.Name(), name, bad.Version, change.Secret.Version)
		}
	}
	if previous = tr.versionBefore(bad); previous == nil && VersionIn(tr.Stable().Run, name) == nil {
		previous = tr.versionLastUsed(bad)
	}
	if previous == nil {
		return nil, nil, rejection.Conflictf("no earlier version of secret %[2]s of %[1]s is kept"+remedy, tr.Name(), name)
	}
	return bad, previous, nil
}

// swapVersion gives some releases another version of a secret. A release that was nothing but the old version goes. It returns
// what pinned hosts are to leave.
func (tr Editor) swapVersion(hasIt func(*api.Release) bool, version *api.Secret) (pinned []Holding) {
	swapped := func(r *api.Release) *api.Release {
		if !hasIt(r) {
			return r
		}
		return WithVersions(r, func(ref *api.SecretRef) *api.Secret {
			if ref.Name != version.Name {
				return nil
			}
			return version
		})
	}
	gone := map[uint64]bool{}
	for i, r := range tr.Good() {
		if earlier := lists.At(tr.Good(), i+1); earlier != nil && hasIt(r) && swapped(r).Id == swapped(earlier).Id {
			gone[r.Sequence] = true
		}
	}
	for _, stage := range tr.Stages {
		// A later stage may have skipped the earlier release.
		for i, r := range stage.Good {
			gone[r.Sequence] = gone[r.Sequence] && i+1 < len(stage.Good) && swapped(stage.Good[i+1]).Id == swapped(r).Id
		}
	}
	tr.DropReleases(func(r *api.Release) bool { return gone[r.Sequence] })
	for _, stage := range tr.Stages {
		tr.dropOldReleases(stage, hasIt)
		for i, r := range stage.Good {
			stage.Good[i] = swapped(r)
			// A later stage's rotation has taken the place of the release that it began with.
			if replaced := tr.Rollout(r.Rollout).GetPrevious(); hasIt(r) && replaced.GetSequence() == r.Sequence && replaced.GetId() == stage.Good[i].Id {
				stage.Good[i] = replaced
			}
		}
		for _, w := range stage.Waiting {
			w.Release = swapped(w.Release)
		}
	}
	for _, pin := range tr.Pins {
		if left := pin.Release; swapped(left) != left {
			pinned, pin.Release = append(pinned, Holding{tr.HostsOfPin(pin), left}), swapped(left)
		}
	}
	return pinned
}
