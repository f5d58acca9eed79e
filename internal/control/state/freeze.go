package state

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (s *State) freeze(svc *Service, by, reason string) error {
	if reason == "" {
		return reject(Invalid, "freezing a service needs a reason, for whoever wonders why nothing ships")
	}
	svc.FrozenBecause, svc.Next = by+": "+reason, nil
	if svc.Loss != nil {
		svc.Loss.Froze = false
	}
	s.record(by, "froze %s: %s", svc.Name(), reason)
	return nil
}

func (s *State) thaw(svc *Service, by string, order *api.ServiceOrder) error {
	hotfix, replacing := svc.hotfix(), ""
	switch {
	case svc.FrozenBecause == "" || hotfix == nil:
	case order.GetReplaceHotfix():
		replacing = ", letting commits replace build " + fleet.Short(hotfix.Build)
		svc.startFloor() // The fix may have been merged just now, and no commit from before it may ship.
	default:
		return reject(Conflict, "build %s of %s was shipped by hand and is no commit's, so the next commit would replace it: "+
			"once its fix is merged, or if it is not needed, run `fleetwave thaw %[2]s --replace-hotfix`", fleet.Short(hotfix.Build), svc.Name())
	}
	if svc.FrozenBecause != "" {
		svc.ThawedSeq = at(svc.Commits, len(svc.Commits)-1).GetSeq()
		s.settleFloor(svc)
	}
	svc.FrozenBecause = ""
	s.record(by, "thawed %s%s%s", svc.Name(), replacing, suffix(": ", order.GetReason()))
	return nil
}

// hotfix returns the release that hosts run or are getting, if the service ships from a branch and that has no commit with these bytes.
// One that the train has set out to replace before does not count. It is nil otherwise.
func (svc *Service) hotfix() *api.Release {
	if svc.Spec.Source == nil {
		return nil
	}
	for _, release := range []*api.Release{svc.Running().GetRelease(), svc.Stable()} {
		if release == nil || release.Commit != "" || svc.ContentsOf(release).tip != nil {
			continue
		}
		replaced := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			return r.ChosenBecause != "" && r.Release.Commit != "" && r.Release.Sequence > release.Sequence
		})
		if !replaced {
			return release
		}
	}
	return nil
}
