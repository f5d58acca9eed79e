package track

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file looks up the target of an order for an operator who has named none. It refuses where the present target may not be the one
// that the operator has in mind, and then says how to name it. None of these refusals applies to an order that names its target.

// mayBeUnseenFor is how long after a rollback or an approval somebody may give the same order without knowing of it.
const mayBeUnseenFor = 2 * time.Minute

// CompleteTarget fills in what an order would act on at a fleet time, and returns that in words. It changes nothing else.
func (tr *Track) CompleteTarget(cmd *api.Command, now time.Duration, target *api.OrderTarget) (description string, err error) {
	if err := tr.checkSuitsOnce(cmd); err != nil {
		return "", err
	}
	l := lookup{Track: tr, by: cmd.By, at: now, target: target}
	switch kind := cmd.Kind.(type) {
	case *api.Command_Rollback:
		description, err = l.rollback(kind.Rollback)
	case *api.Command_Steer:
		description, err = l.steer(kind.Steer)
	case *api.Command_Approve:
		description, err = l.approval(kind.Approve)
	case *api.Command_Thaw:
		description = l.freeze()
	case *api.Command_LiftBar:
		description, err = l.bar(kind.LiftBar)
	}
	return description, err
}

// A lookup has a method for each kind of order, which completes the target and returns it in words.
type lookup struct {
	*Track
	by     string
	at     time.Duration
	target *api.OrderTarget
}

// mayBeUnseen reports whether a colleague may not know yet of what happened at a fleet time.
func (l lookup) mayBeUnseen(fleetMs int64) bool { return l.at < fleet.Millis(fleetMs)+mayBeUnseenFor }

func (l lookup) nameRollout(r *api.Rollout) string {
	l.target.Rollout = r.Id
	return fmt.Sprintf("rollout %s%s, of %s", r.Id, fleet.Suffix(" in stage ", r.Stage), fleet.DescribeRelease(r.Release, r.Previous))
}

func (l lookup) rollback(req *api.RollbackRequest) (string, error) {
	switch err := checkOneAim(req); {
	case err != nil || fleet.MissingTarget(req) == "":
		return "", err
	case req.Secret != "":
		return l.secretToUndo(req.Secret)
	case req.To != "":
		return l.newestToUndo(req.To)
	}
	meant, err := l.meantByRollback(req.Stage)
	if err != nil {
		return "", err
	}
	if req.StopFirst && meant == l.Latest() && isUndone(meant) { // The order is only to stop its programs.
		return l.nameRollout(meant), nil
	}
	named := fleet.ShallowCopy(req)
	named.Rollout = meant.Id
	if _, err := l.rolloutToUndo(named); err != nil {
		return "", err
	}
	if b := l.beingShipped(l.at); b != nil {
		return "", rejection.Conflictf("%s is uploading build %s, which has no rollout yet: to stop that, interrupt its `fleetwave ship`. "+
			"A rollback now would undo %s: to do that on purpose, run `fleetwave rollback %s --rollout %s`",
			b.RegisteredBy, fleet.Short(b.Id), l.nameRollout(meant), l.Name(), meant.Id)
	}
	return l.nameRollout(meant), nil
}

// meantByRollback returns the rollout in force. If the operator may have in mind one that has been undone already, it returns that one.
func (l lookup) meantByRollback(stage string) (*api.Rollout, error) {
	var newest *api.Rollout
	shippedSince, justNamed := false, l.justStopped()
	for _, r := range slices.Backward(l.Rollouts) {
		if stage != "" && r.Stage != stage || fleet.IsRestart(r) {
			continue
		}
		newest = cmp.Or(newest, r)
		if isUndone(r) && (r == newest || r.Ending.Cause != api.Cause_CAUSE_OVERTAKEN) {
			// Whoever ships after a rollout has failed knows of the failure. An operator's rollback may be a colleague's, under the same name.
			seen := shippedSince && r.Withdrawal == nil && r.Ending.Cause != api.Cause_CAUSE_OPERATOR
			nothingSince := r == newest || undoneMs(r) > newest.Accepted.FleetMs && newest.Ending != nil
			if nothingSince || !seen && l.mayBeUnseen(undoneMs(r)) || r.Id == justNamed {
				return r, nil
			}
		}
		shippedSince = shippedSince || r.OrderedBy == l.by && r.ChosenBecause == "" && !r.SettingsOnly
	}
	r, err := l.inForce(stage)
	return l.pastNewReaders(r), err
}

// justStopped returns the id of a rollout that had been undone already when a rollback named it, only to stop its programs, so recently
// that a colleague may not know. Otherwise it returns "".
func (l lookup) justStopped() string {
	rollback := orders.Describe(&api.Command{Service: l.Name(), Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	for _, receipt := range slices.Backward(l.registry.Data().Receipts) {
		if !l.mayBeUnseen(receipt.FleetMs) {
			break
		}
		if receipt.Order != rollback || receipt.Rejection != "" {
			continue
		}
		if r := l.Rollout(receipt.Rollout); r != nil && isUndone(r) && r.Withdrawal == nil && r.Ending.Cause != api.Cause_CAUSE_OPERATOR {
			return r.Id
		}
	}
	return ""
}

// justRolledBack returns the rollouts that were withdrawn, or ended by an operator's rollback, so recently that a colleague may not know.
func (tr *Track) justRolledBack(now time.Duration) (rollouts []*api.Rollout) {
	for _, r := range tr.Rollouts {
		rolledBack := r.Withdrawal != nil || r.Ending.GetCause() == api.Cause_CAUSE_OPERATOR
		if rolledBack && now < fleet.Millis(undoneMs(r))+mayBeUnseenFor {
			rollouts = append(rollouts, r)
		}
	}
	return rollouts
}

// newestToUndo refuses to go back to a release again, if a rollback has only just gone there and something has shipped since.
func (l lookup) newestToUndo(to string) (string, error) {
	back, bad, err := l.wayBackTo(to)
	if err != nil {
		return "", err
	}
	for _, undone := range l.justRolledBack(l.at) {
		if slices.ContainsFunc(l.Rollouts, func(r *api.Rollout) bool {
			inBetween := back.Sequence < undone.Release.Sequence && undone.Release.Sequence < r.Release.Sequence
			return inBetween && r.StageIndex == 0 && r.Previous.GetSequence() == back.Sequence && !isUndone(r)
		}) {
			return "", rejection.Conflictf("%s has just been rolled back to that release, and rollout %s may be the fix: "+
				"to undo that on purpose, run `fleetwave rollback %[1]s --rollout %[2]s`", l.Name(), bad.Id)
		}
	}
	return l.nameRollout(bad), nil
}

func (l lookup) secretToUndo(name string) (string, error) {
	bad, previous, err := l.versionsToSwap(name)
	if err != nil {
		return "", err
	}
	for _, r := range l.justRolledBack(l.at) {
		if version := VersionIn(r.Release.Run, name).GetVersion(); previous.Version < version && version < bad.Version {
			return "", rejection.Conflictf("version %[3]d of secret %[2]s has just been rolled back, and version %[4]d may be its fix: "+
				"to undo that on purpose, run `fleetwave rollback %[1]s --secret %[2]s --version %[4]d`", l.Name(), name, version, bad.Version)
		}
	}
	l.target.SecretVersion = bad.Version
	return fmt.Sprintf("version %d of secret %s", bad.Version, name), nil
}

// steer takes the service's newest rollout, unless the order has the whole id of one.
func (l lookup) steer(req *api.SteerRequest) (string, error) {
	r := l.Rollout(cmp.Or(req.Rollout, l.Latest().GetId()))
	if r == nil {
		return "", rejection.NotFoundf("%s has had no rollout yet: start one with `fleetwave ship`", l.Name())
	}
	if _, err := l.running(r.Id); err != nil {
		return "", err
	}
	switch req.Action {
	case api.SteerRequest_ACTION_PROMOTE:
		l.target.Wave = cmp.Or(req.Wave, uint32(len(r.Waves)))
		return fmt.Sprintf("wave %d of %s", l.target.Wave, l.nameRollout(r)), nil
	case api.SteerRequest_ACTION_RESUME:
		l.target.Pause = cmp.Or(req.Pause, l.PauseID(), none)
		return l.nameRollout(r) + fleet.Suffix(", paused by ", r.PausedBy), nil
	}
	return l.nameRollout(r), nil
}

func (l lookup) approval(req *api.ApproveRequest) (string, error) {
	stage, w, err := l.findUnapproved(req)
	if err != nil {
		return "", err
	}
	if other := l.justApproved(stage, w); other != nil && req.Build+req.Commit+req.Rollout == "" {
		return "", rejection.Conflictf("an older release has been approved already, of build %s, so an approval now would be for %s: "+
			"to give that on purpose, run `fleetwave approve %s --rollout %s`",
			fleet.Short(other.Build), fleet.DescribeRelease(w.Release, other), l.Name(), w.Release.Rollout)
	}
	if before := l.Rollout(w.Release.Rollout); before.GetApprovedBy() != "" && l.mayBeUnseen(before.Accepted.FleetMs) {
		if err := l.checkNamesGate(req, stage, w); err != nil {
			return "", err
		}
	}
	l.target.Rollout = w.Release.Rollout
	return fmt.Sprintf("%s, from rollout %s, at the gate of stage %s",
		fleet.DescribeRelease(w.Release, l.StableIn(stage)), w.Release.Rollout, l.Spec.Stages[stage].Name), nil
}

// justApproved returns an approved release that somebody who names none may mean in place of w, or nil. It is still at the gate, or has
// only just passed it while w was waiting behind it.
func (l lookup) justApproved(stage int, w *api.WaitingRelease) *api.Release {
	for _, other := range l.Stages[stage].Waiting {
		if other.ApprovedBy != "" && other.Release.Sequence < w.Release.Sequence && l.Obsolete(stage, other) == "" {
			return other.Release
		}
	}
	for _, r := range slices.Backward(l.Rollouts) {
		if r.Accepted.FleetMs < w.Since.FleetMs || !l.mayBeUnseen(r.Accepted.FleetMs) || r.Id == w.Release.Rollout {
			break
		}
		if int(r.StageIndex) == stage && r.ApprovedBy != "" {
			return r.Release
		}
	}
	return nil
}

func (l lookup) freeze() string {
	if l.target.Freeze = cmp.Or(l.FreezeID(), none); l.target.Freeze == none {
		return l.Name() + ", which is not frozen"
	}
	return fmt.Sprintf("freeze %s (%s)", l.target.Freeze, l.FrozenBecause)
}

func (l lookup) bar(req *api.LiftBarRequest) (string, error) {
	build, err := l.FindBarred(req.Build)
	if err != nil {
		return "", err
	}
	l.target.Bar = l.BarID(build)
	return fmt.Sprintf("bar %s, on build %s (%s)", l.target.Bar, fleet.Short(build), l.WhyBarred(build)), nil
}

// beingShipped returns a build that an operator is uploading, and has yet to give the order for, or nil.
func (tr *Track) beingShipped(now time.Duration) *api.Build {
	for _, b := range slices.Backward(tr.Builds) {
		if !branch.IsStored(b) && tr.awaitsOrder(b, now, fleet.UploadNoticeLife) {
			return b
		}
	}
	return nil
}
