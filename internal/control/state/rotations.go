package state

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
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
func (s *State) DueRotations(svc *Service) (due []Rotation) {
	byStage := map[int][]*api.SettingsChange{}
	for _, change := range svc.newestVersions() {
		stage, lacks := svc.firstToLack(change.Secret)
		switch {
		case !lacks || s.secret(change.Secret.Id) == nil: // A version that a restore has lost can be given to no further host.
		case stage > 0 && s.Version() < rotatesStagesFrom:
		case svc.awaitsNarrowerFile(change.Secret.Name):
		case svc.awaitsThaw(stage, change):
		case s.withVersionsOf(svc.StableIn(stage), change) != svc.StableIn(stage):
			byStage[stage] = append(byStage[stage], change)
		}
	}
	for stage := range svc.Stages {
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
func (svc *Service) newestVersions() (newest []*api.SettingsChange) {
	for _, change := range svc.Changes {
		if change.Secret != nil && change.State != api.SettingsChange_STATE_REJECTED && !isHeld(change) {
			newest = append(slices.DeleteFunc(newest, func(old *api.SettingsChange) bool { return sameSubject(old, change) }), change)
		}
	}
	return slices.DeleteFunc(newest, (*api.SettingsChange).GetHeld)
}

// firstToLack returns the first stage that runs with an older version of a secret.
func (svc *Service) firstToLack(version *api.SecretRef) (stage int, lacks bool) {
	for stage := range svc.Stages {
		if now := versionIn(svc.StableIn(stage).GetRun(), version.GetName()); now != nil && now.Version < version.Version {
			return stage, true
		}
	}
	return 0, false
}

// awaitsNarrowerFile reports whether the newest file gives a secret to fewer hosts than a release does that some stage runs, or that a verdict
// could return it to. That release can take no new version, so none goes out until every stage has the file.
func (svc *Service) awaitsNarrowerFile(secret string) bool {
	settled := svc.StableIn(svc.lastStage()).GetSequence()
	return slices.ContainsFunc(svc.Good(), func(r *api.Release) bool { return r.Sequence >= settled && svc.shutsOut(r.Run, nil, secret) })
}

// LastTry returns the newest rollout that has brought a version of a secret to a stage, or nil.
func (svc *Service) LastTry(stage int, change *api.SettingsChange) *api.Rollout {
	for _, r := range slices.Backward(svc.Rollouts) {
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
func (svc *Service) awaitsThaw(stage int, change *api.SettingsChange) bool {
	r := svc.LastTry(stage, change)
	rolledBack := r.GetEnding().GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK
	return svc.FrozenBecause != "" && rolledBack && (r.PausedBy != "" || r.Ending.Cause == api.Cause_CAUSE_ABORTED || r.Ending.Reason == whyInterrupted)
}

func (s *State) withVersionsOf(r *api.Release, changes ...*api.SettingsChange) *api.Release {
	return withVersions(r, func(ref *api.SecretRef) *api.Secret {
		if i := slices.IndexFunc(changes, func(c *api.SettingsChange) bool { return c.Secret.Name == ref.Name }); i >= 0 {
			return s.secret(changes[i].Secret.Id)
		}
		return nil
	})
}

// rotate starts a stage's due rotation. In the first stage that makes a new release. In a later one it keeps the sequence of the stable
// release, so that the releases at the gate stay ahead of it.
func (s *State) rotate(svc *Service, order *api.Rotate) (*api.Rollout, error) {
	due, stage := s.DueRotations(svc), int(order.Stage)
	i := slices.IndexFunc(due, func(r Rotation) bool { return r.Stage == stage })
	if i < 0 || order.Revision != svc.SettingsRevision || svc.Running() != nil {
		return nil, reject(Conflict, "the secrets of revision %d of %s cannot roll out now", order.Revision, svc.Name())
	}
	changes := due[i].Changes
	release := s.withVersionsOf(svc.StableIn(stage), changes...)
	if stage == 0 {
		release.Sequence = svc.LastSequence + 1
		release.SettingsRevision = max(release.SettingsRevision, changes[len(changes)-1].Revision)
	}
	r, err := s.newRollout(svc, stage, changes[len(changes)-1].Author, release)
	if err != nil {
		return nil, err
	}
	if r.SettingsOnly = true; stage == 0 {
		svc.accept(r, changes)
	} else {
		svc.addRollout(r)
	}
	return r, nil
}

// recordRotation follows the success of a rotation, and reports whether it has dealt with it. Nothing goes to the next gate.
func (s *State) recordRotation(svc *Service, r *api.Rollout) bool {
	if !fleet.IsRotation(r) || s.Version() < rotatesStagesFrom {
		return false
	}
	stage := svc.Stages[r.StageIndex]
	stage.Good = slices.Insert(slices.DeleteFunc(stage.Good, func(good *api.Release) bool { return good.Sequence == r.Release.Sequence }), 0, r.Release)
	stage.Reverted = svc.withRevertedCommits(stage.Good)
	return true
}

// failRotation carries out a verdict on the running rotation. Its versions leave every stage, and no code is touched.
func (s *State) failRotation(svc *Service, w withdrawal) {
	s.endRolledBack(svc, w.decided, w.cause, w.reason)
	versions := fleet.NewVersions(w.bad)
	var changes []*api.SettingsChange
	for _, bad := range versions {
		before := versionIn(w.bad.Previous.Run, bad.Name)
		s.takeVersionAway(svc, w, bad, cmp.Or(s.versionBefore(svc, bad), &api.Secret{Name: bad.Name, Version: before.Version, Id: before.Id}))
		if change := svc.changeOf(bad.Id); change != nil {
			changes = append(changes, change)
		}
	}
	svc.rejectChanges(changes, w.bad, false)
}

// abortRotation follows an abort. The first stage's rejects its versions. After a later stage's, the earlier stages keep them.
func (svc *Service) abortRotation(r *api.Rollout, operator string) {
	if r.StageIndex > 0 {
		svc.addFreeze(operator, fmt.Sprintf("rollout %s was %s", r.Id, r.Ending.Reason))
		return
	}
	svc.rejectChanges(slices.DeleteFunc(slices.Clone(svc.Changes), func(c *api.SettingsChange) bool { return c.Rollout != r.Id }), r, true)
}

// checkEndsNoRotation refuses an order about code if it would end a rotation, and so take a version away from hosts that have it.
func (svc *Service) checkEndsNoRotation() error {
	r := svc.Running()
	if !fleet.IsRotation(r) || len(r.Waves) == 0 {
		return nil
	}
	version := fleet.NewVersions(r)[0]
	return reject(Conflict, "rollout %[1]s is giving hosts version %[2]d of secret %[3]s, and this would take that away again: "+
		"wait for it with `fleetwave watch %[1]s` or, to take the secret back too, run `fleetwave abort %[1]s` and then this again", r.Id, version.Version, version.Name)
}

// giveGatesTheirSecrets gives each waiting release the versions of the stage that it is to enter. For a secret that is new there, that is
// the version of the nearest stage before.
func (s *State) giveGatesTheirSecrets(svc *Service) {
	if s.Version() < rotatesStagesFrom {
		return
	}
	for stage, gate := range svc.Stages {
		ahead := svc.StableIn(stage)
		gate.Waiting = slices.DeleteFunc(gate.Waiting, func(w *api.WaitingRelease) bool {
			if len(fleet.SecretRefs(w.Release.Run)) == 0 {
				return false
			}
			w.Release = withVersions(w.Release, func(ref *api.SecretRef) *api.Secret { return s.versionAtGate(svc, stage, w.Release.Run, ref) })
			bringsNothing := w.Release.Id == ahead.GetId() && fleet.IsRotation(svc.Rollout(w.Release.Rollout))
			ahead = w.Release
			return bringsNothing
		})
	}
}

// versionAtGate returns nil if the waiting release is to keep the version that it has.
func (s *State) versionAtGate(svc *Service, stage int, waiting *api.Run, ref *api.SecretRef) *api.Secret {
	var version *api.SecretRef
	for i := stage; i >= 0 && version == nil; i-- {
		version = versionIn(svc.StableIn(i).GetRun(), ref.Name)
	}
	switch {
	case version == nil:
		return nil
	case version.Version < ref.Version && svc.changeOf(ref.Id).GetHeld():
		return nil
	case version.Version > ref.Version && (svc.changeOf(version.Id).GetHeld() && !svc.stageHas(stage, version) || svc.shutsOut(waiting, svc.StableIn(stage).GetRun(), ref.Name)):
		return nil
	}
	return &api.Secret{Version: version.Version, Id: version.Id, Binary: s.secret(version.Id).GetBinary()}
}

func (svc *Service) stageHas(stage int, version *api.SecretRef) bool {
	return versionIn(svc.StableIn(stage).GetRun(), version.Name).GetId() == version.Id
}

// LostSecret returns the name of a secret whose version in a release neither the controllers nor the hosts of a stage have, or is empty.
func (s *State) LostSecret(svc *Service, stage int, r *api.Release) string {
	for _, ref := range fleet.SecretRefs(r.Run) {
		if s.secret(ref.Id) == nil && !svc.stageHas(stage, ref) {
			return ref.Name
		}
	}
	return ""
}

// ReplacedLostSecret returns the name of a secret whose version in a rollout's release has been lost, and which has been set again since.
// It is empty if there is none. A host that lacks the lost version would keep that rollout, and so the new version, waiting until the deadline.
func (s *State) ReplacedLostSecret(svc *Service, r *api.Rollout) string {
	for _, ref := range fleet.SecretRefs(r.Release.Run) {
		if s.secret(ref.Id) != nil {
			continue
		}
		for _, due := range s.DueRotations(svc) {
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
func (svc *Service) pastRotations(r *api.Rollout) *api.Rollout {
	for fleet.IsRotation(r) && svc.Rollout(r.Previous.Rollout) != nil {
		r = svc.Rollout(r.Previous.Rollout)
	}
	return r
}

// codeSequence returns the sequence with which a release's code has entered the first stage, before any rotations. The release may be nil.
func (svc *Service) codeSequence(r *api.Release) uint64 {
	rollout := svc.pastRotations(svc.Rollout(r.GetRollout()))
	if fleet.IsRotation(rollout) {
		return rollout.Previous.Sequence
	}
	return cmp.Or(rollout.GetRelease(), r).GetSequence()
}

// IsStableIn reports whether a stage runs a release, or what rotations have made of it.
func (svc *Service) IsStableIn(stage int, r *api.Release) bool {
	return svc.codeSequence(svc.StableIn(stage)) == svc.codeSequence(r)
}

// OlderSecretsIn returns the names of the secrets of which the first stage has a newer version than another.
func (svc *Service) OlderSecretsIn(stage int) (names []string) {
	for _, ref := range fleet.SecretRefs(svc.StableIn(stage).GetRun()) {
		if ref.Version < versionIn(svc.Stable().GetRun(), ref.Name).GetVersion() && !slices.Contains(names, ref.Name) {
			names = append(names, ref.Name)
		}
	}
	return names
}

// followRotationThroughIncident has the versions of a rotation that met an incident take turns. None can be rejected now, and the cure may be
// one of them or all together.
func (svc *Service) followRotationThroughIncident(r *api.Rollout) {
	versions := fleet.NewVersions(r)
	for _, version := range versions {
		if change := svc.changeOf(version.Id); change != nil {
			change.Alone = len(versions) > 1
		}
	}
}
