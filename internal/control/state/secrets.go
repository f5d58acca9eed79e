package state

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxSecretStoreBytes limits all of the fleet's secrets together, since they are in every snapshot.
const maxSecretStoreBytes = 32 << 20

// PinSecrets points a service's references at the newest version of each secret, in place.
func (s *State) PinSecrets(spec *api.Service) error {
	if err := fleet.PinSecrets(spec, s.Secrets()); err != nil {
		return rejection.Invalidf("%v", err)
	}
	return nil
}

// setSecret carries out an order to give a secret a value.
func (s *State) setSecret(cmd *api.Command, secret *api.Secret) Result {
	if err := s.checkMaySetSecret(cmd, secret); err != nil {
		return Result{Err: err}
	}
	unchanged := s.hasValueAlready(cmd, secret)
	if !unchanged {
		if err := s.addVersion(cmd, secret); err != nil {
			return Result{Err: err}
		}
	}
	return Result{SecretVersion: fleet.NewestSecret(s.Secrets(), secret.Service, secret.Name).Version, SecretUnchanged: unchanged}
}

// hasValueAlready reports whether the newest version of a secret has the value that an order gives it, so that there is nothing to do.
// After a restore, hosts may have a newer version than the controllers.
func (s *State) hasValueAlready(cmd *api.Command, secret *api.Secret) bool {
	newest := fleet.NewestSecret(s.Secrets(), secret.Service, secret.Name)
	if newest == nil || newest.Id != cmd.SameSecret {
		return false
	}
	svc, err := s.Service(secret.Service)
	if err != nil {
		return s.HasEveryDurableEntry()
	}
	return svc.IsNewestVersion(newest, cmd.Retry)
}

// addVersion adds a version of a secret. If the service's settings use that secret, they get a new revision.
func (s *State) addVersion(cmd *api.Command, secret *api.Secret) error {
	if err := errors.Join(fleet.CheckName("the service", secret.Service), fleet.CheckName("the name", secret.Name)); err != nil {
		return rejection.Invalidf("%v", err)
	}
	if proto.Size(&api.Snapshot{Secrets: s.Secrets()}) > maxSecretStoreBytes {
		return rejection.Conflictf("the fleet's secrets take %d MiB, which is the limit: delete some", maxSecretStoreBytes>>20)
	}
	svc, _ := s.Service(secret.Service)
	if !cmd.RollOut && svc != nil && track.VersionIn(svc.Stable().GetRun(), secret.Name) != nil {
		return rejection.Invalidf("a new version of secret %s rolls out by itself, and cannot be held for a build: leave out --hold or, in the API, set roll_out. "+
			"If only new code can use the value, give it a new name, and apply the file that uses that name with --hold", secret.Name)
	}
	secret = proto.CloneOf(secret)
	previous := fleet.NewestSecret(s.Secrets(), secret.Service, secret.Name)
	secret.Version, secret.ForgeUrl = previous.GetVersion()+1, previous.GetForgeUrl()
	secret.Set, secret.SetBy = s.Now(), cmd.By
	secrets := append(slices.Clone(s.Secrets()), secret)

	if svc == nil && !s.HasEveryDurableEntry() {
		secret.SetAfterLoss = true
	} else if svc != nil {
		if err := svc.editTrack().QueueSecret(secret, secrets); err != nil {
			return err
		}
		s.refresh(svc)
	}
	s.Data().Secrets = secrets
	s.dropSecrets(func(old *api.Secret) bool {
		isReplaced := old != secret && old.Service == secret.Service && old.Name == secret.Name
		return isReplaced && (svc == nil || !svc.UsesSecret(old) && !svc.AwaitsSecret(old))
	})
	s.Record(cmd.By, "set secret %s of %s, to version %d%s", secret.Name, secret.Service, secret.Version, fleet.Suffix(": ", cmd.Reason))
	return nil
}

func (s *State) deleteSecret(by string, req *api.DeleteSecretRequest) error {
	named := func(secret *api.Secret) bool { return secret.Service == req.Service && secret.Name == req.Name }
	if !slices.ContainsFunc(s.Secrets(), named) {
		return rejection.NotFoundf("%s has no secret called %s: see `fleetwave secret list`", req.Service, req.Name)
	}
	svc, _ := s.Service(req.Service)
	if svc != nil && svc.Loss != nil {
		return rejection.Conflictf("the hosts of %s may use secret %s in a release that the controllers have lost: run `fleetwave keep %[1]s` first", req.Service, req.Name)
	}
	offered := svc != nil && slices.ContainsFunc(svc.EarlierReleases(), func(r *api.Release) bool { return track.VersionIn(r.Run, req.Name) != nil })
	if offered || slices.ContainsFunc(s.Secrets(), func(secret *api.Secret) bool { return named(secret) && svc != nil && svc.UsesSecret(secret) }) {
		return rejection.Conflictf("secret %s is used by the settings of %s, or by one of the releases that a rollback could return to", req.Name, req.Service)
	}
	if svc != nil && fleet.SendsToSite(svc.Spec, req.Name) {
		return rejection.Conflictf("secret %s is used by source.forge or rollout.compare of %s", req.Name, req.Service)
	}
	s.dropSecrets(named)
	if svc != nil {
		svc.Changes = slices.DeleteFunc(svc.Changes, func(change *api.SettingsChange) bool { return change.Secret.GetName() == req.Name })
		s.refresh(svc)
	}
	s.Record(by, "deleted secret %s of %s", req.Name, req.Service)
	return nil
}

// ageSecrets follows a loss, in which any secret may have been replaced.
func (s *State) ageSecrets() {
	s.Data().Secrets = slices.Clone(s.Secrets())
	for i, secret := range s.Secrets() {
		if secret.SetAfterLoss {
			s.Data().Secrets[i] = proto.CloneOf(secret)
			s.Data().Secrets[i].SetAfterLoss = false
		}
	}
}

// dropSecrets replaces the list instead of changing it, because a dry run shares it with the real state.
func (s *State) dropSecrets(drop func(*api.Secret) bool) {
	s.Data().Secrets = slices.DeleteFunc(slices.Clone(s.Secrets()), drop)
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
	allowed := svc.SecretsOn(host)
	for _, secret := range s.Secrets() {
		if secret.Service == service && slices.Contains(ids, secret.Id) && slices.ContainsFunc(allowed, track.RefersTo(secret.Id)) {
			secrets = append(secrets, secret)
		}
	}
	return secrets
}
