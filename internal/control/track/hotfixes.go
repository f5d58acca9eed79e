package track

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the orders about a hotfix, and starts its rollout. That is an ordinary one, as if its operator had shipped the build.
// Package branch keeps the train from undoing it.

// hotfixesFrom is the version of the state from which there are hotfixes. An older leader would ship the next commit over one.
const hotfixesFrom = 4

var refName = regexp.MustCompile(`^\w[\w./+@-]{0,199}$`)

// orderHotfix replaces the pending hotfix, if any. It ends a rollout of the train's at once, since the hotfix is on top of the stable release.
func (tr Editor) orderHotfix(cmd *api.Command, req *api.HotfixRequest) error {
	switch {
	case req.End:
		return tr.endHotfix(cmd.By, req)
	case tr.registry.Version() < hotfixesFrom:
		return rejection.Conflictf("a hotfix can be ordered once every controller has been upgraded")
	case !refName.MatchString(req.Ref):
		return rejection.Invalidf("%q is not the name of a branch or a tag", fleet.Clip(req.Ref, 200))
	case tr.Spec.Source == nil || tr.BuildsElsewhere():
		return rejection.Conflictf("builders do not build %s: build the fix yourself, and run `fleetwave ship`", tr.Name())
	case tr.Stable() == nil:
		return rejection.Conflictf("no release of %s has succeeded, so there is none to fix: merge the change", tr.Name())
	}
	stable, running := tr.Stable(), tr.Running()
	h := &api.Hotfix{
		Id: fleet.HotfixID(cmp.Or(cmd.Key, tr.NewRolloutID(req.Ref))), Ref: req.Ref, By: cmd.By, Reason: fleet.Line(req.Reason, fleet.MaxTroubleBytes),
		Ordered: tr.registry.Now(), OnBuild: stable.Build, Live: stable.Commit, OnTopOf: cmp.Or(stable.BuiltFrom, stable.Commit),
	}
	if h.From = h.OnTopOf; tr.HotfixIn(stable) != nil {
		earlier := tr.HotfixIn(stable)
		h.Live, h.OnTopOf, h.From = earlier.Live, earlier.Commit, earlier.From
	}
	if running != nil && running.StageIndex == 0 && running.Release.Build != stable.Build {
		tr.EndRolledBack(cmd.Decided, api.Cause_CAUSE_OVERTAKEN, "overtaken by the hotfix "+req.Ref+", ordered by "+cmd.By)
	}
	// A rollback may return to an earlier hotfix, which is then active again.
	tr.Hotfixes = append(slices.DeleteFunc(slices.Clone(tr.Hotfixes), func(old *api.Hotfix) bool {
		return old.Id == h.Id || !slices.ContainsFunc(tr.KeptReleases(), func(r *api.Release) bool { return tr.HotfixIn(r) == old })
	}), h)
	tr.registry.Record(cmd.By, "ordered the hotfix %s of %s%s", req.Ref, tr.Name(), fleet.Suffix(": ", req.Reason))
	return nil
}

func (tr Editor) endHotfix(by string, req *api.HotfixRequest) error {
	h := cmp.Or(tr.PendingHotfix(), tr.ActiveHotfix())
	switch {
	case req.Ref != "":
		return rejection.Invalidf("either ship a ref, or end the hotfix")
	case h == nil || req.Hotfix != "" && req.Hotfix != h.Id:
		return rejection.NotFoundf("%[1]s has no such hotfix: see `fleetwave status %[1]s`", tr.Name())
	case h == tr.PendingHotfix():
		h.Failure = by + " has called it off"
	default:
		tr.editBranch().EndHotfixes()
	}
	tr.registry.Record(by, "ended the hotfix %s of %s%s", h.Ref, tr.Name(), fleet.Suffix(": ", req.Reason))
	return nil
}

// MayStartHotfix reports whether one has been built, and no rollout is running that it must not overtake.
func (tr *Track) MayStartHotfix() bool {
	r := tr.Running()
	return tr.PendingHotfix().GetBuild() != "" && tr.checkEndsNoRotation() == nil && (r.GetStageIndex() == 0 || fleet.IsRotation(r))
}

// startHotfix starts the pending hotfix's rollout, or else records why that has been refused.
func (tr Editor) startHotfix(cmd *api.Command, id string) (*api.Rollout, error) {
	h := tr.PendingHotfix()
	if !tr.MayStartHotfix() || h.Id != id {
		return nil, rejection.Conflictf("hotfix %s of %s cannot start now", id, tr.Name())
	}
	if tr.Stable().GetBuild() != h.OnBuild {
		h.Failure = "hosts no longer run build " + fleet.Short(h.OnBuild) + ", which it was to fix"
		return nil, nil
	}
	ship := &api.StartRolloutRequest{
		Build: h.Build, DespiteFreeze: true, LeaveHeld: true, BegunFleetMs: h.Ordered.FleetMs,
		Reason: "hotfix " + h.Ref + " at commit " + fleet.Short(h.Commit) + fleet.Suffix(": ", h.Reason),
	}
	r, err := tr.startRollout(&api.Command{By: h.By, Decided: cmd.Decided, Kind: &api.Command_StartRollout{StartRollout: ship}}, ship)
	if h.Rollout = r.GetId(); err != nil {
		h.Failure = err.Error()
	}
	return r, nil
}
