package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// rollBackTo undoes every release after one that an operator names. It returns the newest rollout that it has undone.
func (s *State) rollBackTo(svc *Service, cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	target, bad, err := svc.wayBackTo(req.To)
	if err != nil {
		return nil, err
	}
	passedEveryStage := svc.passedEveryStage(target)
	f := svc.faultSince(target, bad)
	if err := cmp.Or(s.checkNoneNewer(svc, req.Rollout, bad), s.checkReturns(svc, f), s.checkWayBack(svc, target, passedEveryStage)); err != nil {
		return nil, err
	}
	for i := range svc.Stages {
		if !passedEveryStage && svc.keepsEarlierSuccess(i, f, bad.Release) {
			return nil, reject(Conflict, "stage %[1]s has never run that release, and would keep the very one that rollout %[2]s brought back: "+
				"to take it from every stage, run `fleetwave rollback %[3]s --stage %[1]s`; otherwise freeze %[3]s, and ship build %[4]s with --despite-freeze",
				svc.Spec.Stages[i].Name, bad.Id, svc.Name(), fleet.Short(target.Build))
		}
	}

	if passedEveryStage {
		for _, stage := range svc.Stages {
			stage.Good = withRelease(stage.Good, target)
		}
	}
	s.withdrawFault(svc, orderedWithdrawal(cmd, bad), f)
	s.record(cmd.By, "rolled %s back to build %s, of rollout %s%s", svc.Name(), fleet.Short(target.Build), target.Rollout, suffix(": ", req.Reason))
	return bad, nil
}

// wayBackTo returns the kept release that an operator names, and the newest rollout that a rollback to it would undo.
func (svc *Service) wayBackTo(prefix string) (target *api.Release, bad *api.Rollout, err error) {
	if svc.Stable() == nil {
		return nil, nil, reject(Conflict, "%s has no release to go back to: ship one", svc.Name())
	}
	if target, err = svc.findKeptRelease(prefix); err != nil {
		return nil, nil, err
	}
	bad = svc.Running()
	undoesRunning := bad != nil && bad.Release.Sequence >= svc.Stable().Sequence && codeOf(bad.Release) != codeOf(target)
	if !undoesRunning {
		bad = svc.broughtCode(svc.Rollout(svc.Stable().Rollout))
	}
	if !undoesRunning && (bad == nil || codeOf(svc.Stable()) == codeOf(target)) {
		return nil, nil, reject(Conflict, "%s runs that build with those settings already: a secret goes back only with --secret", svc.Name())
	}
	return target, bad, nil
}

// checkNoneNewer refuses a rollback to a release if it would undo a rollout that is newer than the one that it names.
func (s *State) checkNoneNewer(svc *Service, newest string, bad *api.Rollout) error {
	switch _, named, err := s.FindRolloutOf([]*Service{svc}, cmp.Or(newest, bad.Id)); {
	case err != nil:
		return err
	case bad.Release.Sequence > named.Release.Sequence:
		return reject(Conflict, "a rollback now would undo rollout %[1]s, of %[3]s, which came after rollout %[2]s and may be the fix: "+
			"to undo that too, give --rollout %[1]s", bad.Id, named.Id, fleet.DescribeRelease(bad.Release, bad.Previous))
	}
	return nil
}

func (svc *Service) passedEveryStage(r *api.Release) bool {
	return slices.ContainsFunc(svc.Aged, func(a *api.AgedRelease) bool { return a.Release.Sequence == r.Sequence })
}

// findKeptRelease returns the newest kept release whose rollout, build or commit starts with a prefix.
func (svc *Service) findKeptRelease(prefix string) (*api.Release, error) {
	search := search[*api.Release]{what: "kept release", prefix: prefix}
	for _, r := range slices.Backward(svc.keptReleases()) {
		search.consider(r.Build, r)
		search.consider(r.Commit, r)
		if r.BuiltFrom != "" {
			search.consider(r.BuiltFrom, r)
		}
		for _, rollout := range svc.Rollouts { // Each stage has one.
			if rollout.Release.Sequence == r.Sequence {
				search.consider(rollout.Id, r)
			}
		}
	}
	r, err := search.result()
	if err != nil {
		return nil, reject(err.(*Rejection).Kind, "%v: %s can go back to %s", err, svc.Name(), cmp.Or(listBuilds(svc.EarlierReleases()), "none"))
	}
	return r, nil
}

func listBuilds(releases []*api.Release) string {
	var builds []string
	for _, r := range releases {
		builds = append(builds, fleet.Short(r.Build))
	}
	return strings.Join(slices.Compact(builds), ", ")
}

// otherWayBack says what to do when no good release is free of a fault.
func (svc *Service) otherWayBack(f fault) string {
	older := slices.DeleteFunc(svc.keptReleases(), func(r *api.Release) bool { return r.Sequence >= f.origin.Sequence || f.covers(r) })
	if len(older) == 0 {
		return "ship one"
	}
	return fmt.Sprintf("ship one, or go further back with `fleetwave rollback %s --to BUILD`, which can be %s", svc.Name(), listBuilds(older))
}

// checkWayBack refuses a release that the hosts of some stage could not run.
func (s *State) checkWayBack(svc *Service, target *api.Release, passedEveryStage bool) error {
	for i, stage := range svc.Stages {
		oldest := at(stage.Good, len(stage.Good)-1)
		if !passedEveryStage && oldest.GetSequence() > target.Sequence {
			return reject(Conflict, "stage %s has never run that release, and has no earlier one", svc.Spec.Stages[i].Name)
		}
	}
	if b := svc.Build(target.Build); b == nil || !held(b) {
		return reject(Conflict, "no store has build %s any more: choose another, or ship its files", fleet.Short(target.Build))
	}
	for _, ref := range fleet.SecretRefs(s.withNewestSecrets(svc, target, svc.Stable()).Run) {
		if s.secret(ref.Id) == nil && versionIn(svc.Stable().Run, ref.Name).GetId() != ref.Id {
			return reject(Conflict, "that release needs the secret %s, of which no usable version is kept: run `fleetwave secret set %s %[1]s` first", ref.Name, svc.Name())
		}
	}
	if size, most := proto.Size(target.Run), fleet.MaxRunBytes(svc.Spec); size > most {
		return reject(Conflict, "that release's run section has %d bytes, and with the present stages it may have %d: ship its build instead", size, most)
	}
	return nil
}

// faultSince is the fault of all that came after a release, up to a rollout.
func (svc *Service) faultSince(target *api.Release, bad *api.Rollout) fault {
	f := fault{before: target, origin: bad.Release, allSince: true, olderBuilds: map[string]bool{}}
	for _, r := range svc.keptReleases() {
		f.olderBuilds[r.Build] = f.olderBuilds[r.Build] || r.Sequence <= target.Sequence
	}
	for _, r := range svc.successes() {
		if r.Sequence > target.Sequence && r.Build != target.Build && (f.origin.Build == target.Build || r.Sequence < f.origin.Sequence) {
			f.origin = r
		}
	}
	f.newBuild = f.origin.Build != target.Build
	f.changes = svc.changesIn(target.Sequence, bad.Release)
	return f
}
