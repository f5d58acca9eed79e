package track

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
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

// Summarise notes what KeepSettings needs to know of the record, before a keep changes that. interrupted is the release that the first stage
// was getting in the last goal, or nil, and inRollout says that the goal shows a rollout in any stage.
func (tr *Track) Summarise(interrupted *api.Release, inRollout bool) recordSummary {
	recorded := recordSummary{
		lastSequence: tr.LastSequence, stableBuild: tr.Stable().GetBuild(), running: tr.Running(), interrupted: interrupted, inRollout: inRollout,
	}
	for _, r := range tr.KeptReleases() {
		recorded.files = append(recorded.files, r.Run)
	}
	for _, c := range tr.Changes {
		if c.Run != nil && c.Revision <= tr.Loss.KnownRevision {
			recorded.files = append(recorded.files, c.Run)
		}
	}
	return recorded
}

// KeepSettings gives each change to the settings the fate that the last goal shows. recorded is what Summarise returned before the
// stages got the releases of that goal.
func (tr Editor) KeepSettings(last *api.Goal, recorded recordSummary) {
	newest := cmp.Or(recorded.interrupted, tr.Stable())
	if newest == nil {
		return
	}
	var since []*api.SettingsChange // These were made after the loss, and so are newer than all in the goal.
	before := tr.Changes
	tr.Changes = nil
	for _, c := range before {
		if c.Revision > tr.Loss.KnownRevision {
			since = append(since, c)
		} else if tr.settleChange(c, last, recorded) {
			tr.Changes = append(tr.Changes, c)
		}
	}
	for _, r := range slices.Backward(tr.Good()) {
		if r.Sequence > recorded.lastSequence {
			tr.recordLostChanges(r, api.SettingsChange_STATE_SHIPPED)
		}
	}
	if newest != tr.Stable() {
		tr.recordLostChanges(newest, api.SettingsChange_STATE_WAITING)
	}
	tr.recordLostRejection(last.GetStops().GetRejected())
	for _, c := range since {
		if repeats := c.Run != nil && (hasChange(newest, c) && sameFile(tr.latestApplied().GetRun(), c.Run) || tr.staysOut(c)); !repeats {
			tr.addChange(c)
		}
	}

	// The newest file becomes the service's own.
	if file := tr.latestApplied(); file != nil && !sameFile(file.Run, tr.Spec.Run) {
		spec := proto.CloneOf(tr.Spec)
		if spec.Run = proto.CloneOf(file.Run); pinKeptSecrets(spec, tr.registry.Secrets()) == nil {
			tr.Spec = spec
		}
	}
	tr.SettingsRevision = max(tr.SettingsRevision, newest.SettingsRevision)
	tr.queueSecretsSetAfterLoss()
	tr.Spec = proto.CloneOf(tr.Spec)
	tr.pinLostSecrets(tr.Spec.Run, tr.registry.Secrets())
}

// settleChange gives a change from before the loss the state that the goal shows. It returns false if a lost change has replaced it.
func (tr *Track) settleChange(c *api.SettingsChange, last *api.Goal, recorded recordSummary) (stays bool) {
	newest, carrier := cmp.Or(recorded.interrupted, tr.Stable()), tr.Rollout(c.Rollout)
	if hasChange(tr.Stable(), c) {
		if c.State != api.SettingsChange_STATE_SHIPPED || carrier.GetWithdrawal() != nil {
			good := tr.Good()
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
		now := VersionIn(newest.Run, c.Secret.Name)
		if now.GetVersion() >= c.Secret.Version {
			return c.State == api.SettingsChange_STATE_REJECTED
		}
		next := cmp.Or(VersionIn(last.UpcomingSecrets, c.Secret.Name), now)
		undone = next != nil && next.Id != c.Secret.Id
	} else if c.State == api.SettingsChange_STATE_WAITING {
		if !slices.ContainsFunc(recorded.files, func(known *api.Run) bool { return sameFile(known, newest.Run) }) {
			return false
		}
		undone = tr.hasHadItsTurn(c, recorded)
	} else {
		undone = carrier.GetWithdrawal() != nil || c.Sequence > tr.Stable().GetSequence()
	}
	if undone {
		c.State, c.Rollout = api.SettingsChange_STATE_REJECTED, cmp.Or(c.Rollout, newest.Rollout)
	}
	return true
}

// hasHadItsTurn reports whether a file that waits in the record has gone out since. If hosts do not have it, it has been undone.
func (tr *Track) hasHadItsTurn(file *api.SettingsChange, recorded recordSummary) bool {
	newest := cmp.Or(recorded.interrupted, tr.Stable())
	laterBuild := newest.Sequence > recorded.lastSequence && newest.Build != recorded.stableBuild && newest.Build != recorded.running.GetRelease().GetBuild()
	carried := recorded.running != nil && file.Rollout == recorded.running.Id
	unhindered := !file.Held && tr.Loss.Froze && !recorded.inRollout
	return laterBuild || carried || unhindered
}

// recordLostChanges adds the changes that a lost release has brought, so that a rollback can reject them.
func (tr Editor) recordLostChanges(r *api.Release, state api.SettingsChange_State) {
	changes := []*api.SettingsChange{{Run: r.Run}}
	for _, ref := range fleet.SecretRefs(r.Run) {
		changes = append(changes, &api.SettingsChange{Secret: &api.SecretRef{Name: ref.Name, Version: ref.Version, Id: ref.Id}})
	}
	previous := lists.At(tr.Good(), slices.IndexFunc(tr.Good(), func(good *api.Release) bool { return good.Sequence < r.Sequence }))
	for _, c := range changes {
		known := slices.ContainsFunc(tr.Changes, func(other *api.SettingsChange) bool { return sameSubject(other, c) && other.Sequence == r.Sequence })
		if !known && !hasChange(previous, c) {
			c.Revision, c.Author, c.Made, c.State, c.Rollout, c.Sequence = r.SettingsRevision, "unknown", tr.registry.Now(), state, r.Rollout, r.Sequence
			if state == api.SettingsChange_STATE_WAITING && c.Secret != nil && !slices.ContainsFunc(tr.registry.Secrets(), func(kept *api.Secret) bool { return kept.Id == c.Secret.Id }) {
				c.State = api.SettingsChange_STATE_REJECTED // Its value is lost, so it cannot go out again.
			}
			tr.Changes = append(tr.Changes, c)
		}
	}
}

// recordLostRejection adds the file that had been rejected last, which may be nil, so that it stays out if it is applied again.
func (tr Editor) recordLostRejection(file *api.RejectedFile) {
	if file == nil || tr.staysOut(&api.SettingsChange{Run: file.Run}) {
		return
	}
	tr.SettingsRevision = max(tr.SettingsRevision, file.Revision)
	tr.addChange(&api.SettingsChange{
		Run: file.Run, Revision: file.Revision, Author: "unknown", Made: tr.registry.Now(), Held: file.Held, State: api.SettingsChange_STATE_REJECTED, Rollout: file.Rollout,
	})
}

// queueSecretsSetAfterLoss makes the changes that setSecret could not, for lack of the service.
func (tr Editor) queueSecretsSetAfterLoss() {
	for _, secret := range tr.registry.Secrets() {
		isNewest := secret.SetAfterLoss && secret == fleet.NewestSecret(tr.registry.Secrets(), tr.Name(), secret.Name)
		if isNewest && secret.ForgeUrl == "" && tr.changeOf(secret.Id) == nil {
			tr.SettingsRevision++
			tr.enqueue(secret.SetBy, &api.SettingsChange{Secret: &api.SecretRef{Name: secret.Name, Version: secret.Version, Id: secret.Id}, Held: secret.Held})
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
func (tr *Track) pinLostSecrets(run *api.Run, kept []*api.Secret) {
	for _, ref := range fleet.SecretRefs(run) {
		for _, c := range slices.Backward(tr.Changes) {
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
