package track

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file decides whether the hosts of a stage may go from their release to another. Every rollout passes CheckStep, whoever has asked for
// it, so a mistake in the choice of a release stops that release and harms no host. A rollback is no step: it is never refused for what it
// takes away. See journal/one-check-for-every-step.md.

// A Step is a release that the hosts of a stage are to be given, with the objections that its order overrules.
type Step struct {
	Stage int
	To    *api.Release
	// DespiteFreeze lets it start while the service is frozen.
	DespiteFreeze bool
	// ReplaceHotfix lets it lack an open hotfix.
	ReplaceHotfix bool
	// LoseCommits lets it lack commits that are live. An operator says so by naming the build.
	LoseCommits bool
	// OnlyItsOwnChange says that its author means nothing but the difference from the first stage's release. It must then not take that
	// release through a gate at which it has been stopped.
	OnlyItsOwnChange bool
}

// CheckStep refuses a release that hosts must not get, or that would take from them what they must keep.
func (tr *Track) CheckStep(step Step) error {
	if tr.main != nil { // A tryout is meant to differ from the branch, and has been checked when it was ordered.
		return tr.main.CheckNotBarred(step.To.Build)
	}
	present := tr.StableIn(step.Stage)
	if err := cmp.Or(tr.CheckNotBarred(step.To.Build), tr.checkNotFrozen(step)); err != nil {
		return err
	} else if fleet.HasOlderSecret(step.To.Run, present.GetRun()) {
		return rejection.Conflictf("this would give hosts of %s an older version of a secret than they have: "+
			"set the value that you want with `fleetwave secret set`", tr.Name())
	} else if step.Stage > 0 { // The release has passed the rest on its way into the first stage.
		return nil
	}
	return cmp.Or(tr.checkNotOnlyTried(step.To.Build), tr.checkNotHeld(step), tr.checkKeepsHotfixes(step), tr.checkKeepsLiveCommits(step),
		tr.checkTakesNothingAlong(step), tr.checkPortMovesAlone(step))
}

func (tr *Track) checkNotFrozen(step Step) error {
	if tr.FrozenBecause == "" || step.DespiteFreeze {
		return nil
	}
	return rejection.Conflictf("%s is frozen (%s): run %s, or ship with --despite-freeze", tr.Name(), tr.FrozenBecause, fleet.ThawCommand(tr.Name(), tr.FrozenBecause))
}

// checkNotOnlyTried keeps the builds of tryouts, whose code nobody has reviewed, from the other hosts.
func (tr *Track) checkNotOnlyTried(build string) error {
	isHotfix := func(h *api.Hotfix) bool { return h.Build == build }
	for _, t := range tr.Tryouts {
		if t.Tryout.Build == build && tr.isOnlyTried(build) && !slices.ContainsFunc(tr.Hotfixes, isHotfix) {
			return rejection.Conflictf("build %s was made for the tryout of %s, from unmerged code: merge that, or ship it with `fleetwave hotfix`",
				fleet.Short(build), t.Tryout.Ref)
		}
	}
	if tr.Build(build).GetForTryout() && tr.isOnlyTried(build) { // The build's own mark outlasts the tryout's record, also in a restore.
		return rejection.Conflictf("build %s was made for a tryout, from unmerged code: merge that, or ship it with `fleetwave hotfix`", fleet.Short(build))
	}
	return nil
}

func (tr *Track) checkNotHeld(step Step) error {
	if step.To.Build == tr.Stable().GetBuild() && step.To.Commit == tr.Stable().GetCommit() {
		return nil
	}
	return tr.CheckHolds(step.To)
}

func (tr *Track) checkKeepsHotfixes(step Step) error {
	stable := tr.Stable()
	bringsNoCode := step.To.Build == stable.GetBuild() && step.To.HotfixCommit == stable.GetHotfixCommit() && tr.Running() == nil
	if step.ReplaceHotfix || bringsNoCode {
		return nil
	}
	return tr.CheckKeepsHotfix(step.To)
}

func (tr *Track) checkKeepsLiveCommits(step Step) error {
	if step.LoseCommits || step.To.Build == tr.Stable().GetBuild() || tr.RunsOnce() { // What a run has done stays done.
		return nil
	} else if c := tr.LiveCommitLackedBy(step.To); c != nil {
		return rejection.Conflictf("build %s lacks commit %s, which hosts run: to take that away, revert it or run `fleetwave rollback %s`",
			fleet.Short(step.To.Build), fleet.Short(c.Id), tr.Name())
	}
	return nil
}

func (tr *Track) checkTakesNothingAlong(step Step) error {
	if !step.OnlyItsOwnChange {
		return nil
	}
	return tr.checkGatesAreOpenTo(tr.Stable())
}

func (tr *Track) checkPortMovesAlone(step Step) error {
	if step.To.Build == tr.Stable().GetBuild() {
		return nil
	}
	return tr.checkPortCouldStay(step.To.Run, tr.LastStage() > 0)
}

// checkPortCouldStay refuses another fixed port for settings that come with a new build, in a service with stages. A verdict in a later
// stage would return the first to the earlier build, which has never run on that port. It would then move the port back under its clients.
func (tr *Track) checkPortCouldStay(next *api.Run, hasStages bool) error {
	now := tr.Stable().GetRun()
	if !hasStages || now.GetPort() == 0 || next.GetPort() == 0 || next.Port == now.Port || next.Listen != "" || isToldItsPort(now) {
		return nil
	}
	return rejection.Conflictf("run.port of %s cannot change together with its build, since a later stage could send the first back to the build alone. "+
		"Ship a build that can use either port, as one that reads $PORT does, and let the port change by itself, without --hold", tr.Name())
}

// checkGatesAreOpenTo refuses a hotfix on top of a release that is being kept from a later stage. The hotfix would take it there.
func (tr *Track) checkGatesAreOpenTo(base *api.Release) error {
	stage, why := tr.stageKeptFrom(base)
	if why == "" {
		return nil
	}
	what := "build " + fleet.Short(base.Build)
	if commits := tr.LostBetween(base, tr.StableIn(stage)); len(commits) > 0 {
		var ids []string
		for _, c := range commits {
			ids = append(ids, fleet.Short(c.Id))
		}
		what += " (commits " + fleet.FirstNames(ids) + ")"
	} else if base.Build == tr.StableIn(stage).GetBuild() {
		what = "the first stage's settings"
	}
	return rejection.Conflictf("the hotfix would also take %s to stage %s, although %s: if that may be, add --take-along. "+
		"Otherwise first run `fleetwave rollback %s`, and make the fix on top of what the other stages run", what, tr.Spec.Stages[stage].Name, why, tr.Name())
}

// stageKeptFrom returns the first stage that lacks the code of a release of the first stage, and is not to get it as things stand. The
// reason is empty if there is no such stage.
func (tr *Track) stageKeptFrom(r *api.Release) (stage int, why string) {
	for stage := 1; stage <= tr.LastStage(); stage++ {
		if sameCode(tr.StableIn(stage), r) || tr.StableIn(stage).GetSequence() > r.GetSequence() {
			continue
		}
		for _, w := range tr.Stages[stage].Waiting {
			if doubt := tr.Obsolete(stage, w); doubt != "" && sameCode(w.Release, r) {
				return stage, doubt
			}
		}
		if tr.FrozenBecause != "" && !tr.PassesFreeze(r) && !tr.PassesFreeze(&api.Release{Sequence: tr.codeSequence(r)}) {
			return stage, "the freeze keeps that from it"
		}
	}
	return 0, ""
}
