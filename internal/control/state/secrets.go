package state

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxSecretStoreBytes limits all of the fleet's secrets together, since they are in every snapshot.
const maxSecretStoreBytes = 32 << 20

// Secrets returns the versions of secrets that are kept, oldest first. The state never has their values in the clear.
func (s *State) Secrets() []*api.Secret { return s.data.Secrets }

// PinSecrets points a service's references at the newest version of each secret, in place.
func (s *State) PinSecrets(spec *api.Service) error {
	if err := fleet.PinSecrets(spec, s.data.Secrets); err != nil {
		return reject(Invalid, "%v", err)
	}
	return nil
}

// setSecret carries out an order to give a secret a value.
func (s *State) setSecret(cmd *api.Command, secret *api.Secret) Result {
	unchanged := s.hasValueAlready(cmd, secret)
	if !unchanged {
		if err := s.addVersion(cmd, secret); err != nil {
			return Result{Err: err}
		}
	}
	return Result{SecretVersion: fleet.NewestSecret(s.data.Secrets, secret.Service, secret.Name).Version, SecretUnchanged: unchanged}
}

// hasValueAlready reports whether the newest version of a secret has the value that an order gives it, so that there is nothing to do.
// After a restore, hosts may have a newer version than the controllers.
func (s *State) hasValueAlready(cmd *api.Command, secret *api.Secret) bool {
	newest := fleet.NewestSecret(s.data.Secrets, secret.Service, secret.Name)
	if newest == nil || newest.Id != cmd.SameSecret {
		return false
	}
	svc, err := s.Service(secret.Service)
	if err != nil {
		return s.hasEveryDurableEntry()
	}
	change := svc.changeOf(newest.Id)
	retried := cmd.Retry && change.GetState() == api.SettingsChange_STATE_REJECTED
	return svc.Loss == nil && svc.highestVersion(secret.Name) <= newest.Version && !retried && !change.GetHeld()
}

// addVersion adds a version of a secret. If the service's settings use that secret, they get a new revision.
func (s *State) addVersion(cmd *api.Command, secret *api.Secret) error {
	if err := errors.Join(fleet.CheckName("the service", secret.Service), fleet.CheckName("the name", secret.Name)); err != nil {
		return reject(Invalid, "%v", err)
	}
	if proto.Size(&api.Snapshot{Secrets: s.data.Secrets}) > maxSecretStoreBytes {
		return reject(Conflict, "the fleet's secrets take %d MiB, which is the limit: delete some", maxSecretStoreBytes>>20)
	}
	svc, _ := s.Service(secret.Service)
	if !cmd.RollOut && svc != nil && versionIn(svc.Stable().GetRun(), secret.Name) != nil {
		return reject(Invalid, "a new version of secret %s rolls out by itself, and cannot be held for a build: leave out --hold or, in the API, set roll_out. "+
			"If only new code can use the value, give it a new name, and apply the file that uses that name with --hold", secret.Name)
	}
	secret = proto.CloneOf(secret)
	previous := fleet.NewestSecret(s.data.Secrets, secret.Service, secret.Name)
	secret.Version, secret.ForgeUrl = previous.GetVersion()+1, previous.GetForgeUrl()
	secret.Set, secret.SetBy = s.data.Now, cmd.By
	secrets := append(slices.Clone(s.data.Secrets), secret)

	if svc == nil && !s.hasEveryDurableEntry() {
		secret.SetAfterLoss = true
	} else if svc != nil {
		secret.Version = max(secret.Version, svc.highestVersion(secret.Name)+1)
		spec := proto.CloneOf(svc.Spec)
		if err := pinKeptSecrets(spec, secrets); err != nil {
			return reject(Invalid, "%v", err)
		}
		svc.pinLostSecrets(spec.Run, secrets)
		if !proto.Equal(spec, svc.Spec) || versionIn(svc.Stable().GetRun(), secret.Name) != nil || svc.Loss != nil {
			svc.Spec, svc.SettingsRevision = spec, svc.SettingsRevision+1
		}
		// It is queued even if the newest settings do not use the secret, since a rollback may bring back some that do.
		if secret.ForgeUrl == "" {
			s.enqueue(svc, cmd.By, &api.SettingsChange{Secret: &api.SecretRef{Name: secret.Name, Version: secret.Version, Id: secret.Id}})
		}
		s.refresh(svc)
	}
	s.data.Secrets = secrets
	s.dropSecrets(func(old *api.Secret) bool {
		return old != secret && old.Service == secret.Service && old.Name == secret.Name && !svc.usesSecret(old) && !svc.awaitsSecret(old)
	})
	s.record(cmd.By, "set secret %s of %s, to version %d", secret.Name, secret.Service, secret.Version)
	return nil
}

// highestVersion returns the highest version of a secret that the service names. A restore may have lost that version itself.
func (svc *Service) highestVersion(name string) uint32 {
	highest := max(versionIn(svc.newestRelease().GetRun(), name).GetVersion(), versionIn(svc.Spec.Run, name).GetVersion())
	for _, change := range svc.Changes {
		if change.Secret.GetName() == name {
			highest = max(highest, change.Secret.Version)
		}
	}
	return highest
}

func (s *State) deleteSecret(by string, req *api.DeleteSecretRequest) error {
	named := func(secret *api.Secret) bool { return secret.Service == req.Service && secret.Name == req.Name }
	if !slices.ContainsFunc(s.data.Secrets, named) {
		return reject(NotFound, "%s has no secret called %s: see `fleetwave secret list`", req.Service, req.Name)
	}
	svc, _ := s.Service(req.Service)
	if svc != nil && svc.Loss != nil {
		return reject(Conflict, "the hosts of %s may use secret %s in a release that the controllers have lost: run `fleetwave keep %[1]s` first", req.Service, req.Name)
	}
	offered := svc != nil && slices.ContainsFunc(svc.EarlierReleases(), func(r *api.Release) bool { return versionIn(r.Run, req.Name) != nil })
	if offered || slices.ContainsFunc(s.data.Secrets, func(secret *api.Secret) bool { return named(secret) && svc.usesSecret(secret) }) {
		return reject(Conflict, "secret %s is used by the settings of %s, or by one of the releases that a rollback could return to", req.Name, req.Service)
	}
	if svc != nil && fleet.SendsToSite(svc.Spec, req.Name) {
		return reject(Conflict, "secret %s is used by source.forge or rollout.compare of %s", req.Name, req.Service)
	}
	s.dropSecrets(named)
	if svc != nil {
		svc.Changes = slices.DeleteFunc(svc.Changes, func(change *api.SettingsChange) bool { return change.Secret.GetName() == req.Name })
		s.refresh(svc)
	}
	s.record(by, "deleted secret %s of %s", req.Name, req.Service)
	return nil
}

// ageSecrets follows a loss, in which any secret may have been replaced.
func (s *State) ageSecrets() {
	s.data.Secrets = slices.Clone(s.data.Secrets)
	for i, secret := range s.data.Secrets {
		if secret.SetAfterLoss {
			s.data.Secrets[i] = proto.CloneOf(secret)
			s.data.Secrets[i].SetAfterLoss = false
		}
	}
}

// dropSecrets replaces the list instead of changing it, because a dry run shares it with the real state.
func (s *State) dropSecrets(drop func(*api.Secret) bool) {
	s.data.Secrets = slices.DeleteFunc(slices.Clone(s.data.Secrets), drop)
}

// liveSettings returns all the settings that a host could be told to run. A nil service has none.
func (svc *Service) liveSettings() []*api.Run {
	if svc == nil {
		return nil
	}
	if svc.coming == nil { // A follower derives nothing beforehand.
		svc.coming = svc.comingSettings()
	}
	runs := []*api.Run{svc.Spec.Run, svc.coming, svc.Running().GetRelease().GetRun()}
	for _, change := range svc.unheldChanges() {
		runs = append(runs, change.Run)
	}
	for _, release := range slices.Concat(svc.Good(), svc.laterReleases(), fleet.Releases(svc.Goal)) {
		runs = append(runs, release.Run)
	}
	return runs
}

func refersTo(id string) func(*api.SecretRef) bool {
	return func(ref *api.SecretRef) bool { return ref.Id == id }
}

// usesSecret reports whether hosts may need a version of a secret. From a loss until keep, that may be any.
func (svc *Service) usesSecret(secret *api.Secret) bool {
	if svc != nil && svc.Loss != nil {
		return true
	}
	return slices.ContainsFunc(svc.liveSettings(), func(run *api.Run) bool {
		return slices.ContainsFunc(fleet.SecretRefs(run), refersTo(secret.Id))
	})
}

// awaitsSecret reports whether a version of a secret has yet to go out. The service may be nil.
func (svc *Service) awaitsSecret(secret *api.Secret) bool {
	return svc != nil && slices.ContainsFunc(svc.Changes, func(change *api.SettingsChange) bool {
		return change.Secret.GetId() == secret.Id && change.State == api.SettingsChange_STATE_WAITING
	})
}

// upcomingSecrets returns the variables of the newest settings, if those use other secrets than the stable release does.
// Hosts then fetch the secrets while they wait for their wave.
func (svc *Service) upcomingSecrets() *api.Run {
	next := svc.coming
	refs := fleet.SecretRefs(next)
	same := func(a, b *api.SecretRef) bool { return a.Id == b.Id }
	if svc.Deleted || len(refs) == 0 || slices.EqualFunc(refs, fleet.SecretRefs(svc.Stable().GetRun()), same) {
		return nil
	}
	return &api.Run{Secrets: next.Secrets, Overrides: next.Overrides}
}

// SecretsFor returns those of the named versions that a service's settings give to a host. It goes by the labels on
// record, and not by those in the caller's certificate, which may be out of date.
func (s *State) SecretsFor(caller *api.Node, service string, ids []string) (secrets []*api.Secret) {
	host := s.Node(caller.GetName())
	svc, _ := s.Service(service)
	known := host.GetRole() == api.Role_ROLE_HOST && bytes.Equal(host.PublicKey, caller.PublicKey) && !s.Revoked(host.PublicKey)
	if svc == nil || !known {
		return nil
	}
	allowed := svc.secretsOn(host)
	for _, secret := range s.data.Secrets {
		if secret.Service == service && slices.Contains(ids, secret.Id) && slices.ContainsFunc(allowed, refersTo(secret.Id)) {
			secrets = append(secrets, secret)
		}
	}
	return secrets
}

// secretsOn returns the secrets that a host with these labels may have.
func (svc *Service) secretsOn(host *api.Node) (refs []*api.SecretRef) {
	if !fleet.Member(svc.Goal, host) {
		return nil
	}
	for _, run := range svc.liveSettings() {
		refs = append(refs, fleet.SecretsOn(run, host)...)
	}
	return refs
}
