package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A pin of the whole service has no assignment. Its build goes out in an ordinary rollout and becomes the stable one, so new settings,
// later stages and further hotfixes go ahead on top of it. What the pin adds is that no commit replaces it, unless that has its change.

func (svc *Service) wholePins() []*api.Pin {
	return svc.pinsWhere(func(pin *api.Pin) bool { return pin.Ending == nil && fleet.IsWholePin(pin) })
}

// carriesChangeOf reports whether a commit's tree has the change of a pin.
func (svc *Service) carriesChangeOf(pin *api.Pin, c *api.Commit) bool {
	return pin.MergedAs != "" && c.Seq >= svc.CommitByID(pin.MergedAs).GetSeq() && !leavesOutMergeOf(pin, c.Without)
}

// lacksMergedPin reports whether a commit must leave it to a later one to replace a pinned build.
func (svc *Service) lacksMergedPin(c *api.Commit) bool {
	return slices.ContainsFunc(svc.Pins, func(pin *api.Pin) bool {
		merged := pin.Ending == nil && pin.MergedAs != ""
		return merged && fleet.IsWholePin(pin) && !svc.carriesChangeOf(pin, c)
	})
}

// PinHoldingTrain returns a pin that every commit has to wait behind, or nil.
func (svc *Service) PinHoldingTrain() *api.Pin {
	for _, pin := range slices.Backward(svc.wholePins()) {
		if !slices.ContainsFunc(svc.line, func(e *judge.Entry) bool { return e.Waits && !e.Out && svc.carriesChangeOf(pin, e.Commit) }) {
			return pin
		}
	}
	return nil
}

// KeptHotfix returns the pin of a build that was shipped by hand, if only an order can say that the branch has its fix. Otherwise it is nil.
func (svc *Service) KeptHotfix() *api.Pin {
	for _, pin := range slices.Backward(svc.wholePins()) {
		if pin.Kind == api.Pin_KIND_SHIPPED && pin.MergedAs == "" {
			return pin
		}
	}
	return nil
}

// isLive reports whether the first stage runs a build, or is getting it.
func (svc *Service) isLive(build string) bool {
	r := svc.Running()
	return svc.Stable().GetBuild() == build || (r.GetRelease().GetBuild() == build && r.StageIndex == 0)
}

// checkLosesNoPin refuses a pin that ends by itself in place of one that does not. Its end would take the earlier one's fix away unasked.
func (svc *Service) checkLosesNoPin(pin *api.Pin) error {
	for _, earlier := range svc.wholePins() {
		if lasts := earlier.Opened != nil && earlier.Order.ForMs == 0; lasts && pin.Order.ForMs > 0 {
			return reject(Conflict, "this would replace pin %[1]s, which would not come back when the time is up: leave out --for, or first run `fleetwave unpin %[2]s %[1]s`",
				earlier.Id, svc.Name())
		}
	}
	return nil
}

func (s *State) replacePendingPins(svc *Service, by string) {
	for _, pin := range svc.wholePins() {
		if pin.Opened == nil {
			s.endPin(svc, pin, by, api.PinEnding_CAUSE_REPLACED, by+" ordered another build")
		}
	}
}

// pinShipped follows a rollout that an operator has started. A build from before the first commit only gets the service started.
func (s *State) pinShipped(svc *Service, r *api.Rollout) {
	s.replacePendingPins(svc, r.OrderedBy)
	pinnedAlready := slices.ContainsFunc(svc.wholePins(), func(pin *api.Pin) bool { return pin.Build == r.Release.Build })
	if svc.Head == "" || svc.hotfix() != r.Release || pinnedAlready {
		return
	}
	pin := s.newPin(api.Pin_KIND_SHIPPED, r.OrderedBy, &api.PinRequest{Service: svc.Name(), Reason: cmp.Or(r.Reason, "shipped by hand")})
	pin.Build, pin.Rollout, pin.Opened = r.Release.Build, r.Id, s.data.Now
	svc.Pins = append(svc.Pins, pin)
}

// pinLostHotfix follows a restore. If hosts run a ref whose pin has been lost, commits must wait all the same.
func (s *State) pinLostHotfix(svc *Service, by string) {
	stable := svc.Stable()
	if stable.GetRef() == "" || slices.ContainsFunc(svc.Pins, func(pin *api.Pin) bool { return pin.Rollout != "" && pin.Build == stable.Build }) {
		return
	}
	pin := s.newPin(api.Pin_KIND_REF, by, &api.PinRequest{Service: svc.Name(), Ref: stable.Ref, UntilMerged: true, Reason: "hosts ran it at a restore"})
	takeBuildOf(pin, stable)
	pin.Rollout, pin.Opened = stable.Rollout, s.data.Now
	svc.Pins = append(svc.Pins, pin)
}

func (s *State) stepWholePin(svc *Service, cmd *api.Command, pin *api.Pin, step *api.PinStep) error {
	_, opens := step.Step.(*api.PinStep_Open)
	switch running := svc.Running(); {
	case opens && pin.Ending == nil && s.MayOpen(svc, pin) && running.GetStageIndex() == 0:
		s.openWholePin(svc, cmd, pin)
	case step.GetClose() != nil && returnIsDue(pin) && running == nil:
		s.returnToBranch(svc, cmd, pin)
	default:
		return reject(Conflict, "pin %s cannot take that step now", pin.Id)
	}
	return nil
}

// MayOpen reports whether a pin has yet to reach any host, and its build and the service let it.
func (s *State) MayOpen(svc *Service, pin *api.Pin) bool {
	ready := svc.Build(pin.Build).GetReady() != nil && s.WhyNotPinnable(svc, pin) == nil
	return pin.Opened == nil && ready && !svc.FreezeHolds(pin)
}

func (s *State) openWholePin(svc *Service, cmd *api.Command, pin *api.Pin) {
	replaced := svc.Stable().GetBuild()
	for _, earlier := range svc.CurrentPins() {
		if earlier.Opened != nil && fleet.IsWholePin(earlier) && earlier.Build == svc.Stable().GetBuild() {
			replaced = earlier.ReplacedBuild
		}
	}
	r, err := s.overtakeWith(svc, pin.By, cmd.Decided, svc.Build(pin.Build), nil)
	if err != nil {
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_NOT_STARTED, err.Error())
		return
	}
	code := svc.PinnedCode(pin)
	r.Release.Commit, r.Release.Without, r.Release.Ref, r.Release.BuiltFrom = code.Commit, code.Without, code.Ref, code.BuiltFrom
	r.Reason = fmt.Sprintf("pin %s: %s", pin.Id, pin.Order.Reason)
	pin.Opened, pin.Rollout, pin.ReplacedBuild = s.data.Now, r.Id, replaced
	s.record(pin.By, "started rollout %s of %s to %s, for pin %s", r.Id, fleet.DescribePinned(pin), svc.Name(), pin.Id)
}

// followWholePin ends a pin whose build is no longer live.
func (s *State) followWholePin(svc *Service, pin *api.Pin) {
	if pin.Kind == api.Pin_KIND_SHIPPED && pin.MergedAs == "" {
		pin.MergedAs = svc.ContentsOf(svc.PinnedCode(pin)).tip.GetId() // A commit may have the very same bytes.
	}
	if svc.Stable().GetBuild() == pin.Build {
		pin.Settled = cmp.Or(pin.Settled, s.data.Now)
	}
	if svc.hasChangeOf(pin, svc.Stable()) && svc.Running().GetId() != pin.Rollout {
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_MERGED, MergedReason(pin))
		return
	} else if svc.isLive(pin.Build) {
		return
	}
	r := svc.Rollout(pin.Rollout)
	switch ending := r.GetEnding(); {
	case r.GetWithdrawal() != nil:
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_ROLLBACK, "rolled back by "+r.Withdrawal.OrderedBy+fleet.Suffix(": ", r.Withdrawal.Reason))
	case ending.GetCause() == api.Cause_CAUSE_OPERATOR || ending.GetCause() == api.Cause_CAUSE_ABORTED:
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_ROLLBACK, ending.Reason)
	case ending.GetOutcome() == api.Outcome_OUTCOME_ROLLED_BACK && ending.Cause != api.Cause_CAUSE_OVERTAKEN:
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_FAILED, fmt.Sprintf("rollout %s was rolled back: %s", r.Id, ending.Reason))
	default:
		s.endPin(svc, pin, "", api.PinEnding_CAUSE_REPLACED, "another build has replaced it")
	}
}

// reviveWholePin follows a rollback. If that has gone back to a pinned build, commits wait behind it again.
func (s *State) reviveWholePin(svc *Service) {
	for _, pin := range slices.Backward(svc.Pins) {
		if !fleet.IsWholePin(pin) || pin.Settled == nil || pin.Build != svc.Stable().GetBuild() {
			continue
		}
		cause := pin.Ending.GetCause()
		if gaveWay := cause == api.PinEnding_CAUSE_REPLACED || cause == api.PinEnding_CAUSE_MERGED; gaveWay && !svc.hasChangeOf(pin, svc.Stable()) {
			pin.Ending = nil
			s.record(byTrain, "put pin %s of %s in force again, since a rollback has gone back to its build", pin.Id, svc.Name())
		}
		return
	}
}

func endedOnPurpose(pin *api.Pin) bool {
	return pin.Ending.GetCause() == api.PinEnding_CAUSE_ORDER || pin.Ending.GetCause() == api.PinEnding_CAUSE_TIME
}

// letCommitsReplace follows the end of a pin whose build may still be live. Its fix may have been merged just now, and no commit from
// before that may ship.
func (s *State) letCommitsReplace(svc *Service, pin *api.Pin) {
	if pin.Opened == nil || !endedOnPurpose(pin) {
		return
	}
	if svc.Running().GetId() == pin.Rollout && pin.Kind != api.Pin_KIND_SHIPPED {
		s.endRolledBack(svc, nil, api.Cause_CAUSE_ABORTED, "its pin has ended: "+pin.Ending.Reason)
	}
	if !svc.isLive(pin.Build) {
		return
	}
	if svc.startFloor(); svc.FrozenBecause == "" {
		s.settleFloor(svc)
	}
}

// returnIsDue reports whether a pin has ended, and the build that it replaced is to come back unless a commit does.
func returnIsDue(pin *api.Pin) bool {
	return endedOnPurpose(pin) && pin.ReplacedBuild != "" && pin.ReplacedBuild != pin.Build
}

func (s *State) returnToBranch(svc *Service, cmd *api.Command, pin *api.Pin) {
	build := svc.Build(pin.ReplacedBuild)
	if pin.ReplacedBuild = ""; build == nil {
		return
	}
	r, err := s.overtakeWith(svc, pin.By, cmd.Decided, build, nil)
	if err != nil {
		s.record(byTrain, "left %s on the build of pin %s until the next commit: %v", svc.Name(), pin.Id, err)
		return
	}
	r.Reason = fmt.Sprintf("pin %s has ended", pin.Id)
	s.record(byTrain, "started rollout %s of build %s to %s, since %s", r.Id, fleet.Short(build.Id), svc.Name(), r.Reason)
}
