package track

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file chooses the earlier releases to which a host may go by itself.

// newestOtherBuild returns the first release of a list whose build is not that of its head, or nil.
func newestOtherBuild(good []*api.Release) *api.Release {
	return lists.At(good, slices.IndexFunc(good, func(r *api.Release) bool { return r.Build != good[0].Build }))
}

// fallbackIn returns a stage's newest good release with another build than its stable one, or else with other settings, or nil. It has
// the stable release's data, user and ports.
func (tr *Track) fallbackIn(stage int) *api.Release {
	stable := tr.StableIn(stage)
	good := slices.DeleteFunc(slices.Clone(tr.GoodIn(stage)), func(r *api.Release) bool { return fleet.Moved(stable.Run, r.Run) != "" })
	if r := newestOtherBuild(good); r != nil {
		return r
	}
	return lists.At(good, slices.IndexFunc(good, func(r *api.Release) bool { return r.Id != stable.Id && CodeOf(r) != CodeOf(stable) }))
}

// safeFallbackIn returns the fallback that a goal may name, or nil. It brings back neither a reverted commit nor a replaced secret.
func (tr *Track) safeFallbackIn(stage int) *api.Release {
	r := tr.fallbackIn(stage)
	if r == nil || slices.Contains(tr.Stages[stage].Reverted, r.Sequence) {
		return nil
	}
	versions := map[string]*api.Secret{}
	for _, ref := range fleet.SecretRefs(r.Run) {
		good := tr.GoodIn(stage)
		newest := good[slices.IndexFunc(good, func(r *api.Release) bool { return VersionIn(r.Run, ref.Name) != nil })]
		switch now := VersionIn(newest.Run, ref.Name); {
		case newest != good[0] && tr.hasReplaced(now):
			return nil // No host has been given the new value.
		case now.Id == ref.Id:
		case now.AsFile && !ref.AsFile, fleet.GivesSecretToMore(r.Run, newest.Run, ref.Name):
			return nil // The new value may not be text, or not be for these hosts.
		default:
			versions[ref.Name] = &api.Secret{Version: now.Version, Id: now.Id}
		}
	}
	if len(versions) == 0 {
		return r
	}
	return WithVersions(r, func(ref *api.SecretRef) *api.Secret { return versions[ref.Name] })
}

// hasReplaced reports whether a secret has a later version that is neither held nor rejected.
func (tr *Track) hasReplaced(ref *api.SecretRef) bool {
	return slices.ContainsFunc(tr.Changes, func(c *api.SettingsChange) bool {
		return c.Secret.GetName() == ref.Name && c.Secret.Version > ref.Version && !isHeld(c) && c.State != api.SettingsChange_STATE_REJECTED
	})
}

// olderGoodIn returns the ids of a stage's good releases beside an assigned one and its fallback. It names those that the stage would keep
// if the assigned one succeeded, so that a success takes none away. Like a fallback, none has a reverted commit.
// After those come the still older ones that hosts have asked for: see oldreleases.go.
func (tr *Track) olderGoodIn(stage int, assigned, fallback *api.Release) (ids []string) {
	seen := []string{assigned.GetId()}
	for _, r := range tr.GoodIn(stage) {
		if slices.Contains(seen, r.Id) || len(seen) == keptGoodReleases {
			continue
		}
		if seen = append(seen, r.Id); r.Id != fallback.GetId() && !slices.Contains(tr.Stages[stage].Reverted, r.Sequence) {
			ids = append(ids, r.Id)
		}
	}
	for _, r := range tr.Stages[stage].Named {
		if !slices.Contains(seen, r.Id) && r.Id != fallback.GetId() {
			ids = append(ids, r.Id)
		}
	}
	return ids
}
