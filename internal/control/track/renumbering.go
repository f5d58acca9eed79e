package track

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Hosts and rules tell the newer of two settings or secrets by their numbers. What is changed between a loss and keep gets numbers that lost
// changes may have had, so keep raises them above all in the last goal.

// RenumberSinceLoss does that. The goal may be nil.
func (tr Editor) RenumberSinceLoss(last *api.Goal) {
	if last == nil {
		return
	}
	known, inGoal := tr.Loss.KnownRevision, fleet.Releases(last)
	highest := known
	for _, r := range inGoal {
		highest = max(highest, r.SettingsRevision)
	}
	tr.renumberSecrets(inGoal)
	raise := func(revision *uint32) {
		if *revision > known {
			*revision += highest - known
		}
	}
	for _, c := range tr.Changes {
		raise(&c.Revision)
		for i := range c.Contains {
			raise(&c.Contains[i])
		}
	}
	tr.SettingsRevision += highest - known
}

func (tr Editor) renumberSecrets(inGoal []*api.Release) {
	highest, onHosts := map[string]uint32{}, map[string]bool{} // by name, and by id
	for _, r := range inGoal {
		for _, ref := range fleet.SecretRefs(r.Run) {
			highest[ref.Name], onHosts[ref.Id] = max(highest[ref.Name], ref.Version), true
		}
	}
	tr.registry.Data().Secrets, tr.Spec = slices.Clone(tr.registry.Secrets()), proto.CloneOf(tr.Spec) // A dry run shares the secrets with the real state.
	refs := fleet.SecretRefs(tr.Spec.Run)
	for _, c := range tr.Changes {
		if c.Secret != nil {
			refs = append(refs, c.Secret)
		} else if c.Revision > tr.Loss.KnownRevision {
			c.Run = proto.CloneOf(c.Run)
			refs = append(refs, fleet.SecretRefs(c.Run)...)
		}
	}
	for i, secret := range tr.registry.Secrets() {
		change := tr.changeOf(secret.Id)
		setSince := change.GetRevision() > tr.Loss.KnownRevision || change == nil && secret.SetAfterLoss
		if secret.Service != tr.Name() || !setSince || onHosts[secret.Id] {
			continue
		}
		secret = proto.CloneOf(secret)
		secret.Version = max(secret.Version, highest[secret.Name]+1)
		tr.registry.Data().Secrets[i], highest[secret.Name] = secret, secret.Version
		for _, ref := range refs {
			if ref.Id == secret.Id {
				ref.Version = secret.Version
			}
		}
	}
}
