package track

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// rollBackTo undoes every release after one that an operator names. It returns the newest rollout that it has undone.
func (tr Editor) rollBackTo(cmd *api.Command, req *api.RollbackRequest) (*api.Rollout, error) {
	target, bad, err := tr.wayBackTo(req.To)
	if err != nil {
		return nil, err
	}
	if err := tr.CheckRemembered(target); err != nil && !req.Alone {
		return nil, err
	}
	passedEveryStage := tr.passedEveryStage(target)
	f := tr.faultSince(target, bad)
	if err := cmp.Or(tr.checkNoneNewer(req.Rollout, bad), tr.checkReturns(f), tr.checkWayBack(target, passedEveryStage)); err != nil {
		return nil, err
	}
	for i := range tr.Stages {
		if !passedEveryStage && tr.keepsEarlierSuccess(i, f, bad.Release) {
			return nil, rejection.Conflictf("stage %[1]s has never run that release, and would keep the very one that rollout %[2]s brought back: "+
				"to take it from every stage, run `fleetwave rollback %[3]s --stage %[1]s`; otherwise freeze %[3]s, and ship build %[4]s with --despite-freeze",
				tr.Spec.Stages[i].Name, bad.Id, tr.Name(), fleet.Short(target.Build))
		}
	}

	if passedEveryStage {
		for _, stage := range tr.Stages {
			stage.Good = WithRelease(stage.Good, target)
		}
	}
	tr.withdrawFault(orderedWithdrawal(cmd, bad), f)
	tr.registry.Record(cmd.By, "rolled %s back to build %s, of rollout %s%s", tr.Name(), fleet.Short(target.Build), target.Rollout, fleet.Suffix(": ", req.Reason))
	return bad, nil
}

// wayBackTo returns the kept release that an operator names, and the newest rollout that a rollback to it would undo.
func (tr *Track) wayBackTo(prefix string) (target *api.Release, bad *api.Rollout, err error) {
	if tr.Stable() == nil {
		return nil, nil, rejection.Conflictf("%s has no release to go back to: ship one", tr.Name())
	}
	if target, err = tr.findKeptRelease(prefix); err != nil {
		return nil, nil, err
	}
	bad = tr.Running()
	undoesRunning := bad != nil && bad.Release.Sequence >= tr.Stable().Sequence && CodeOf(bad.Release) != CodeOf(target)
	if !undoesRunning {
		bad = tr.broughtCode(tr.Rollout(tr.Stable().Rollout))
	}
	if !undoesRunning && (bad == nil || CodeOf(tr.Stable()) == CodeOf(target)) {
		return nil, nil, rejection.Conflictf("%s runs that build with those settings already: a secret goes back only with --secret", tr.Name())
	}
	return target, bad, nil
}

// checkNoneNewer refuses a rollback to a release if it would undo a rollout that is newer than the one that it names.
func (tr *Track) checkNoneNewer(newest string, bad *api.Rollout) error {
	switch named, err := FindRollout(cmp.Or(newest, bad.Id), tr.Rollouts); {
	case err != nil:
		return err
	case bad.Release.Sequence > named.Release.Sequence:
		return rejection.Conflictf("a rollback now would undo rollout %[1]s, of %[3]s, which came after rollout %[2]s and may be the fix: "+
			"to undo that too, give --rollout %[1]s", bad.Id, named.Id, fleet.DescribeRelease(bad.Release, bad.Previous))
	}
	return nil
}

func (tr *Track) passedEveryStage(r *api.Release) bool {
	return slices.ContainsFunc(tr.Aged, func(a *api.AgedRelease) bool { return a.Release.Sequence == r.Sequence })
}

// findKeptRelease returns the newest kept release whose rollout, build or commit starts with a prefix.
func (tr *Track) findKeptRelease(prefix string) (*api.Release, error) {
	search := rejection.NewSearch[*api.Release]("kept release", prefix)
	for _, r := range slices.Backward(tr.KeptReleases()) {
		search.Consider(r.Build, r)
		search.Consider(r.Commit, r)
		if r.BuiltFrom != "" {
			search.Consider(r.BuiltFrom, r)
		}
		for _, rollout := range tr.Rollouts { // Each stage has one.
			if rollout.Release.Sequence == r.Sequence {
				search.Consider(rollout.Id, r)
			}
		}
	}
	r, err := search.Result()
	if err != nil {
		return nil, rejection.New(err.(*rejection.Error).Kind, "%v: %s can go back to %s", err, tr.Name(), cmp.Or(listBuilds(tr.EarlierReleases()), "none"))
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
func (tr *Track) otherWayBack(f fault) string {
	older := slices.DeleteFunc(tr.KeptReleases(), func(r *api.Release) bool { return r.Sequence >= f.origin.Sequence || f.covers(r) })
	if len(older) == 0 {
		return "ship one"
	}
	return fmt.Sprintf("ship one, or go further back with `fleetwave rollback %s --to BUILD`, which can be %s", tr.Name(), listBuilds(older))
}

// checkWayBack refuses a release that the hosts of some stage could not run.
func (tr *Track) checkWayBack(target *api.Release, passedEveryStage bool) error {
	for i, stage := range tr.Stages {
		oldest := lists.At(stage.Good, len(stage.Good)-1)
		if !passedEveryStage && oldest.GetSequence() > target.Sequence {
			return rejection.Conflictf("stage %s has never run that release, and has no earlier one", tr.Spec.Stages[i].Name)
		}
	}
	if b := tr.Build(target.Build); b == nil || !branch.IsStored(b) {
		return rejection.Conflictf("no store has build %s any more: choose another, or ship its files", fleet.Short(target.Build))
	}
	for _, ref := range fleet.SecretRefs(tr.withNewestSecrets(target, tr.Stable()).Run) {
		if tr.secret(ref.Id) == nil && VersionIn(tr.Stable().Run, ref.Name).GetId() != ref.Id {
			return rejection.Conflictf("that release needs the secret %s, of which no usable version is kept: run `fleetwave secret set %s %[1]s` first", ref.Name, tr.Name())
		}
	}
	if size, most := proto.Size(target.Run), fleet.MaxRunBytes(tr.Spec); size > most {
		return rejection.Conflictf("that release's run section has %d bytes, and with the present stages it may have %d: ship its build instead", size, most)
	}
	return nil
}

// faultSince is the fault of all that came after a release, up to a rollout.
func (tr *Track) faultSince(target *api.Release, bad *api.Rollout) fault {
	f := fault{before: target, origin: bad.Release, allSince: true, olderBuilds: map[string]bool{}}
	for _, r := range tr.KeptReleases() {
		f.olderBuilds[r.Build] = f.olderBuilds[r.Build] || r.Sequence <= target.Sequence
	}
	for _, r := range tr.successes() {
		if r.Sequence > target.Sequence && r.Build != target.Build && (f.origin.Build == target.Build || r.Sequence < f.origin.Sequence) {
			f.origin = r
		}
	}
	f.newBuild = f.origin.Build != target.Build
	f.changes = tr.changesIn(target.Sequence, bad.Release)
	return f
}
