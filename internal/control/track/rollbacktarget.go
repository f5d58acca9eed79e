package track

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file checks that the rollout which a rollback names can be undone, and that nothing unseen goes with it.

// checkOneAim refuses a rollback that mixes its forms.
func checkOneAim(req *api.RollbackRequest) error {
	if req.Secret != "" && req.To+req.Stage+req.Rollout != "" || req.To != "" && req.Stage != "" {
		return rejection.Invalidf("a rollback can name a release to go to, or a secret, or a stage, but only one of those")
	} else if req.OnlyThisSecret && req.Secret == "" {
		return rejection.Invalidf("--only goes with --secret")
	}
	return nil
}

func undoneMs(r *api.Rollout) int64 {
	return cmp.Or(r.Withdrawal.GetCommitted(), r.Ending.Ended).FleetMs
}

// inForce returns the running rollout, or else that of the stable release. If a stage is named, only its rollouts count.
func (tr *Track) inForce(stageName string) (r *api.Rollout, err error) {
	stage := 0
	if stageName != "" {
		if stage, err = tr.stageNamed(stageName); err != nil {
			return nil, err
		}
	}
	if r := tr.runningRelease(); r != nil && (stageName == "" || int(r.StageIndex) == stage) {
		return r, nil
	}
	if r = tr.Rollout(tr.StableIn(stage).GetRollout()); r == nil {
		return nil, rejection.Conflictf("%s has no rollout to undo: ship the build that you want", tr.Name())
	}
	return r, nil
}

// rolloutToUndo returns the rollout that an operator's rollback is about: the one that it names, or else the one in force.
func (tr *Track) rolloutToUndo(req *api.RollbackRequest) (*api.Rollout, error) {
	usual, err := tr.inForce(req.Stage)
	if err != nil {
		return nil, err
	}
	usual = tr.pastRepeat(usual)
	named, _ := FindRollout(req.Rollout, tr.Rollouts)
	switch {
	case req.Rollout == "":
		return usual, nil
	case named == nil && tr.Tryout(req.Rollout) != nil:
		return nil, rejection.Conflictf("rollout %[2]s is a tryout: if it is still running, end it with `fleetwave try %[1]s %[2]s --end`", tr.Name(), req.Rollout)
	case named == nil:
		return nil, rejection.NotFoundf("%[1]s has no rollout %[2]s: see `fleetwave history %[1]s`", tr.Name(), req.Rollout)
	case named == tr.Running():
		return tr.pastRepeat(named), nil
	case isUndone(named):
		stopOnly := ""
		if req.StopFirst {
			stopOnly = ". Only to stop the programs of the former, add --rollout " + named.Id
		}
		return nil, rejection.Conflictf("rollout %s has been rolled back already, so a rollback now would undo rollout %s, of %s: "+
			"to do that on purpose, run `fleetwave rollback %s --rollout %[2]s`%[5]s",
			named.Id, usual.Id, fleet.DescribeRelease(usual.Release, usual.Previous), tr.Name(), stopOnly)
	case tr.superseded(named.Release):
		return nil, rejection.Conflictf("a rollback now would undo rollout %s, not %s: see `fleetwave history %s`", usual.Id, named.Id, tr.Name())
	}
	named = tr.pastNewReaders(named)
	if newer := tr.newerBuildInStage(named); newer != nil {
		return nil, rejection.Conflictf("a rollback now would undo rollout %[1]s, of build %[3]s, and not only %[2]s: "+
			"to undo both, run `fleetwave rollback %[4]s --to %[5]s`",
			newer.Rollout, named.Id, fleet.Short(newer.Build), tr.Name(), cmp.Or(tr.faultOf(named, true).before.GetRollout(), "ROLLOUT"))
	}
	return named, nil
}

// pastRepeat returns the stable release's rollout for a running one that only repeats it. To end that one alone would leave every host
// on what the operator objects to. For that reason it passes over a data service's new readers too.
func (tr *Track) pastRepeat(r *api.Rollout) *api.Rollout {
	if r = tr.pastNewReaders(r); r != tr.Running() {
		return r
	}
	if stable := tr.StableIn(int(r.StageIndex)); r.Release.Id == stable.GetId() {
		return cmp.Or(tr.Rollout(stable.Rollout), r)
	}
	return r
}

// newerBuildInStage returns the release with another build that the stage of a success has run since, or is getting, or nil.
// The rollback of mere settings only overtakes a running build, which may then go out without them.
func (tr *Track) newerBuildInStage(success *api.Rollout) *api.Release {
	stage := min(int(success.StageIndex), tr.LastStage())
	releases := tr.GoodIn(stage)
	if r := tr.Running(); r != nil && int(r.StageIndex) == stage && tr.faultOf(success, true).newBuild {
		releases = append([]*api.Release{r.Release}, releases...)
	}
	return lists.At(releases, slices.IndexFunc(releases, func(r *api.Release) bool {
		return r.Sequence > success.Release.Sequence && r.Build != success.Release.Build
	}))
}

// checkBarsNothingUnseen refuses the rollback of mere settings if it would bar a build that has only just followed them into an earlier stage.
func (tr *Track) checkBarsNothingUnseen(bad *api.Rollout, f fault) error {
	if f.newBuild {
		return nil
	}
	for _, r := range tr.Rollouts[slices.Index(tr.Rollouts, bad)+1:] {
		recent := r.Ending != nil && !isUndone(r) && tr.registry.FleetTime() < fleet.Millis(r.Accepted.FleetMs)+mayBeUnseenFor
		if recent && r.StageIndex == 0 && f.covers(r.Release) && r.Release.Build != bad.Release.Build && !f.olderBuilds[r.Release.Build] {
			return rejection.Conflictf("a rollback now would withdraw and bar build %s too, which rollout %s has just brought: "+
				"to undo both, run `fleetwave rollback %s --to %s`", fleet.Short(r.Release.Build), r.Id, tr.Name(), f.before.Rollout)
		}
	}
	return nil
}

// checkBroughtItsBuild refuses to bar the build of a success that only a goal has shown, if a lost release may have brought that build before it.
func (tr *Track) checkBroughtItsBuild(f fault) error {
	r := tr.Rollout(f.origin.Rollout)
	lost := r.GetOrderedBy() == orders.ByUnknown && strings.Contains(r.Reason, AfterLostReleases)
	if !lost || !f.newBuild || f.before == nil || f.origin.Sequence == f.before.Sequence+1 || proto.Equal(f.origin.Run, f.before.Run) {
		return nil
	}
	return rejection.Conflictf("a restore has lost whether rollout %s brought build %s, or only settings or a secret. To undo and bar the build, "+
		"run `fleetwave rollback %s --to %s`; otherwise apply the file, or set the secret, that you want", r.Id, fleet.Short(r.Release.Build), tr.Name(), f.before.Rollout)
}

// superseded reports whether a release that has succeeded is no longer a good one, or every stage has gone on to other code.
func (tr *Track) superseded(r *api.Release) bool {
	last := tr.StableIn(tr.LastStage())
	if brought := tr.pastNewReaders(tr.broughtCode(tr.Rollout(last.GetRollout()))); brought != nil {
		last = brought.Release
	}
	return r.Sequence < last.GetSequence() || !slices.ContainsFunc(tr.Good(), func(good *api.Release) bool { return CodeOf(good) == CodeOf(r) })
}
