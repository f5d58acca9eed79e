package state

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Builders follow only a fast-forward unasked, since a git replica that is behind looks just like a force push. This file keeps the wait
// that any other tip begins. It ends when a builder sees the head at the tip again, or reports commits, and never by a timer.

// keptWaitingTips lets an operator name a tip that a busy branch has left since the command was shown.
const keptWaitingTips = 50

// noteWaitingTip takes a builder's report of a tip that it may not follow. Builders up to version 0.4.0 do not name it.
func (s *State) noteWaitingTip(svc *Service, tip string) error {
	if tip != "" && improperID(tip) {
		return reject(Invalid, "the tip has no proper id")
	}
	if svc.HeadDoubtedMs = s.data.Now.FleetMs; tip != "" {
		others := slices.DeleteFunc(slices.Clone(svc.WaitingTips), func(id string) bool { return id == tip })
		svc.WaitingTips = newest(append(others, tip), keptWaitingTips)
	}
	return nil
}

// endWaitForTip ends that wait. An order that has not been followed ends with it, so that it cannot apply to a later one.
func (svc *Service) endWaitForTip() { svc.HeadDoubtedMs, svc.WaitingTips, svc.AcceptedTip = 0, nil, "" }

// WaitingTip returns the latest tip that builders have seen and may not follow, or "".
func (svc *Service) WaitingTip() string {
	if len(svc.WaitingTips) == 0 {
		return ""
	}
	return svc.WaitingTips[len(svc.WaitingTips)-1]
}

// acceptTip lets builders follow the branch to a tip that they have reported.
func (s *State) acceptTip(svc *Service, by string, order *api.CommitOrder) error {
	search := search[string]{what: "commit", prefix: order.Commit}
	for _, id := range append(slices.Clip(svc.WaitingTips), svc.Head) {
		search.consider(id, id)
	}
	tip, err := search.result()
	switch {
	case err == nil && (tip == svc.Head || tip == svc.AcceptedTip):
		return nil
	case svc.WaitingTip() == "":
		return reject(Conflict, "no tip of %s waits to be accepted: builders last saw its branch at %s", svc.Name(), fleet.Short(svc.Head))
	case err != nil:
		return reject(Conflict, "%q is not the tip that waits to be accepted: builders last saw the branch of %s at %s",
			order.Commit, svc.Name(), fleet.Short(svc.WaitingTip()))
	}
	// Only a builder that sees the old head after this order can undo it.
	svc.AcceptedTip, svc.HeadDoubtedMs = tip, s.data.Now.FleetMs
	s.record(by, "accepted %s as the tip of the branch of %s, in place of %s%s",
		fleet.Short(tip), svc.Name(), fleet.Short(svc.Head), suffix(": ", order.Reason))
	return nil
}

// WaitForTip says, as the object of "waiting for", what ends the wait about a service's branch. It is empty if there is none.
func (svc *Service) WaitForTip() string {
	switch tip := svc.WaitingTip(); {
	case svc.HeadDoubtedMs == 0:
		return ""
	case tip == "":
		return fmt.Sprintf("a builder to find out whether commit %s is still on the branch", fleet.Short(svc.Head))
	case tip == svc.AcceptedTip:
		return fmt.Sprintf("a builder to follow the branch to %s, which has been accepted", fleet.Short(tip))
	default:
		return fmt.Sprintf("the branch to return to %s or, if it was moved on purpose, for `fleetwave accept %s --service %s`",
			fleet.Short(svc.Head), fleet.Short(tip), svc.Name())
	}
}

// ExplainWaitingTip says why no commit of a service moves on, and what ends that. It is empty unless a tip waits for an order.
func (svc *Service) ExplainWaitingTip() string {
	tip := svc.WaitingTip()
	if tip == "" || tip == svc.AcceptedTip {
		return ""
	}
	return fmt.Sprintf("the repository shows %s, which lacks known commits or has dropped ones. That is a force push, or a git replica that is behind. "+
		"New commits wait for %s", fleet.Short(tip), svc.WaitForTip())
}
