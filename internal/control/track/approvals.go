package track

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file finds the one waiting release that an approval is about.

func (tr Editor) approve(by string, req *api.ApproveRequest) (*api.Rollout, error) {
	stage, w, err := tr.findUnapproved(req)
	if err != nil {
		return nil, err
	}
	if err := tr.checkNamesGate(req, stage, w); err != nil && req.Build+req.Commit != "" {
		return nil, err
	}
	w.ApprovedBy, w.ApprovedDespite = by, strings.Join(tr.obsoleteBecause(stage, w.Release), "; ")
	tr.registry.Record(by, "approved %s%s of %s for stage %s%s", fleet.DescribeRelease(w.Release, tr.StableIn(stage)),
		fleet.Suffix(", of commit ", fleet.Short(w.Release.Commit)), tr.Name(), tr.Spec.Stages[stage].Name, fleet.Suffix(": ", req.Reason))
	return cmp.Or(tr.Rollout(w.Release.Rollout), tr.Latest()), nil
}

// checkNamesGate refuses an approval that names no gate, for a release that has been approved at the one before. It may be a repeat of that.
func (tr *Track) checkNamesGate(req *api.ApproveRequest, stage int, w *api.WaitingRelease) error {
	if before := tr.Rollout(w.Release.Rollout); before.GetApprovedBy() != "" && req.Stage+req.Rollout == "" {
		return rejection.Conflictf("%s has approved that release for stage %s, so an approval now would be for the next gate: "+
			"to give that on purpose, add --stage %s", before.ApprovedBy, before.Stage, tr.Spec.Stages[stage].Name)
	}
	return nil
}

// findUnapproved returns the waiting release that an approval is about, and the stage that it is waiting for.
func (tr *Track) findUnapproved(req *api.ApproveRequest) (stage int, found *api.WaitingRelease, err error) {
	if _, err := tr.stageNamed(req.Stage); err != nil && req.Stage != "" {
		return 0, nil, err
	}
	var commit *api.Commit
	if req.Commit != "" {
		if commit, err = tr.FindShownCommit(req.Commit); err != nil {
			return 0, nil, err
		}
	}
	for i, gate := range tr.Stages {
		w := lists.At(gate.Waiting, slices.IndexFunc(gate.Waiting, func(w *api.WaitingRelease) bool {
			needed := tr.NeedsApproval(i, w)
			if tr.Obsolete(i, w) != "" {
				needed = req.Build != ""
			}
			// To name a build is to say nothing about new settings that follow it.
			needed = needed && (req.Build == "" || req.Rollout != "" || !tr.onlyChangesSettings(i, w))
			return needed && (commit == nil || tr.madeToShip(w.Release, commit)) &&
				strings.HasPrefix(w.Release.Build, req.Build) && strings.HasPrefix(w.Release.Rollout, req.Rollout)
		}))
		switch name := lists.At(tr.Spec.Stages, i).GetName(); {
		case w == nil || req.Stage != "" && req.Stage != name:
		case found != nil:
			return 0, nil, rejection.Conflictf("stages %s and %s of %s both wait for an approval: choose one with --stage",
				tr.Spec.Stages[stage].Name, name, tr.Name())
		default:
			stage, found = i, w
		}
	}
	if found == nil && commit != nil {
		return 0, nil, rejection.Conflictf("the release that shipped commit %[1]s is not waiting for an approval, so nothing was approved: "+
			"see `fleetwave where %[1]s`, and name any other release with --build", fleet.Short(commit.Id))
	}
	if found == nil && req.Build != "" {
		return 0, nil, rejection.Conflictf("no such release of %[1]s is waiting for an approval: see `fleetwave status %[1]s`, "+
			"and approve new settings without --build", tr.Name())
	}
	if found == nil {
		return 0, nil, rejection.Conflictf("no such release of %[1]s is waiting for an approval: see `fleetwave status %[1]s`", tr.Name())
	}
	return stage, found, nil
}

// onlyChangesSettings reports whether a waiting release has new settings, on a build that its stage runs or is about to get.
func (tr *Track) onlyChangesSettings(stage int, w *api.WaitingRelease) bool {
	otherSettings := func(r *api.Release) bool { return r.GetBuild() == w.Release.Build && r.Id != w.Release.Id }
	return otherSettings(tr.StableIn(stage)) || slices.ContainsFunc(tr.Stages[stage].Waiting, func(ahead *api.WaitingRelease) bool {
		return otherSettings(ahead.Release) && ahead.Release.Sequence < w.Release.Sequence && tr.Obsolete(stage, ahead) == ""
	})
}

// madeToShip reports whether a release has the build and settings with which a commit first succeeded in the first stage. Later releases have
// the commit too, and it may even be their newest, but they are not what somebody who names the commit has tested.
func (tr *Track) madeToShip(release *api.Release, c *api.Commit) bool {
	first := lists.At(tr.Rollouts, slices.IndexFunc(tr.Rollouts, func(r *api.Rollout) bool {
		return r.Id == c.ShippedIn || c.ShippedIn == "" && r.ToSeq == c.Seq && !isUndone(r)
	}))
	return first != nil && (first.Release.Sequence == release.Sequence || first.Release.Id == release.Id)
}
