package state

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// settings returns the settings (the run section of the service file) for the next rollout. Each change to them is a
// revision. A rollout uses the newest revision. If that was withdrawn along with a release that contained it, the
// rollout uses the stable release's settings instead.
func (svc *Service) settings() *api.Run {
	if svc.SettingsWithdrawnWith != "" {
		return svc.Stable().Run
	}
	return svc.Spec.Run
}

// revisedBy reports whether applying these settings makes a new revision. Applying withdrawn settings again does, even
// if they are unchanged.
func (svc *Service) revisedBy(run *api.Run) bool {
	return svc.SettingsWithdrawnWith != "" || !proto.Equal(svc.Spec.Run, run)
}

// keepsChanges reports whether the newest settings still contain any of the changes between the release before and this
// release. If so, undoing the release must withdraw the settings, or the next rollout would bring the change back.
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
// first. If the settings are unchanged it returns none or, with orLast, those barred under the previous revision.
func (svc *Service) BarredUnderReplaced(run *api.Run, orLast bool) (builds []string) {
	revision := svc.SettingsRevision
	if !svc.revisedBy(run) {
		if !orLast {
			return nil
		}
		revision--
	}
	for _, bar := range svc.Bars {
		// A bar on a build with particular settings does not prevent running it with others.
		inTheWay := bar.OnlyRelease == "" || bar.OnlyRelease == fleet.ReleaseID(bar.Build, run)
		if bar.SettingsRevision == revision && inTheWay && !slices.Contains(builds, bar.Build) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}
