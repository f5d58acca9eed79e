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
		TakeAlong: req.TakeAlong,
	}
	if tr.noteWhatHostsRun(h); h.OnTopOf == "" && !req.ReplaceLive {
		return rejection.Conflictf("build %s of %s was made by hand, so it cannot be told whether %s has all that hosts run: if it has, add --replace-live",
			fleet.Short(h.OnBuild), tr.Name(), req.Ref)
	}
	tr.Hotfixes = append(slices.DeleteFunc(slices.Clone(tr.Hotfixes), func(old *api.Hotfix) bool {
		return old.Id == h.Id || !tr.StillMatters(old)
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
	named := slices.DeleteFunc(append([]*api.Hotfix{tr.PendingHotfix()}, tr.OpenHotfixes()...), func(h *api.Hotfix) bool {
		return h == nil || cmp.Or(req.Hotfix, h.Id) != h.Id || cmp.Or(req.Ref, h.Ref) != h.Ref
	})
	switch {
	case len(named) == 0:
		return rejection.NotFoundf("%[1]s has no such hotfix: see `fleetwave status %[1]s`", tr.Name())
	case len(named) > 1 && req.Ref == "":
		return rejection.Conflictf("%[1]s has the hotfixes %[2]s and %[3]s: say which to end, as in `fleetwave hotfix %[1]s %[3]s --end`",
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
		Build: h.Build, DespiteFreeze: true, ReplaceHotfix: true, // It has been found to be on top of what hosts run.
		Reason: "hotfix " + h.Ref + " at commit " + fleet.Short(h.Commit) + fleet.Suffix(": ", h.Reason),
	}
	r, err := tr.startRollout(&api.Command{By: h.By, Decided: cmd.Decided, Kind: cmd.Kind}, ship, h)
	if h.Rollout = r.GetId(); err != nil {
		h.Failure = err.Error()
	} else {
		tr.editBranch().CancelRoundsWithoutHotfix()
	}
	return r, nil
}

// shipOnOrder starts the rollout of a build that an operator has named, and ends the hotfixes that the order replaces.
func (tr Editor) shipOnOrder(cmd *api.Command, req *api.StartRolloutRequest) (*api.Rollout, error) {
	pending, open, overtaken := tr.PendingHotfix(), tr.OpenHotfixes(), tr.Running()
	r, err := tr.startRollout(cmd, req, nil)
	if err != nil || !req.ReplaceHotfix {
		return r, err
	}
	replaced := slices.DeleteFunc(open, func(h *api.Hotfix) bool { return h.Rollout != overtaken.GetId() && tr.HasHotfix(r.Release, h) })
	if pending != nil {
		pending.Failure, replaced = cmd.By+" has shipped build "+fleet.Short(r.Release.Build)+" instead", append(replaced, pending)
	}
	for _, h := range replaced {
		h.Displaced = ""
		tr.registry.Record(cmd.By, "let rollout %s replace the hotfix %s of %s", r.Id, h.Ref, tr.Name())
	}
	return r, nil
}

// callOffHotfixOnTopOf follows the end of a rollout that an operator has stopped. A pending hotfix would bring the same code back.
func (tr Editor) callOffHotfixOnTopOf(stopped *api.Rollout) {
	if h := tr.PendingHotfix(); h.GetOnBuild() == stopped.Release.Build && h.OnBuild != h.StableBuild {
		h.Failure = "it is on top of build " + fleet.Short(h.OnBuild) + ", whose rollout " + stopped.Id + " an operator has stopped: order it again"
	}
}

// reportHotfix takes a builder's report. If that has settled what the ref of the pending hotfix points to, the rules about stages apply.
func (tr Editor) reportHotfix(cmd *api.Command) error {
	h := tr.PendingHotfix()
	unresolved := h != nil && h.Commit == ""
	if err := tr.editBranch().Apply(cmd); err != nil || !unresolved || h.Commit == "" || h.Failure != "" {
		return err
	}
	base, repeated := tr.newestRelease(), tr.Rollout(h.Rollout)
	if repeated != nil {
		base = repeated.Previous
	} else if mayGiveWayToHotfix(tr.Running()) {
		base = tr.Stable()
	}
	if err := tr.checkGatesAreOpenTo(base); err != nil && !h.TakeAlong && (repeated == nil || !tr.PassesFreeze(repeated.Release)) {
		h.Rollout, h.Failure = "", err.Error()
	} else if repeated != nil && tr.FrozenBecause != "" && tr.FreezeOrderedMs <= h.Ordered.FleetMs {
		tr.editBranch().LetPassFreeze(repeated.Release) // A later freeze may have stopped it at a gate.
	}
	return nil
}
