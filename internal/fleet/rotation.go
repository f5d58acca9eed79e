package fleet

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// WithoutVersions returns a copy of a run section as its file has it, with the names of its secrets and not their versions.
func WithoutVersions(run *api.Run) *api.Run {
	run = proto.CloneOf(run)
	for _, ref := range SecretRefs(run) {
		ref.Version, ref.Id = 0, ""
	}
	return run
}

// IsRotation reports whether a rollout brings new versions of secrets, and nothing else.
func IsRotation(r *api.Rollout) bool {
	return r.GetSettingsOnly() && len(NewVersions(r)) > 0 && proto.Equal(WithoutVersions(r.Release.Run), WithoutVersions(r.Previous.Run))
}

// NewVersions returns the versions that a rollout gives to hosts in place of others, one for each secret.
func NewVersions(r *api.Rollout) (versions []*api.SecretRef) {
	former := SecretRefs(r.GetPrevious().GetRun())
	for _, ref := range SecretRefs(r.GetRelease().GetRun()) {
		replaces := func(old *api.SecretRef) bool { return old.Name == ref.Name && old.Id != ref.Id }
		listed := func(other *api.SecretRef) bool { return other.Name == ref.Name }
		if slices.ContainsFunc(former, replaces) && !slices.ContainsFunc(versions, listed) {
			versions = append(versions, ref)
		}
	}
	return versions
}
