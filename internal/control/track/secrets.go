package track

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file says which versions of secrets a track uses. The fleet's state keeps the versions themselves.

// QueueSecret has a new version of a secret go out, and may raise its number. secrets are all the versions that are kept, with this one.
func (tr Editor) QueueSecret(secret *api.Secret, secrets []*api.Secret) error {
	secret.Version = max(secret.Version, tr.highestVersion(secret.Name)+1)
	spec := proto.CloneOf(tr.Spec)
	if err := pinKeptSecrets(spec, secrets); err != nil {
		return rejection.Invalidf("%v", err)
	}
	tr.pinLostSecrets(spec.Run, secrets)
	if !proto.Equal(spec, tr.Spec) || VersionIn(tr.Stable().GetRun(), secret.Name) != nil || tr.Loss != nil {
		tr.Spec, tr.SettingsRevision = spec, tr.SettingsRevision+1
	}
	// It is queued even if the newest settings do not use the secret, since a rollback may bring back some that do.
	if secret.ForgeUrl == "" {
		tr.enqueue(secret.SetBy, &api.SettingsChange{Secret: &api.SecretRef{Name: secret.Name, Version: secret.Version, Id: secret.Id}})
	}
	return nil
}

// IsNewestVersion reports whether a kept version of a secret is the last that the track knows, so that to set its value again would change
// nothing. With retry, one that has been rejected would get another try.
func (tr *Track) IsNewestVersion(newest *api.Secret, retry bool) bool {
	change := tr.changeOf(newest.Id)
	retried := retry && change.GetState() == api.SettingsChange_STATE_REJECTED
	return tr.Loss == nil && tr.highestVersion(newest.Name) <= newest.Version && !retried && !change.GetHeld()
}

// UsesSecretCalled reports whether a host could be told to run settings with any version of a secret.
func (tr *Track) UsesSecretCalled(name string) bool {
	return slices.ContainsFunc(tr.liveSettings(), func(run *api.Run) bool {
		return slices.ContainsFunc(fleet.SecretRefs(run), func(ref *api.SecretRef) bool { return ref.Name == name })
	})
}

// highestVersion returns the highest version of a secret that the service names. A restore may have lost that version itself.
func (tr *Track) highestVersion(name string) uint32 {
	highest := max(VersionIn(tr.newestRelease().GetRun(), name).GetVersion(), VersionIn(tr.Spec.Run, name).GetVersion())
	for _, change := range tr.Changes {
		if change.Secret.GetName() == name {
			highest = max(highest, change.Secret.Version)
		}
	}
	return highest
}

// liveSettings returns all the settings that a host could be told to run.
func (tr *Track) liveSettings() []*api.Run {
	if tr.coming == nil { // A follower derives nothing beforehand.
		tr.coming = tr.ComingSettings()
	}
	runs := []*api.Run{tr.Spec.Run, tr.coming, tr.Running().GetRelease().GetRun()}
	for _, change := range tr.unheldChanges() {
		runs = append(runs, change.Run)
	}
	for _, release := range slices.Concat(tr.Good(), tr.laterReleases(), fleet.Releases(tr.Goal)) {
		runs = append(runs, release.Run)
	}
	return runs
}

// RefersTo returns a test for the references to one version of a secret.
func RefersTo(id string) func(*api.SecretRef) bool {
	return func(ref *api.SecretRef) bool { return ref.Id == id }
}

// UsesSecret reports whether hosts may need a version of a secret. From a loss until keep, that may be any.
func (tr *Track) UsesSecret(secret *api.Secret) bool {
	if tr.Loss != nil {
		return true
	}
	return slices.ContainsFunc(tr.liveSettings(), func(run *api.Run) bool {
		return slices.ContainsFunc(fleet.SecretRefs(run), RefersTo(secret.Id))
	})
}

// AwaitsSecret reports whether a version of a secret has yet to go out.
func (tr *Track) AwaitsSecret(secret *api.Secret) bool {
	return slices.ContainsFunc(tr.Changes, func(change *api.SettingsChange) bool {
		return change.Secret.GetId() == secret.Id && change.State == api.SettingsChange_STATE_WAITING
	})
}

// upcomingSecrets returns the variables of the newest settings, if those use other secrets than the stable release does.
// Hosts then fetch the secrets while they wait for their wave.
func (tr *Track) upcomingSecrets() *api.Run {
	next := tr.coming
	refs := fleet.SecretRefs(next)
	same := func(a, b *api.SecretRef) bool { return a.Id == b.Id }
	if tr.Deleted || len(refs) == 0 || slices.EqualFunc(refs, fleet.SecretRefs(tr.Stable().GetRun()), same) {
		return nil
	}
	return &api.Run{Secrets: next.Secrets, Overrides: next.Overrides}
}

// SecretsOn returns the secrets that a host with these labels may have.
func (tr *Track) SecretsOn(host *api.Node) (refs []*api.SecretRef) {
	if !fleet.Member(tr.Goal, host) {
		return nil
	}
	for _, run := range tr.liveSettings() {
		refs = append(refs, fleet.SecretsOn(run, host)...)
	}
	return refs
}
