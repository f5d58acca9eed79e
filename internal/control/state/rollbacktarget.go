package state

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file checks that the rollout which a rollback names can be undone, and that nothing unseen goes with it.

// checkOneAim refuses a rollback that mixes its forms.
func checkOneAim(req *api.RollbackRequest) error {
	if req.Secret != "" && req.To+req.Stage+req.Rollout != "" || req.To != "" && req.Stage != "" {
		return reject(Invalid, "a rollback can name a release to go to, or a secret, or a stage, but only one of those")
	}
	return nil
}

func undoneMs(r *api.Rollout) int64 {
	return cmp.Or(r.Withdrawal.GetCommitted(), r.Ending.Ended).FleetMs
}

// inForce returns the running rollout, or else that of the stable release. If a stage is named, only its rollouts count.
func (svc *Service) inForce(stageName string) (r *api.Rollout, err error) {
	stage := 0
	if stageName != "" {
		if stage, err = svc.stageNamed(stageName); err != nil {
			return nil, err
		}
	}
	if r := svc.Running(); r != nil && (stageName == "" || int(r.StageIndex) == stage) {
		return r, nil
	}
	if r = svc.Rollout(svc.StableIn(stage).GetRollout()); r == nil {
		return nil, reject(Conflict, "%s has no rollout to undo: ship the build that you want", svc.Name())
	}
	return r, nil
}

// rolloutToUndo returns the rollout that an operator's rollback is about: the one that it names, or else the one in force.
func (s *State) rolloutToUndo(svc *Service, req *api.RollbackRequest) (*api.Rollout, error) {
	usual, err := svc.inForce(req.Stage)
	if err != nil {
		return nil, err
	}
	usual = svc.pastRepeat(usual)
	owner, named, _ := s.FindRollout(req.Rollout)
	switch {
	case req.Rollout == "":
		return usual, nil
	case owner != svc:
		return nil, reject(NotFound, "%[1]s has no rollout %[2]s: see `fleetwave history %[1]s`", svc.Name(), req.Rollout)
	case named == svc.Running():
		return svc.pastRepeat(named), nil
	case isUndone(named):
		stopOnly := ""
		if req.StopFirst {
			stopOnly = ". Only to stop the programs of the former, add --rollout " + named.Id
		}
		return nil, reject(Conflict, "rollout %s has been rolled back already, so a rollback now would undo rollout %s, of %s: "+
			"to do that on purpose, run `fleetwave rollback %s --rollout %[2]s`%[5]s",
			named.Id, usual.Id, fleet.DescribeRelease(usual.Release, usual.Previous), svc.Name(), stopOnly)
	case svc.superseded(named.Release):
		return nil, reject(Conflict, "a rollback now would undo rollout %s, not %s: see `fleetwave history %s`", usual.Id, named.Id, svc.Name())
	}
	if newer := svc.newerBuildInStage(named); newer != nil {
		return nil, reject(Conflict, "a rollback now would undo rollout %[1]s, of build %[3]s, and not only %[2]s: "+
			"to undo both, run `fleetwave rollback %[4]s --to %[5]s`",
			newer.Rollout, named.Id, fleet.Short(newer.Build), svc.Name(), cmp.Or(svc.faultOf(named, true).before.GetRollout(), "ROLLOUT"))
	}
	return named, nil
}

// pastRepeat returns the stable release's rollout for a running one that only repeats it. To end that one alone would leave every host
// on what the operator objects to.
func (svc *Service) pastRepeat(r *api.Rollout) *api.Rollout {
	if r != svc.Running() {
		return r
	}
	if stable := svc.StableIn(int(r.StageIndex)); r.Release.Id == stable.GetId() {
		return cmp.Or(svc.Rollout(stable.Rollout), r)
	}
	return r
}

// newerBuildInStage returns the release with another build that the stage of a success has run since, or is getting, or nil.
// The rollback of mere settings only overtakes a running build, which may then go out without them.
func (svc *Service) newerBuildInStage(success *api.Rollout) *api.Release {
	stage := min(int(success.StageIndex), svc.lastStage())
	releases := svc.goodIn(stage)
	if r := svc.Running(); r != nil && int(r.StageIndex) == stage && svc.faultOf(success, true).newBuild {
		releases = append([]*api.Release{r.Release}, releases...)
	}
	return at(releases, slices.IndexFunc(releases, func(r *api.Release) bool {
		return r.Sequence > success.Release.Sequence && r.Build != success.Release.Build
	}))
}

// checkBarsNothingUnseen refuses the rollback of mere settings if it would bar a build that has only just followed them into an earlier stage.
func (s *State) checkBarsNothingUnseen(svc *Service, bad *api.Rollout, f fault) error {
	if f.newBuild {
		return nil
	}
	for _, r := range svc.Rollouts[slices.Index(svc.Rollouts, bad)+1:] {
		recent := r.Ending != nil && !isUndone(r) && s.now() < fleet.Millis(r.Accepted.FleetMs)+mayBeUnseenFor
		if recent && r.StageIndex == 0 && f.covers(r.Release) && r.Release.Build != bad.Release.Build && !f.olderBuilds[r.Release.Build] {
			return reject(Conflict, "a rollback now would withdraw and bar build %s too, which rollout %s has just brought: "+
				"to undo both, run `fleetwave rollback %s --to %s`", fleet.Short(r.Release.Build), r.Id, svc.Name(), f.before.Rollout)
		}
	}
	return nil
}

// checkBroughtItsBuild refuses to bar the build of a success that only a goal has shown, if a lost release may have brought that build before it.
func (svc *Service) checkBroughtItsBuild(f fault) error {
	r := svc.Rollout(f.origin.Rollout)
	lost := r.GetOrderedBy() == byUnknown && strings.Contains(r.Reason, afterLostReleases)
	if !lost || !f.newBuild || f.before == nil || f.origin.Sequence == f.before.Sequence+1 || proto.Equal(f.origin.Run, f.before.Run) {
		return nil
	}
	return reject(Conflict, "a restore has lost whether rollout %s brought build %s, or only settings or a secret. To undo and bar the build, "+
		"run `fleetwave rollback %s --to %s`; otherwise apply the file, or set the secret, that you want", r.Id, fleet.Short(r.Release.Build), svc.Name(), f.before.Rollout)
}

// superseded reports whether a release that has succeeded is no longer a good one, or every stage has gone on to other code.
func (svc *Service) superseded(r *api.Release) bool {
	last := svc.StableIn(svc.lastStage())
	if brought := svc.broughtCode(svc.Rollout(last.GetRollout())); brought != nil {
		last = brought.Release
	}
	return r.Sequence < last.GetSequence() || !slices.ContainsFunc(svc.Good(), func(good *api.Release) bool { return codeOf(good) == codeOf(r) })
}
