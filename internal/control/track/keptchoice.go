package track

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// After a loss, an operator may send hosts to the releases on record, or to a build. This file holds that choice to the rules of the
// ordinary orders.

// BuildsChosenBy returns the builds to which a keep sends hosts in place of what they run.
func (tr *Track) BuildsChosenBy(req *api.KeepRequest) (builds []string) {
	if req.Build != "" {
		if build, err := branch.FindBuild(req.Build, tr.Builds); err == nil {
			builds = append(builds, build.Id)
		}
	}
	for _, r := range tr.StableReleases() {
		if req.Recorded && r != nil && !tr.RunsOnce() {
			builds = append(builds, r.Build)
		}
	}
	return builds
}

// CheckMayBeKept refuses a build that an order to ship would refuse for its own sake.
func (tr *Track) CheckMayBeKept(build *api.Build) error {
	release, _, err := tr.ReleaseOf(build, nil)
	if err == nil {
		release.Run = tr.ComingSettings()
		err = tr.CheckStep(Step{To: release, DespiteFreeze: true, LoseCommits: true})
	}
	if err != nil {
		return rejection.Conflictf("after a plain `fleetwave keep`, an order to ship that build would be answered: %v", err)
	}
	return nil
}

// KeepSecretsOf gives each stage's stable release the versions of its secrets that the stage's hosts have, unless it has newer ones.
func (tr Editor) KeepSecretsOf(onHosts []*api.Release) {
	for i, stage := range tr.Stages {
		if len(stage.Good) == 0 {
			continue
		}
		stage.Good[0] = WithVersions(stage.Good[0], func(ref *api.SecretRef) *api.Secret {
			now := VersionIn(onHosts[i].GetRun(), ref.Name)
			if setSince := tr.changeOf(ref.Id).GetRevision() > tr.Loss.KnownRevision; now == nil || setSince {
				return nil
			}
			return &api.Secret{Version: now.Version, Id: now.Id}
		})
	}
	for _, ref := range fleet.SecretRefs(onHosts[0].GetRun()) {
		if VersionIn(tr.Stable().GetRun(), ref.Name).GetId() == ref.Id {
			tr.recordKeptSecret(ref)
		}
	}
	tr.Spec = proto.CloneOf(tr.Spec)
	tr.pinLostSecrets(tr.Spec.Run, tr.registry.Secrets())
}

// recordKeptSecret puts a version on record as shipped, in place of the earlier ones that wait and before those that have been set since.
func (tr Editor) recordKeptSecret(ref *api.SecretRef) {
	stable := tr.Stable()
	tr.Changes = slices.DeleteFunc(tr.Changes, func(c *api.SettingsChange) bool {
		isEarlier := c.Secret.GetName() == ref.Name && c.Secret.Version < ref.Version
		return isEarlier && c.State == api.SettingsChange_STATE_WAITING
	})
	change := tr.changeOf(ref.Id)
	if change == nil {
		change = &api.SettingsChange{
			Secret: &api.SecretRef{Name: ref.Name, Version: ref.Version, Id: ref.Id}, Revision: tr.Loss.KnownRevision, Author: "unknown", Made: tr.registry.Now(),
		}
		since := slices.IndexFunc(tr.Changes, func(c *api.SettingsChange) bool { return c.Revision > tr.Loss.KnownRevision })
		if since < 0 {
			since = len(tr.Changes)
		}
		tr.Changes = slices.Insert(tr.Changes, since, change)
	}
	if change.State != api.SettingsChange_STATE_SHIPPED {
		change.State, change.Rollout, change.Sequence = api.SettingsChange_STATE_SHIPPED, stable.Rollout, stable.Sequence
	}
}
