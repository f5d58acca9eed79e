package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A pin says that some hosts run a build until something happens. This file has its order and its ending. A pin of the whole service
// is in wholepins.go, and any other in hostpins.go. pinrefs.go has what builders do for a ref. See journal/pins.md.
//
// No pin assigns a barred build, or a release that a rollback has taken away. Only a command that waits for permits moves a host.

const (
	// maxPins limits the pins that operators have open for one service. Each adds to its goal, and to the relays' comparisons.
	maxPins = 8
	// keptEndedPins is how many stay on record.
	keptEndedPins = 20
	// maxPinOrderBytes limits a selector, which every status repeats.
	maxPinOrderBytes = 16 << 10
)

// Pin returns the pin with that id, or nil.
func (svc *Service) Pin(id string) *api.Pin {
	return at(svc.Pins, slices.IndexFunc(svc.Pins, func(pin *api.Pin) bool { return pin.Id == id }))
}

func (svc *Service) pinsWhere(match func(*api.Pin) bool) (pins []*api.Pin) {
	for _, pin := range svc.Pins {
		if match(pin) {
			pins = append(pins, pin)
		}
	}
	return pins
}

// PinIsOver reports whether a pin has ended, and nothing is left to do about it.
func PinIsOver(pin *api.Pin) bool {
	return pin.Ending != nil && pin.Hosts == nil && !returnIsDue(pin)
}

// CurrentPins returns the pins that are not over.
func (svc *Service) CurrentPins() []*api.Pin {
	return svc.pinsWhere(func(pin *api.Pin) bool { return !PinIsOver(pin) })
}

func (svc *Service) orderedPins() []*api.Pin {
	return svc.pinsWhere(func(pin *api.Pin) bool { return pin.Ending == nil && pin.Kind != api.Pin_KIND_KEPT_CANARIES })
}

func (s *State) newPin(kind api.Pin_Kind, by string, req *api.PinRequest) *api.Pin {
	order := proto.CloneOf(req)
	order.Key, order.Reason = "", fleet.Line(req.Reason, rejection.MaxSentenceBytes)
	return &api.Pin{Id: s.newRolloutID(fmt.Sprint("pin ", req.ForMs)), Kind: kind, Order: order, By: by, Ordered: s.data.Now}
}

// answerWith lets an order's receipt keep the id of a pin, as it does that of a rollout.
func answerWith(pin *api.Pin, err error) (*api.Rollout, error) {
	return &api.Rollout{Id: pin.GetId()}, err
}

func (s *State) pin(svc *Service, cmd *api.Command, req *api.PinRequest) (*api.Pin, error) {
	if err := fleet.CheckPinOrder(req); err != nil {
		return nil, reject(Invalid, "%v", err)
	}
	pin := s.newPin(api.Pin_KIND_HOLD, cmd.By, req)
	if err := s.choosePinned(svc, pin); err != nil {
		return nil, err
	}
	switch {
	case proto.Size(pin.Order) > maxPinOrderBytes:
		return nil, reject(Invalid, "that selector is too long for a pin: give the hosts a label, and select them by that")
	case svc.RunsOnce():
		return nil, reject(Conflict, "%s runs each build once, so nothing can stay pinned", svc.Name())
	case len(svc.orderedPins()) >= maxPins:
		return nil, reject(Conflict, "%[1]s has %[2]d pins, which is the limit: see `fleetwave pins %[1]s`", svc.Name(), maxPins)
	case svc.FreezeHolds(pin):
		return nil, reject(Conflict, "%[1]s is frozen (%[2]s): run `fleetwave thaw %[1]s`, or pin with --despite-freeze", svc.Name(), svc.FrozenBecause)
	}
	if fleet.IsWholePin(pin) {
		if err := svc.checkLosesNoPin(pin); err != nil {
			return nil, err
		}
		s.replacePendingPins(svc, cmd.By)
		svc.Next = nil
	} else if err := s.admitHostPin(svc, pin, Hosts(cmd.HostsOffGoal)); err != nil {
		return nil, err
	}
	svc.Pins = append(svc.Pins, pin)
	s.recountSetAside(svc)
	s.record(cmd.By, "pinned %s of %s to %s, as pin %s: %s", describePinHosts(req), svc.Name(), fleet.DescribePinned(pin), pin.Id, pin.Order.Reason)
	return pin, nil
}

// FreezeHolds reports whether a freeze keeps a pin from moving hosts.
func (svc *Service) FreezeHolds(pin *api.Pin) bool {
	return svc.FrozenBecause != "" && !pin.Order.DespiteFreeze && pin.Kind != api.Pin_KIND_HOLD
}

// choosePinned fills in the ref or the release that a pin's order names.
func (s *State) choosePinned(svc *Service, pin *api.Pin) error {
	switch order := pin.Order; {
	case order.Ref != "" && svc.Spec.Source.GetBuildCommand() == "":
		return reject(Conflict, "%s has no source.build, so builders cannot build a ref: build it yourself, and `fleetwave ship` it", svc.Name())
	case order.Ref != "":
		pin.Kind = api.Pin_KIND_REF
	case order.Release != "":
		release, err := svc.findKeptRelease(order.Release)
		if err != nil {
			return err
		}
		pin.Kind = api.Pin_KIND_RELEASE
		takeBuildOf(pin, release)
		return s.WhyNotPinnable(svc, pin)
	}
	return nil
}

func takeBuildOf(pin *api.Pin, r *api.Release) {
	pin.Build, pin.Sequence, pin.Base = r.Build, r.Sequence, &api.Tree{Commit: r.Commit, Without: r.Without, Ref: r.Ref}
	pin.RefCommit = r.BuiltFrom
}

// PinnedCode returns a release that says only what a pin's build is made of.
func (svc *Service) PinnedCode(pin *api.Pin) *api.Release {
	return &api.Release{
		Build: pin.Build, SizeBytes: svc.Build(pin.Build).GetSizeBytes(),
		Commit: pin.Base.GetCommit(), Without: pin.Base.GetWithout(), Ref: pin.Base.GetRef(), BuiltFrom: pin.RefCommit,
	}
}

// WhyNotPinnable returns why no host may be given a pin's build, or nil.
func (s *State) WhyNotPinnable(svc *Service, pin *api.Pin) error {
	switch build := fleet.Short(pin.Build); {
	case svc.Build(pin.Build) == nil:
		return reject(Conflict, "build %s is no longer kept", build)
	case svc.Barred(pin.Build) != nil:
		return reject(Conflict, "build %s is barred (%s)", build, svc.Barred(pin.Build).Reason)
	case slices.Contains(svc.Withdrawn, pin.Build) && !fleet.IsWholePin(pin):
		return reject(Conflict, "build %s has been withdrawn, and needs a new rollout", build)
	case s.WrongProcessor(svc, pin.Build, "") != "":
		return reject(Conflict, "%s", s.WrongProcessor(svc, pin.Build, ""))
	case pin.Kind == api.Pin_KIND_REF && svc.heldBack(pin.Build):
		return reject(Conflict, "build %s has failed on the canaries", build)
	}
	code := svc.PinnedCode(pin)
	contents := svc.ContentsOf(code)
	for _, e := range svc.line {
		if e.HoldOrder != nil && contents.Has(e.Commit) {
			return reject(Conflict, "it contains commit %s, which %s holds: base it on the live commit", fleet.Short(e.Id), e.HoldOrder.By)
		}
	}
	return cmp.Or(svc.CheckOrder(code), s.checkNotBehindLater(svc, code))
}

func describePinHosts(req *api.PinRequest) string {
	selector := fleet.Line(fleet.DescribeSelector(req.Hosts), maxSubjectBytes)
	if req.Count > 0 {
		return fmt.Sprintf("%d of the hosts%s", req.Count, fleet.Suffix(" with ", selector))
	}
	return "the hosts" + fleet.Suffix(" with ", selector)
}

func (s *State) unpin(svc *Service, cmd *api.Command, req *api.UnpinRequest) (*api.Pin, error) {
	pin, err := svc.pinToEnd(req.Pin)
	switch {
	case err != nil:
		return nil, err
	case pin.Ending != nil:
		return nil, reject(Conflict, "pin %s has ended already: %s", pin.Id, pin.Ending.Reason)
	case pin.Kind == api.Pin_KIND_KEPT_CANARIES:
		return nil, reject(Conflict, "pin %s follows from rollout.canary.keep: change that in the service file", pin.Id)
	}
	reason := "unpinned by " + cmd.By + fleet.Suffix(": ", req.Reason)
	s.endPin(svc, pin, cmd.By, api.PinEnding_CAUSE_ORDER, reason)
	return pin, nil
}

func (svc *Service) pinToEnd(prefix string) (*api.Pin, error) {
	if ordered := svc.orderedPins(); prefix == "" && len(ordered) == 1 {
		return ordered[0], nil
	} else if prefix == "" && len(ordered) == 0 {
		return nil, reject(NotFound, "%s has no pin to end", svc.Name())
	} else if prefix == "" {
		return nil, reject(Conflict, "%[1]s has several pins: name one of those that `fleetwave pins %[1]s` lists", svc.Name())
	}
	search := search[*api.Pin]{what: "pin", prefix: prefix}
	for _, pin := range svc.Pins {
		search.consider(pin.Id, pin)
	}
	return search.result()
}

// endPin writes a pin's ending, and sends its hosts back. No other function writes one.
func (s *State) endPin(svc *Service, pin *api.Pin, by string, cause api.PinEnding_Cause, reason string) {
	if pin.Ending == nil {
		pin.Ending = &api.PinEnding{Cause: cause, Reason: fleet.Clip(reason, maxFailureBytes), At: s.data.Now}
		s.record(cmp.Or(by, byTrain), "ended pin %s of %s, to %s: %s", pin.Id, svc.Name(), fleet.DescribePinned(pin), fleet.Line(reason, rejection.MaxSentenceBytes))
	}
	if fleet.IsWholePin(pin) {
		s.letCommitsReplace(svc, pin)
	} else {
		s.sendHostsBack(svc, pin, cause)
	}
}

// stepPin carries out one of the leader's decisions.
func (s *State) stepPin(svc *Service, cmd *api.Command, step *api.PinStep) error {
	if step.GetRenewCanaries() != nil {
		s.renewKeptCanaries(svc)
		return nil
	}
	pin := svc.Pin(step.Pin)
	if pin == nil || PinIsOver(pin) || pin.Kind == api.Pin_KIND_KEPT_CANARIES {
		return reject(Conflict, "pin %s is over", step.Pin)
	}
	switch end := step.GetEnd(); {
	case end != nil && pin.Ending == nil:
		s.endPin(svc, pin, "", end.Cause, end.Reason)
		return nil
	case fleet.IsWholePin(pin):
		return s.stepWholePin(svc, cmd, pin, step)
	}
	return s.stepHostPin(svc, pin, step, cmd.DeferToo)
}

// overridePins ends the pins that a rollback takes away. Kept canaries go on, with the stable release.
func (s *State) overridePins(svc *Service, reason string, taken func(*api.Pin) bool) {
	for _, pin := range svc.CurrentPins() {
		switch {
		case !taken(pin):
		case pin.Kind == api.Pin_KIND_KEPT_CANARIES:
			s.keepStable(svc, pin)
		default:
			s.endPin(svc, pin, "", api.PinEnding_CAUSE_ROLLBACK, reason)
		}
	}
}

// overridePinsAfter follows the withdrawal of a fault. A ref may have that fault, and so may any build that is newer than the stable one.
func (s *State) overridePinsAfter(svc *Service, f fault, reason string) {
	s.overridePins(svc, reason, func(pin *api.Pin) bool {
		switch {
		case fleet.IsWholePin(pin) && pin.Opened != nil:
			return false // It lasts for as long as its build is live.
		case pin.Kind == api.Pin_KIND_REF || pin.Sequence > svc.Stable().GetSequence():
			return true
		case pin.Kind == api.Pin_KIND_RELEASE:
			return pin.Former != nil || s.LacksSettings(svc, pin)
		}
		return f.covers(pin.Release)
	})
	s.afterGoingBack(svc)
}

// overridePinsBuiltOn follows an earlier service's rollback.
func (s *State) overridePinsBuiltOn(svc *Service, withdrawn func(*api.Release) bool, reason string) {
	s.overridePins(svc, reason, func(pin *api.Pin) bool {
		hasRollout := fleet.IsWholePin(pin) && pin.Opened != nil
		return !hasRollout && (pin.Sequence > svc.Stable().GetSequence() || withdrawn(svc.PinnedCode(pin)))
	})
	s.afterGoingBack(svc)
}

func (s *State) afterGoingBack(svc *Service) {
	s.reviveWholePin(svc)
	svc.Lives = slices.DeleteFunc(svc.Lives, func(l *api.Life) bool { return l.Sequence > svc.Stable().GetSequence() })
}

// stillHolds reports whether a goal from lost decisions shows a pin to have outlasted them.
func (svc *Service) stillHolds(pin *api.Pin, last *api.Goal) bool {
	if fleet.IsWholePin(pin) {
		return pin.Opened != nil && svc.isLive(pin.Build)
	}
	return slices.ContainsFunc(last.GetAssignments(), func(a *api.Assignment) bool {
		return strings.HasPrefix(a.Group, fleet.PinPrefix+pin.Id) && a.Release.GetId() == pin.Release.GetId()
	})
}

// tidyPins follows every change to a service.
func (s *State) tidyPins(svc *Service) {
	if len(svc.Pins) == 0 {
		return
	}
	for _, pin := range svc.orderedPins() {
		svc.forgetUndoneMerge(pin)
		if fleet.IsWholePin(pin) && pin.Opened != nil {
			s.followWholePin(svc, pin)
		}
	}
	s.overridePins(svc, "its build was barred", func(pin *api.Pin) bool { return svc.Barred(pin.Build) != nil })
	over := len(svc.Pins) - len(svc.CurrentPins())
	svc.Pins = slices.DeleteFunc(svc.Pins, func(pin *api.Pin) bool {
		if returnIsDue(pin) && !svc.isLive(pin.Build) {
			pin.ReplacedBuild = ""
		}
		forget := over > keptEndedPins && PinIsOver(pin)
		if forget {
			over--
		}
		return forget
	})
}

// isPinned reports whether a pin needs a build, or one of its variants.
func (svc *Service) isPinned(build string) bool {
	return slices.ContainsFunc(svc.Pins, func(pin *api.Pin) bool {
		return !PinIsOver(pin) && (svc.wouldShareBar(pin.Build, build) || svc.wouldShareBar(pin.ReplacedBuild, build))
	})
}
