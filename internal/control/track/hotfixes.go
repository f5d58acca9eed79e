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

// orderHotfix only records the order. Nothing changes for hosts until its ref has been found, checked and built.
func (tr Editor) orderHotfix(cmd *api.Command, req *api.HotfixRequest) error {
	id := fleet.HotfixID(cmp.Or(cmd.Key, tr.NewRolloutID(req.Ref)))
	switch pending := tr.PendingHotfix(); {
	case req.End:
		return tr.endHotfix(cmd.By, id, req)
	case tr.registry.Version() < hotfixesFrom:
		return rejection.Conflictf("a hotfix can be ordered once every controller has been upgraded")
	case !refName.MatchString(req.Ref):
		return rejection.Invalidf("%q is not the name of a branch or a tag", fleet.Clip(req.Ref, 200))
	case tr.Spec.Source == nil || tr.BuildsElsewhere():
		return rejection.Conflictf("builders do not build %s: build the fix yourself, and run `fleetwave ship`", tr.Name())
	case tr.Stable() == nil:
		return rejection.Conflictf("no release of %s has succeeded, so there is none to fix: merge the change", tr.Name())
	case pending != nil:
		return rejection.Conflictf("%[3]s has ordered the hotfix %[2]s, which has yet to start: follow it with `fleetwave status %[1]s`, "+
			"or call it off with `fleetwave hotfix %[1]s %[2]s --end`", tr.Name(), pending.Ref, pending.By)
	}
	h := &api.Hotfix{
		Id: id, Ref: req.Ref, By: cmd.By, Reason: fleet.Line(req.Reason, fleet.MaxTroubleBytes), Ordered: tr.registry.Now(), ReplaceLive: req.ReplaceLive,
	}
	if tr.noteWhatHostsRun(h); h.OnTopOf == "" && !req.ReplaceLive {
		return rejection.Conflictf("build %s of %s was made by hand, so it cannot be told whether %s has all that hosts run: if it has, add --replace-live",
			fleet.Short(h.OnBuild), tr.Name(), req.Ref)
	}
	// A rollback may return to an earlier hotfix, which is then active again.
	releases := append(tr.KeptReleases(), tr.Running().GetRelease())
	tr.Hotfixes = append(slices.DeleteFunc(slices.Clone(tr.Hotfixes), func(old *api.Hotfix) bool {
		return old.Id == h.Id || !slices.ContainsFunc(releases, func(r *api.Release) bool { return tr.HotfixIn(r) == old })
	}), h)
	tr.registry.Record(cmd.By, "ordered the hotfix %s of %s%s", req.Ref, tr.Name(), fleet.Suffix(": ", req.Reason))
	return nil
}

// mayGiveWayToHotfix reports whether a rollout is one that a hotfix overtakes. Only the train's are: whatever an operator sends out may be a fix too.
func mayGiveWayToHotfix(r *api.Rollout) bool { return r.GetChosenBecause() != "" && r.StageIndex == 0 }

// noteWhatHostsRun says what a new hotfix must be on top of, and which commits of the branch it may have.
func (tr *Track) noteWhatHostsRun(h *api.Hotfix) {
	target := tr.newestRelease()
	if mayGiveWayToHotfix(tr.Running()) {
		target = tr.Stable()
	}
	h.OnBuild, h.StableBuild = target.Build, tr.Stable().Build
	part := tr.BranchPartOf(target)
	h.OnTopOf = cmp.Or(part.GetBuiltFrom(), part.GetCommit())
	if h.From = h.OnTopOf; tr.HotfixIn(target) != nil {
		h.OnTopOf, h.From = tr.HotfixIn(target).Commit, tr.HotfixIn(target).From
	}
	for _, earlier := range tr.KeptReleases() { // A build that was made by hand gives no right to commits that had not shipped before it.
		if part == nil {
			part = tr.BranchPartOf(earlier)
		}
	}
	h.Live, h.Without = part.GetCommit(), part.GetWithout()
}

func (tr Editor) endHotfix(by, order string, req *api.HotfixRequest) error {
	named := slices.DeleteFunc([]*api.Hotfix{tr.PendingHotfix(), tr.ActiveHotfix()}, func(h *api.Hotfix) bool {
		return h == nil || cmp.Or(req.Hotfix, h.Id) != h.Id || cmp.Or(req.Ref, h.Ref) != h.Ref
	})
	switch {
	case len(named) == 0:
		return rejection.NotFoundf("%[1]s has no such hotfix: see `fleetwave status %[1]s`", tr.Name())
	case len(named) > 1 && req.Ref == "":
		return rejection.Conflictf("hosts have the hotfix %[2]s, and %[3]s has yet to start: say which to end, as in `fleetwave hotfix %[1]s %[3]s --end`",
			tr.Name(), named[1].Ref, named[0].Ref)
	}
	did := "ended"
	if named[0] == tr.PendingHotfix() { // Of two with one ref, that is the one whose end takes nothing from hosts.
		did = "called off"
	}
	tr.editBranch().EndHotfix(named[0], by, order)
	tr.registry.Record(by, "%s the hotfix %s of %s%s", did, named[0].Ref, tr.Name(), fleet.Suffix(": ", req.Reason))
	return nil
}

// HotfixAhead returns the hotfix that is being built to overtake the running rollout, or nil. That rollout must not go on meanwhile, since
// its success would make commits live that the hotfix lacks.
func (tr *Track) HotfixAhead() *api.Hotfix {
	if h := tr.PendingHotfix(); h.GetCommit() != "" && mayGiveWayToHotfix(tr.Running()) {
		return h
	}
	return nil
}

// MayStartHotfix reports whether one has been built, and no rollout is running that it must not overtake.
func (tr *Track) MayStartHotfix() bool {
	return tr.PendingHotfix().GetBuild() != "" && (tr.Running() == nil || mayGiveWayToHotfix(tr.Running()))
}

// stillFits reports whether hosts run the build that a hotfix was checked against. If that one's rollout has failed, the build from before will do,
// provided that it has the same commits of the branch.
func (tr *Track) stillFits(h *api.Hotfix) bool {
	stable := tr.Stable()
	if stable.GetBuild() != h.StableBuild || h.OnBuild == h.StableBuild {
		return stable.GetBuild() == h.OnBuild
	}
	part := tr.BranchPartOf(stable)
	return part.GetCommit() == h.Live && slices.Equal(part.GetWithout(), h.Without)
}

// startHotfix starts the pending hotfix's rollout, or else records why that has been refused.
func (tr Editor) startHotfix(cmd *api.Command, id string) (*api.Rollout, error) {
	h := tr.PendingHotfix()
	if !tr.MayStartHotfix() || h.Id != id {
		return nil, rejection.Conflictf("hotfix %s of %s cannot start now", id, tr.Name())
	}
	if !tr.stillFits(h) {
		h.Failure = "hosts no longer run build " + fleet.Short(h.OnBuild) + ", which it was to fix: order it again"
		return nil, nil
	}
	ship := &api.StartRolloutRequest{
		Build: h.Build, DespiteFreeze: true, Reason: "hotfix " + h.Ref + " at commit " + fleet.Short(h.Commit) + fleet.Suffix(": ", h.Reason),
	}
	r, err := tr.startRollout(&api.Command{By: h.By, Decided: cmd.Decided, Kind: cmd.Kind}, ship)
	if h.Rollout = r.GetId(); err != nil {
		h.Failure = err.Error()
	} else if r.Release.Commit == "" {
		r.Release.HotfixCommit = h.Commit
	}
	return r, nil
}

// shipOnOrder starts the rollout of a build that an operator has named.
func (tr Editor) shipOnOrder(cmd *api.Command, req *api.StartRolloutRequest) (*api.Rollout, error) {
	if len(tr.Hotfixes) == 0 {
		return tr.startRollout(cmd, req)
	}
	build, commit, err := tr.BuildToShip(req)
	if err != nil {
		return nil, err
	}
	risk := tr.CheckKeepsHotfix(build.Id, cmp.Or(commit, tr.ContentsOf(&api.Release{Build: build.Id}).Tip()))
	if risk != nil && !req.ReplaceHotfix {
		return nil, risk
	}
	replaced := cmp.Or(tr.PendingHotfix(), tr.ActiveHotfix())
	r, err := tr.startRollout(cmd, req)
	if err == nil {
		r.Release.HotfixCommit = tr.HotfixIn(r.Release).GetCommit()
	}
	if err == nil && risk != nil {
		if replaced == tr.PendingHotfix() {
			replaced.Failure = cmd.By + " has shipped build " + fleet.Short(build.Id) + " instead"
		}
		tr.registry.Record(cmd.By, "let rollout %s replace the hotfix %s of %s", r.Id, replaced.Ref, tr.Name())
	}
	return r, err
}
