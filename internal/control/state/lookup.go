package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file looks up the target of an order for an operator who has named none. It refuses where the present target may not be the one
// that the operator has in mind, and then says how to name it. None of these refusals applies to an order that names its target.

// mayBeUnseenFor is how long after a rollback or an approval somebody may give the same order without knowing of it.
const mayBeUnseenFor = 2 * time.Minute

// FindTarget returns what an order would act on at a fleet time. It changes nothing.
func (s *State) FindTarget(cmd *api.Command, now time.Duration) (*api.FindTargetResponse, error) {
	order := TargetedOrder(cmd)
	found := &api.FindTargetResponse{Target: fleet.TargetOf(order), Named: fleet.MissingTarget(order) == ""}
	if first, repeats := s.Receipt(cmd); first != nil {
		if found.KeyUsed = true; repeats {
			proto.Merge(found.Target, targetOfReceipt(first, cmd))
		}
		return found, nil
	}
	svc, err := s.Service(cmd.Service)
	if err == nil {
		err = svc.checkNoLoss(cmd)
	}
	if err != nil {
		return nil, err
	}
	l := lookup{State: s, svc: svc, by: cmd.By, at: now, target: found.Target}
	switch kind := cmd.Kind.(type) {
	case *api.Command_Rollback:
		found.Description, err = l.rollback(kind.Rollback)
	case *api.Command_Steer:
		found.Description, err = l.steer(kind.Steer)
	case *api.Command_Approve:
		found.Description, err = l.approval(kind.Approve)
	case *api.Command_Thaw:
		found.Description = l.freeze()
	case *api.Command_LiftBar:
		found.Description, err = l.bar(kind.LiftBar)
	}
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Aim gives a command its present target, as the command line does before it sends an order. Other kinds of command stay as they are.
func (s *State) Aim(cmd *api.Command, now time.Duration) error {
	order := TargetedOrder(cmd)
	if fleet.MissingTarget(order) == "" {
		return nil
	}
	found, err := s.FindTarget(cmd, now)
	fleet.FillTarget(order, found.GetTarget())
	return err
}

// A lookup has a method for each kind of order, which completes the target and returns it in words.
type lookup struct {
	*State
	svc    *Service
	by     string
	at     time.Duration
	target *api.OrderTarget
}

// mayBeUnseen reports whether a colleague may not know yet of what happened at a fleet time.
func (l lookup) mayBeUnseen(fleetMs int64) bool { return l.at < fleet.Millis(fleetMs)+mayBeUnseenFor }

func (l lookup) nameRollout(r *api.Rollout) string {
	l.target.Rollout = r.Id
	return fmt.Sprintf("rollout %s%s, of %s", r.Id, suffix(" in stage ", r.Stage), fleet.DescribeRelease(r.Release, r.Previous))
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
	if req.StopFirst && meant == l.svc.Latest() && isUndone(meant) { // The order is only to stop its programs.
		return l.nameRollout(meant), nil
	}
	named := fleet.ShallowCopy(req)
	named.Rollout = meant.Id
	if _, err := l.rolloutToUndo(l.svc, named); err != nil {
		return "", err
	}
	if b := l.beingShipped(l.svc, l.at); b != nil {
		return "", reject(Conflict, "%s is uploading build %s, which has no rollout yet: to stop that, interrupt its `fleetwave ship`. "+
			"A rollback now would undo %s: to do that on purpose, run `fleetwave rollback %s --rollout %s`",
			b.RegisteredBy, fleet.Short(b.Id), l.nameRollout(meant), l.svc.Name(), meant.Id)
	}
	return l.nameRollout(meant), nil
}

// meantByRollback returns the rollout in force. If the operator may have in mind one that has been undone already, it returns that one.
func (l lookup) meantByRollback(stage string) (*api.Rollout, error) {
	var newest *api.Rollout
	shippedSince, justNamed := false, l.justStopped()
	for _, r := range slices.Backward(l.svc.Rollouts) {
		if stage != "" && r.Stage != stage {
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
	return l.svc.inForce(stage)
}

// justStopped returns the id of a rollout that had been undone already when a rollback named it, only to stop its programs, so recently
// that a colleague may not know. Otherwise it returns "".
func (l lookup) justStopped() string {
	rollback := describeOrder(&api.Command{Service: l.svc.Name(), Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	for _, receipt := range slices.Backward(l.data.Receipts) {
		if !l.mayBeUnseen(receipt.FleetMs) {
			break
		}
		if receipt.Order != rollback || receipt.Rejection != "" {
			continue
		}
		if r := l.svc.Rollout(receipt.Rollout); r != nil && isUndone(r) && r.Withdrawal == nil && r.Ending.Cause != api.Cause_CAUSE_OPERATOR {
			return r.Id
		}
	}
	return ""
}

// justRolledBack returns the rollouts that were withdrawn, or ended by an operator's rollback, so recently that a colleague may not know.
func (svc *Service) justRolledBack(now time.Duration) (rollouts []*api.Rollout) {
	for _, r := range svc.Rollouts {
		rolledBack := r.Withdrawal != nil || r.Ending.GetCause() == api.Cause_CAUSE_OPERATOR
		if rolledBack && now < fleet.Millis(undoneMs(r))+mayBeUnseenFor {
			rollouts = append(rollouts, r)
		}
	}
	return rollouts
}

// newestToUndo refuses to go back to a release again, if a rollback has only just gone there and something has shipped since.
func (l lookup) newestToUndo(to string) (string, error) {
	back, bad, err := l.svc.wayBackTo(to)
	if err != nil {
		return "", err
	}
	for _, undone := range l.svc.justRolledBack(l.at) {
		if slices.ContainsFunc(l.svc.Rollouts, func(r *api.Rollout) bool {
			inBetween := back.Sequence < undone.Release.Sequence && undone.Release.Sequence < r.Release.Sequence
			return inBetween && r.StageIndex == 0 && r.Previous.GetSequence() == back.Sequence && !isUndone(r)
		}) {
			return "", reject(Conflict, "%s has just been rolled back to that release, and rollout %s may be the fix: "+
				"to undo that on purpose, run `fleetwave rollback %[1]s --rollout %[2]s`", l.svc.Name(), bad.Id)
		}
	}
	return l.nameRollout(bad), nil
}

func (l lookup) secretToUndo(name string) (string, error) {
	bad, previous, err := l.versionsToSwap(l.svc, name)
	if err != nil {
		return "", err
	}
	for _, r := range l.svc.justRolledBack(l.at) {
		if version := versionIn(r.Release.Run, name).GetVersion(); previous.Version < version && version < bad.Version {
			return "", reject(Conflict, "version %[3]d of secret %[2]s has just been rolled back, and version %[4]d may be its fix: "+
				"to undo that on purpose, run `fleetwave rollback %[1]s --secret %[2]s --version %[4]d`", l.svc.Name(), name, version, bad.Version)
		}
	}
	l.target.SecretVersion = bad.Version
	return fmt.Sprintf("version %d of secret %s", bad.Version, name), nil
}

// steer takes the service's newest rollout, unless the order has the whole id of one.
func (l lookup) steer(req *api.SteerRequest) (string, error) {
	r := l.svc.Rollout(cmp.Or(req.Rollout, l.svc.Latest().GetId()))
	if r == nil {
		return "", reject(NotFound, "%s has had no rollout yet: start one with `fleetwave ship`", l.svc.Name())
	}
	if _, err := l.svc.running(r.Id); err != nil {
		return "", err
	}
	switch req.Action {
	case api.SteerRequest_ACTION_PROMOTE:
		l.target.Wave = cmp.Or(req.Wave, uint32(len(r.Waves)))
		return fmt.Sprintf("wave %d of %s", l.target.Wave, l.nameRollout(r)), nil
	case api.SteerRequest_ACTION_RESUME:
		l.target.Pause = cmp.Or(req.Pause, l.svc.PauseID(), none)
		return l.nameRollout(r) + suffix(", paused by ", r.PausedBy), nil
	}
	return l.nameRollout(r), nil
}

func (l lookup) approval(req *api.ApproveRequest) (string, error) {
	stage, w, err := l.svc.findUnapproved(req)
	if err != nil {
		return "", err
	}
	if other := l.justApproved(stage, w); other != nil && req.Build+req.Commit+req.Rollout == "" {
		return "", reject(Conflict, "an older release has been approved already, of build %s, so an approval now would be for %s: "+
			"to give that on purpose, run `fleetwave approve %s --rollout %s`",
			fleet.Short(other.Build), fleet.DescribeRelease(w.Release, other), l.svc.Name(), w.Release.Rollout)
	}
	if before := l.svc.Rollout(w.Release.Rollout); before.GetApprovedBy() != "" && l.mayBeUnseen(before.Accepted.FleetMs) {
		if err := l.svc.checkNamesGate(req, stage, w); err != nil {
			return "", err
		}
	}
	l.target.Rollout = w.Release.Rollout
	return fmt.Sprintf("%s, from rollout %s, at the gate of stage %s",
		fleet.DescribeRelease(w.Release, l.svc.StableIn(stage)), w.Release.Rollout, l.svc.Spec.Stages[stage].Name), nil
}

// justApproved returns an approved release that somebody who names none may mean in place of w, or nil. It is still at the gate, or has
// only just passed it while w was waiting behind it.
func (l lookup) justApproved(stage int, w *api.WaitingRelease) *api.Release {
	for _, other := range l.svc.Stages[stage].Waiting {
		if other.ApprovedBy != "" && other.Release.Sequence < w.Release.Sequence && l.svc.Obsolete(stage, other) == "" {
			return other.Release
		}
	}
	for _, r := range slices.Backward(l.svc.Rollouts) {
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
	if l.target.Freeze = cmp.Or(l.svc.FreezeID(), none); l.target.Freeze == none {
		return l.svc.Name() + ", which is not frozen"
	}
	return fmt.Sprintf("freeze %s (%s)", l.target.Freeze, l.svc.FrozenBecause)
}

func (l lookup) bar(req *api.LiftBarRequest) (string, error) {
	build, err := l.svc.findBarred(req.Build)
	if err != nil {
		return "", err
	}
	l.target.Bar = l.svc.BarID(build)
	return fmt.Sprintf("bar %s, on build %s (%s)", l.target.Bar, fleet.Short(build), l.svc.whyBarred(build)), nil
}

// beingShipped returns a build that an operator is uploading, and has yet to give the order for, or nil.
func (s *State) beingShipped(svc *Service, now time.Duration) *api.Build {
	for _, b := range slices.Backward(svc.Builds) {
		since := b.Registered.GetFleetMs()
		if !b.ForShip || held(b) || now >= fleet.Millis(since)+fleet.UploadNoticeLife {
			continue
		}
		started := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Release.Build == b.Id && r.Accepted.FleetMs >= since })
		answered := slices.ContainsFunc(s.data.Receipts, func(r *api.OrderReceipt) bool { return r.Build == b.Id && r.FleetMs >= since })
		if !started && !answered {
			return b
		}
	}
	return nil
}
