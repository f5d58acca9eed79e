package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file ends a plain keep. It finds the fate of each change on record by comparing its content with the last goal's. Revisions would
// not do: a held change ships after later ones, and a rollback returns to an earlier one.

// A recordSummary is what a service's record had before keep.
type recordSummary struct {
	lastSequence uint64
	stableBuild  string
	running      *api.Rollout
	// interrupted is the release that the first stage was getting in the last goal, or nil. Its changes wait again.
	interrupted *api.Release
	// inRollout says that the last goal shows a rollout in any stage.
	inRollout bool
	// files are the run sections of its good releases and its changes.
	files []*api.Run
}

func (svc *Service) summarise() recordSummary {
	recorded := recordSummary{lastSequence: svc.LastSequence, stableBuild: svc.Stable().GetBuild(), running: svc.Running()}
	for _, r := range svc.keptReleases() {
		recorded.files = append(recorded.files, r.Run)
	}
	for _, c := range svc.Changes {
		if c.Run != nil && c.Revision <= svc.Loss.KnownRevision {
			recorded.files = append(recorded.files, c.Run)
		}
	}
	return recorded
}

func sameFile(a, b *api.Run) bool {
	return proto.Equal(fleet.WithoutVersions(a), fleet.WithoutVersions(b))
}

// hasChange reports whether a release, which may be nil, has what a change asks for.
func hasChange(r *api.Release, c *api.SettingsChange) bool {
	if c.Secret != nil {
		return versionIn(r.GetRun(), c.Secret.Name).GetId() == c.Secret.Id
	}
	return sameFile(r.GetRun(), c.Run)
}

// newestRelease returns the release that the first stage is getting, or else has, or nil.
func (svc *Service) newestRelease() *api.Release {
	if r := svc.Running(); r != nil && r.StageIndex == 0 {
		return r.Release
	}
	return svc.Stable()
}

func (s *State) keepSettings(svc *Service, last *api.Goal, recorded recordSummary) {
	newest := cmp.Or(recorded.interrupted, svc.Stable())
	if newest == nil {
		return
	}
	var since []*api.SettingsChange // These were made after the loss, and so are newer than all in the goal.
	before := svc.Changes
	svc.Changes = nil
	for _, c := range before {
		if c.Revision > svc.Loss.KnownRevision {
			since = append(since, c)
		} else if svc.settleChange(c, last, recorded) {
			svc.Changes = append(svc.Changes, c)
		}
	}
	for _, r := range slices.Backward(svc.Good()) {
		if r.Sequence > recorded.lastSequence {
			s.recordLostChanges(svc, r, api.SettingsChange_STATE_SHIPPED)
		}
	}
	if newest != svc.Stable() {
		s.recordLostChanges(svc, newest, api.SettingsChange_STATE_WAITING)
	}
	for _, c := range since {
		if repeats := hasChange(newest, c) && c.Run != nil && sameFile(svc.latestApplied().GetRun(), c.Run); !repeats {
			svc.addChange(c)
		}
	}

	// The newest file becomes the service's own.
	if file := svc.latestApplied(); file != nil && !sameFile(file.Run, svc.Spec.Run) {
		spec := proto.CloneOf(svc.Spec)
		if spec.Run = proto.CloneOf(file.Run); pinKeptSecrets(spec, s.data.Secrets) == nil {
			svc.Spec = spec
		}
	}
	svc.SettingsRevision = max(svc.SettingsRevision, newest.SettingsRevision)
	s.queueSecretsSetAfterLoss(svc)
	svc.Spec = proto.CloneOf(svc.Spec)
	svc.pinLostSecrets(svc.Spec.Run, s.data.Secrets)
}

// settleChange gives a change from before the loss the state that the goal shows. It returns false if a lost change has replaced it.
func (svc *Service) settleChange(c *api.SettingsChange, last *api.Goal, recorded recordSummary) (stays bool) {
	newest, carrier := cmp.Or(recorded.interrupted, svc.Stable()), svc.Rollout(c.Rollout)
	if hasChange(svc.Stable(), c) {
		if c.State != api.SettingsChange_STATE_SHIPPED || carrier.GetWithdrawal() != nil {
			good := svc.Good()
			for i := 0; i < len(good) && hasChange(good[i], c); i++ {
				c.State, c.Rollout, c.Sequence = api.SettingsChange_STATE_SHIPPED, good[i].Rollout, good[i].Sequence
			}
		}
		return true
	}
	if hasChange(newest, c) {
		c.State, c.Rollout, c.Sequence = api.SettingsChange_STATE_WAITING, newest.Rollout, newest.Sequence
		return true
	}

	var undone bool
	if c.Secret != nil {
		now := versionIn(newest.Run, c.Secret.Name)
		if now.GetVersion() >= c.Secret.Version {
			return c.State == api.SettingsChange_STATE_REJECTED
		}
		next := cmp.Or(versionIn(last.UpcomingSecrets, c.Secret.Name), now)
		undone = next != nil && next.Id != c.Secret.Id
	} else if c.State == api.SettingsChange_STATE_WAITING {
		if !slices.ContainsFunc(recorded.files, func(known *api.Run) bool { return sameFile(known, newest.Run) }) {
			return false
		}
		undone = svc.hasHadItsTurn(c, recorded)
	} else {
		undone = carrier.GetWithdrawal() != nil || c.Sequence > svc.Stable().GetSequence()
	}
	if undone {
		c.State, c.Rollout = api.SettingsChange_STATE_REJECTED, cmp.Or(c.Rollout, newest.Rollout)
	}
	return true
}

// hasHadItsTurn reports whether a file that waits in the record has gone out since. If hosts do not have it, it has been undone.
func (svc *Service) hasHadItsTurn(file *api.SettingsChange, recorded recordSummary) bool {
	newest := cmp.Or(recorded.interrupted, svc.Stable())
	laterBuild := newest.Sequence > recorded.lastSequence && newest.Build != recorded.stableBuild && newest.Build != recorded.running.GetRelease().GetBuild()
	carried := recorded.running != nil && file.Rollout == recorded.running.Id
	unhindered := !file.Held && svc.Loss.Froze && !recorded.inRollout
	return laterBuild || carried || unhindered
}

// recordLostChanges adds the changes that a lost release has brought, so that a rollback can reject them.
func (s *State) recordLostChanges(svc *Service, r *api.Release, state api.SettingsChange_State) {
	changes := []*api.SettingsChange{{Run: r.Run}}
	for _, ref := range fleet.SecretRefs(r.Run) {
		changes = append(changes, &api.SettingsChange{Secret: &api.SecretRef{Name: ref.Name, Version: ref.Version, Id: ref.Id}})
	}
	previous := at(svc.Good(), slices.IndexFunc(svc.Good(), func(good *api.Release) bool { return good.Sequence < r.Sequence }))
	for _, c := range changes {
		known := slices.ContainsFunc(svc.Changes, func(other *api.SettingsChange) bool { return sameSubject(other, c) && other.Sequence == r.Sequence })
		if !known && !hasChange(previous, c) {
			c.Revision, c.Author, c.Made, c.State, c.Rollout, c.Sequence = r.SettingsRevision, "unknown", s.data.Now, state, r.Rollout, r.Sequence
			if state == api.SettingsChange_STATE_WAITING && c.Secret != nil && !slices.ContainsFunc(s.data.Secrets, func(kept *api.Secret) bool { return kept.Id == c.Secret.Id }) {
				c.State = api.SettingsChange_STATE_REJECTED // Its value is lost, so it cannot go out again.
			}
			svc.Changes = append(svc.Changes, c)
		}
	}
}

// queueSecretsSetAfterLoss makes the changes that setSecret could not, for lack of the service.
func (s *State) queueSecretsSetAfterLoss(svc *Service) {
	for _, secret := range s.data.Secrets {
		isNewest := secret.SetAfterLoss && secret == fleet.NewestSecret(s.data.Secrets, svc.Name(), secret.Name)
		if isNewest && secret.ForgeUrl == "" && svc.changeOf(secret.Id) == nil {
			svc.SettingsRevision++
			s.enqueue(svc, secret.SetBy, &api.SettingsChange{Secret: &api.SecretRef{Name: secret.Name, Version: secret.Version, Id: secret.Id}, Held: secret.Held})
		}
	}
}

// pinKeptSecrets is fleet.PinSecrets for a file that has been accepted before. A secret of which only hosts still have a version stays as it is.
func pinKeptSecrets(spec *api.Service, kept []*api.Secret) error {
	var lost []*api.Secret
	for _, ref := range fleet.SecretRefs(spec.Run) {
		if ref.Id != "" && fleet.NewestSecret(kept, spec.Name, ref.Name) == nil {
			lost = append(lost, &api.Secret{Service: spec.Name, Name: ref.Name, Version: ref.Version, Id: ref.Id})
		}
	}
	return fleet.PinSecrets(spec, append(lost, kept...))
}

// pinLostSecrets points references at the versions that only hosts still have, where those are the newest.
func (svc *Service) pinLostSecrets(run *api.Run, kept []*api.Secret) {
	for _, ref := range fleet.SecretRefs(run) {
		for _, c := range slices.Backward(svc.Changes) {
			if c.Secret.GetName() != ref.Name {
				continue
			}
			if c.Secret.Version >= ref.Version && !slices.ContainsFunc(kept, func(secret *api.Secret) bool { return secret.Id == c.Secret.Id }) {
				ref.Version, ref.Id = c.Secret.Version, c.Secret.Id
			}
			break
		}
	}
}
