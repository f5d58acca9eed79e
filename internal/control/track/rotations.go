package track

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A rollout changes either a stage's code, which is its build and its file, or the versions of its secrets. One of the second kind is a
// rotation. It takes a new version to one stage after another, on the code that each stage runs, and neither a gate nor a freeze holds it up.
//
// The versions that a stage has are those of its stable release. All code gets them: a new release, one at the gate, a fallback, and one
// that a rollback returns to. So hosts leave a version only for a newer one, or if its rotation fails, or on an order that names it or its rotation.

// rotatesStagesFrom is the version of the state from which later stages have rotations. An older leader would take a verdict on one
// for a verdict on the stage's build. Until then, a new version goes through the gates.
const rotatesStagesFrom = 4

// A Rotation is what one stage is to get next.
type Rotation struct {
	Stage   int
	Changes []*api.SettingsChange
}

// DueRotations returns the rotations that could start if no rollout were running, earlier stages first. A stage's new versions go together,
// unless they have failed together.
func (tr *Track) DueRotations() (due []Rotation) {
	byStage := map[int][]*api.SettingsChange{}
	for _, change := range tr.newestVersions() {
		stage, lacks := tr.firstToLack(change.Secret)
		switch {
		case !lacks || tr.secret(change.Secret.Id) == nil: // A version that a restore has lost can be given to no further host.
		case stage > 0 && tr.registry.Version() < rotatesStagesFrom:
		case tr.awaitsNarrowerFile(change.Secret.Name):
		case tr.awaitsThaw(stage, change):
		case tr.withVersionsOf(tr.StableIn(stage), change) != tr.StableIn(stage):
			byStage[stage] = append(byStage[stage], change)
		}
	}
	for stage := range tr.Stages {
		changes := byStage[stage]
		if i := slices.IndexFunc(changes, (*api.SettingsChange).GetAlone); i >= 0 {
			changes = changes[i : i+1]
		}
		if len(changes) > 0 {
			due = append(due, Rotation{stage, changes})
		}
	}
	return due
}

// newestVersions returns the newest change of each secret that has not been rejected, oldest first. It leaves out those that an earlier
// version of Fleetwave has held, which still go with their build.
func (tr *Track) newestVersions() (newest []*api.SettingsChange) {
	for _, change := range tr.Changes {
		if change.Secret != nil && change.State != api.SettingsChange_STATE_REJECTED && !isHeld(change) {
			newest = append(slices.DeleteFunc(newest, func(old *api.SettingsChange) bool { return sameSubject(old, change) }), change)
		}
	}
	return slices.DeleteFunc(newest, (*api.SettingsChange).GetHeld)
}

// firstToLack returns the first stage that runs with an older version of a secret.
func (tr *Track) firstToLack(version *api.SecretRef) (stage int, lacks bool) {
	for stage := range tr.Stages {
		if now := VersionIn(tr.StableIn(stage).GetRun(), version.GetName()); now != nil && now.Version < version.Version {
			return stage, true
		}
	}
	return 0, false
}

// awaitsNarrowerFile reports whether some stage runs a release, or could be returned to one by a verdict, that cannot take the newest version of
// a secret: it gives the secret to more hosts than the newest file does, or has it in a variable although that version is not text. No
// version goes out until every stage has the newest file.
func (tr *Track) awaitsNarrowerFile(secret string) bool {
	settled := tr.StableIn(tr.LastStage()).GetSequence()
	isBinary := fleet.NewestSecret(tr.registry.Secrets(), tr.Name(), secret).GetBinary()
	needsText := func(ref *api.SecretRef) bool { return isBinary && ref.Name == secret && !ref.AsFile }
	return slices.ContainsFunc(tr.Good(), func(r *api.Release) bool {
		return r.Sequence >= settled && (tr.shutsOut(r.Run, nil, secret) || slices.ContainsFunc(fleet.SecretRefs(r.Run), needsText))
	})
}

// LastTry returns the newest rollout that has brought a version of a secret to a stage, or nil.
func (tr *Track) LastTry(stage int, change *api.SettingsChange) *api.Rollout {
	for _, r := range slices.Backward(tr.Rollouts) {
		if r.Accepted.GetFleetMs() < change.Made.GetFleetMs() {
			break
		}
		if int(r.StageIndex) == stage && hasChange(r.Release, change) && !hasChange(r.Previous, change) {
			return r
		}
	}
	return nil
}

// awaitsThaw reports whether a pause, an abort or a restore has stopped a version's last try in a stage, and so has frozen the service.
func (tr *Track) awaitsThaw(stage int, change *api.SettingsChange) bool {
	r := tr.LastTry(stage, change)
	rolledBack := r.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK
	return tr.FrozenBecause != "" && rolledBack && (r.PausedBy != "" || r.Ending.Cause == api.Cause_CAUSE_ABORTED || r.Ending.Reason == WhyInterrupted)
}

func (tr *Track) withVersionsOf(r *api.Release, changes ...*api.SettingsChange) *api.Release {
	return WithVersions(r, func(ref *api.SecretRef) *api.Secret {
		if i := slices.IndexFunc(changes, func(c *api.SettingsChange) bool { return c.Secret.Name == ref.Name }); i >= 0 {
			return tr.secret(changes[i].Secret.Id)
		}
		return nil
	})
}

// rotate starts a stage's due rotation. In the first stage that makes a new release. In a later one it keeps the sequence of the stable
// release, so that the releases at the gate stay ahead of it.
func (tr Editor) rotate(order *api.Rotate) (*api.Rollout, error) {
	due, stage := tr.DueRotations(), int(order.Stage)
	i := slices.IndexFunc(due, func(r Rotation) bool { return r.Stage == stage })
	if i < 0 || order.Revision != tr.SettingsRevision || tr.Running() != nil {
		return nil, rejection.Conflictf("the secrets of revision %d of %s cannot roll out now", order.Revision, tr.Name())
	}
	changes := due[i].Changes
	release := tr.withVersionsOf(tr.StableIn(stage), changes...)
	if stage == 0 {
		release.Sequence = tr.LastSequence + 1
		release.SettingsRevision = max(release.SettingsRevision, changes[len(changes)-1].Revision)
	}
	r, err := tr.newRollout(changes[len(changes)-1].Author, Step{Stage: stage, To: release, DespiteFreeze: true})
	if err != nil {
		return nil, err
	}
	if r.SettingsOnly = true; stage == 0 {
		tr.accept(r, changes)
	} else {
		tr.AddRollout(r)
	}
	return r, nil
}

// recordRotation follows the success of a rotation, and reports whether it has dealt with it. Nothing goes to the next gate.
func (tr *Track) recordRotation(r *api.Rollout) bool {
	if !fleet.IsRotation(r) || tr.registry.Version() < rotatesStagesFrom {
		return false
	}
	stage := tr.Stages[r.StageIndex]
	stage.Good = slices.Insert(slices.DeleteFunc(stage.Good, func(good *api.Release) bool { return good.Sequence == r.Release.Sequence }), 0, r.Release)
	stage.Reverted = tr.WithRevertedCommits(stage.Good)
	return true
}

// failRotation carries out a verdict on the running rotation. Its versions leave every stage, and no code is touched.
func (tr Editor) failRotation(w withdrawal) {
	tr.EndRolledBack(w.decided, w.cause, w.reason)
	versions := fleet.NewVersions(w.bad)
	var changes []*api.SettingsChange
	for _, bad := range versions {
		before := VersionIn(w.bad.Previous.Run, bad.Name)
		tr.takeVersionAway(w, bad, cmp.Or(tr.versionBefore(bad), &api.Secret{Name: bad.Name, Version: before.Version, Id: before.Id}))
		if change := tr.changeOf(bad.Id); change != nil {
			changes = append(changes, change)
		}
	}
	tr.rejectChanges(changes, w.bad, false)
}

// abortRotation follows an abort. The first stage's rejects its versions. After a later stage's, the earlier stages keep them.
func (tr Editor) abortRotation(r *api.Rollout, operator string) {
	if r.StageIndex > 0 {
		tr.editBranch().AddFreeze(operator, fmt.Sprintf("rollout %s was %s", r.Id, r.Ending.Reason))
		return
	}
	tr.rejectChanges(slices.DeleteFunc(slices.Clone(tr.Changes), func(c *api.SettingsChange) bool { return c.Rollout != r.Id }), r, true)
}

// checkEndsNoRotation refuses a ship if it would end a rotation, and so take a version away from hosts that have it.
func (tr *Track) checkEndsNoRotation() error {
	r := tr.Running()
	if !fleet.IsRotation(r) || len(r.Waves) == 0 {
		return nil
	}
	version := fleet.NewVersions(r)[0]
	return rejection.Conflictf("rollout %[1]s is giving hosts version %[2]d of secret %[3]s, and this would take that away again: "+
		"wait for it with `fleetwave watch %[1]s` or, to take the secret back too, run `fleetwave abort %[1]s` and then this again", r.Id, version.Version, version.Name)
}

// keepVersionsInFlight comes before a rollback of code ends the running rollout. The stable release gets the newer versions of secrets that
// hosts have from that, since the old ones may have been revoked. But if the first of several waves has yet to be healthy with them, or no
// host of a single wave is, they could keep every host from starting the earlier code. They then go out again by themselves, and are judged.
func (tr Editor) keepVersionsInFlight(cmd *api.Command) {
	r := tr.runningRelease()
	stage := int(r.GetStageIndex())
	if len(r.GetWaves()) == 0 || tr.StableIn(stage) == nil {
		return
	}
	var newer []*api.SettingsChange
	for _, change := range tr.Changes {
		had := VersionIn(tr.StableIn(stage).Run, change.Secret.GetName())
		if change.Secret != nil && had != nil && had.Version < change.Secret.Version && hasChange(r.Release, change) {
			change.Held, newer = false, append(newer, change) // Version 0.4.0 may have held it for this build.
		}
	}
	untried := len(r.Waves) == 1 && r.Waves[0].Reached == nil && (!InLastWave(r) || cmd.GetNoHostHealthy())
	if len(newer) == 0 || untried || tr.shutsOutAny(tr.StableIn(stage).Run, newer) {
		return
	}
	tr.Stages[stage].Good[0] = tr.withVersionsOf(tr.StableIn(stage), newer...)
	for _, change := range newer {
		if change.State == api.SettingsChange_STATE_WAITING && hasChange(tr.Stable(), change) {
			change.State = api.SettingsChange_STATE_SHIPPED
		}
	}
}

func (tr *Track) shutsOutAny(run *api.Run, versions []*api.SettingsChange) bool {
	return slices.ContainsFunc(versions, func(c *api.SettingsChange) bool { return tr.shutsOut(run, nil, c.Secret.Name) })
}

// giveGatesTheirSecrets gives each waiting release the versions of the stage that it is to enter. For a secret that is new there, that is
// the version of the nearest stage before.
func (tr *Track) giveGatesTheirSecrets() {
	if tr.registry.Version() < rotatesStagesFrom {
		return
	}
	for stage, gate := range tr.Stages {
		ahead := tr.StableIn(stage)
		gate.Waiting = slices.DeleteFunc(gate.Waiting, func(w *api.WaitingRelease) bool {
			if len(fleet.SecretRefs(w.Release.Run)) == 0 {
				return false
			}
			w.Release = WithVersions(w.Release, func(ref *api.SecretRef) *api.Secret { return tr.versionAtGate(stage, w.Release.Run, ref) })
			bringsNothing := w.Release.Id == ahead.GetId() && fleet.IsRotation(tr.Rollout(w.Release.Rollout))
			ahead = w.Release
			return bringsNothing
		})
	}
}

// versionAtGate returns nil if the waiting release is to keep the version that it has.
func (tr *Track) versionAtGate(stage int, waiting *api.Run, ref *api.SecretRef) *api.Secret {
	var version *api.SecretRef
	for i := stage; i >= 0 && version == nil; i-- {
		version = VersionIn(tr.StableIn(i).GetRun(), ref.Name)
	}
	switch {
	case version == nil:
		return nil
	case version.Version < ref.Version && tr.changeOf(ref.Id).GetHeld():
		return nil
	case version.Version > ref.Version && (tr.changeOf(version.Id).GetHeld() && !tr.stageHas(stage, version) || tr.shutsOut(waiting, tr.StableIn(stage).GetRun(), ref.Name)):
		return nil
	}
	return &api.Secret{Version: version.Version, Id: version.Id, Binary: tr.secret(version.Id).GetBinary()}
}

func (tr *Track) stageHas(stage int, version *api.SecretRef) bool {
	return VersionIn(tr.StableIn(stage).GetRun(), version.Name).GetId() == version.Id
}

// LostSecret returns the name of a secret whose version in a release neither the controllers nor the hosts of a stage have, or is empty.
func (tr *Track) LostSecret(stage int, r *api.Release) string {
	for _, ref := range fleet.SecretRefs(r.Run) {
		if tr.secret(ref.Id) == nil && !tr.stageHas(stage, ref) {
			return ref.Name
		}
	}
	return ""
}

// ReplacedLostSecret returns the name of a secret whose version in a rollout's release has been lost, and which has been set again since.
// It is empty if there is none. A host that lacks the lost version would keep that rollout, and so the new version, waiting until the deadline.
func (tr *Track) ReplacedLostSecret(r *api.Rollout) string {
	for _, ref := range fleet.SecretRefs(r.Release.Run) {
		if tr.secret(ref.Id) != nil {
			continue
		}
		for _, due := range tr.DueRotations() {
			replaces := func(c *api.SettingsChange) bool { return c.Secret.Name == ref.Name }
			// Unless a rotation would bring the new version, to end it would only start it again.
			if slices.ContainsFunc(due.Changes, replaces) && due.Stage <= int(r.StageIndex) {
				return ref.Name
			}
		}
	}
	return ""
}

// sameCode reports whether two releases differ in nothing but the versions of their secrets.
func sameCode(a, b *api.Release) bool {
	return a.GetId() == b.GetId() || a.GetBuild() == b.GetBuild() && proto.Equal(fleet.WithoutVersions(a.GetRun()), fleet.WithoutVersions(b.GetRun()))
}

// pastRotations returns the rollout that came before some rotations, or the oldest of them that is on record. It returns any other rollout, and nil, as it is.
func (tr *Track) pastRotations(r *api.Rollout) *api.Rollout {
	for fleet.IsRotation(r) && tr.Rollout(r.Previous.Rollout) != nil {
		r = tr.Rollout(r.Previous.Rollout)
	}
	return r
}

// codeSequence returns the sequence with which a release's code has entered the first stage, before any rotations. The release may be nil.
func (tr *Track) codeSequence(r *api.Release) uint64 {
	rollout := tr.pastRotations(tr.Rollout(r.GetRollout()))
	if fleet.IsRotation(rollout) {
		return rollout.Previous.Sequence
	}
	return cmp.Or(rollout.GetRelease(), r).GetSequence()
}

// IsStableIn reports whether a stage runs a release, or what rotations have made of it.
func (tr *Track) IsStableIn(stage int, r *api.Release) bool {
	return tr.codeSequence(tr.StableIn(stage)) == tr.codeSequence(r)
}

// OlderSecretsIn returns the names of the secrets of which the first stage has a newer version than another.
func (tr *Track) OlderSecretsIn(stage int) (names []string) {
	for _, ref := range fleet.SecretRefs(tr.StableIn(stage).GetRun()) {
		if ref.Version < VersionIn(tr.Stable().GetRun(), ref.Name).GetVersion() && !slices.Contains(names, ref.Name) {
			names = append(names, ref.Name)
		}
	}
	return names
}

// followRotationThroughIncident has the versions of a rotation that met an incident take turns. None can be rejected now, and the cure may be
// one of them or all together.
func (tr *Track) followRotationThroughIncident(r *api.Rollout) {
	versions := fleet.NewVersions(r)
	for _, version := range versions {
		if change := tr.changeOf(version.Id); change != nil {
			change.Alone = len(versions) > 1
		}
	}
}
