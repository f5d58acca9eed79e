package state

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// settings returns how the next rollout is to run its build. A service's settings are its run section, and each change to
// them is a revision. Rollouts take the newest, unless that has been withdrawn: then they keep those of the stable release.
func (svc *Service) settings() *api.Run {
	if svc.SettingsWithdrawnWith != "" {
		return svc.Stable().Run
	}
	return svc.Spec.Run
}

// revisedBy reports whether applying these settings makes a new revision. Asking again for withdrawn ones does.
func (svc *Service) revisedBy(run *api.Run) bool {
	return svc.SettingsWithdrawnWith != "" || !proto.Equal(svc.Spec.Run, run)
}

// keepsChanges reports whether the newest settings still have any of the changes that a release made to the one before it.
func (svc *Service) keepsChanges(release, before *api.Release) bool {
	if release == nil || before == nil {
		return false
	}
	changedSince := changedKeys(release.Run, svc.Spec.Run)
	return slices.ContainsFunc(changedKeys(before.Run, release.Run),
		func(key string) bool { return !slices.Contains(changedSince, key) })
}

// changedKeys returns the keys of the run section that differ. Each variable counts by itself, as "env.NAME".
func changedKeys(from, to *api.Run) (keys []string) {
	fields := to.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if f := fields.Get(i); f.Name() != "env" && !from.ProtoReflect().Get(f).Equal(to.ProtoReflect().Get(f)) {
			keys = append(keys, strings.TrimSuffix(string(f.Name()), "_ms"))
		}
	}
	for _, envs := range [][2]map[string]string{{from.Env, to.Env}, {to.Env, from.Env}} {
		for name, value := range envs[0] {
			if other, ok := envs[1][name]; !ok || other != value {
				keys = append(keys, "env."+name)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// PendingSettings describes the newest settings, if they neither run nor are rolling out. Otherwise it returns nil.
func (svc *Service) PendingSettings() *api.PendingSettings {
	newest := svc.Stable()
	if r := svc.Running(); r != nil {
		newest = r.Release
	}
	if newest == nil || proto.Equal(newest.Run, svc.Spec.Run) {
		return nil
	}
	return &api.PendingSettings{
		Revision: svc.SettingsRevision, Changes: changedKeys(newest.Run, svc.Spec.Run), WithdrawnWith: svc.SettingsWithdrawnWith,
	}
}

// BarredUnderReplaced returns the builds that were barred under the revision that these settings would replace, oldest
// first. If they would replace none, orLast asks for those of the revision that was replaced last.
func (svc *Service) BarredUnderReplaced(run *api.Run, orLast bool) (builds []string) {
	revision := svc.SettingsRevision
	if !svc.revisedBy(run) {
		if !orLast {
			return nil
		}
		revision--
	}
	for _, bar := range svc.Bars {
		// A bar on one way of running a build is no obstacle to another.
		inTheWay := bar.OnlyRelease == "" || bar.OnlyRelease == fleet.ReleaseID(bar.Build, run)
		if bar.SettingsRevision == revision && inTheWay && !slices.Contains(builds, bar.Build) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}
