package branch

import (
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// Builders follow only a fast-forward unasked, since a git replica that is behind looks just like a force push. This file keeps the wait
// that any other tip begins. It ends when a builder sees the head at the tip again, or reports commits, and never by a timer.

// keptWaitingTips lets an operator name a tip that a busy branch has left since the command was shown.
const keptWaitingTips = 50

// noteWaitingTip takes a builder's report of a tip that it may not follow. Builders up to version 0.4.0 do not name it.
func (br Editor) noteWaitingTip(tip string) error {
	if tip != "" && improperID(tip) {
		return rejection.Invalidf("the tip has no proper id")
	}
	if br.HeadDoubtedMs = br.registry.Now().FleetMs; tip != "" {
		others := slices.DeleteFunc(slices.Clone(br.WaitingTips), func(id string) bool { return id == tip })
		br.WaitingTips = lists.Newest(append(others, tip), keptWaitingTips)
	}
	return nil
}

// endWaitForTip ends that wait. An order that has not been followed ends with it, so that it cannot apply to a later one.
func (br Editor) endWaitForTip() { br.HeadDoubtedMs, br.WaitingTips, br.AcceptedTip = 0, nil, "" }

// WaitingTip returns the latest tip that builders have seen and may not follow, or "".
func (br *Branch) WaitingTip() string {
	if len(br.WaitingTips) == 0 {
		return ""
	}
	return br.WaitingTips[len(br.WaitingTips)-1]
}

// acceptTip lets builders follow the branch to a tip that they have reported.
func (br Editor) acceptTip(by string, order *api.CommitOrder) error {
	search := rejection.NewSearch[string]("commit", order.Commit)
	for _, id := range append(slices.Clip(br.WaitingTips), br.Head) {
		search.Consider(id, id)
	}
	tip, err := search.Result()
	switch {
	case err == nil && (tip == br.Head || tip == br.AcceptedTip):
		return nil
	case br.WaitingTip() == "":
		return rejection.Conflictf("no tip of %s waits to be accepted: builders last saw its branch at %s", br.Name(), fleet.Short(br.Head))
	case err != nil:
		return rejection.Conflictf("%q is not the tip that waits to be accepted: builders last saw the branch of %s at %s",
			order.Commit, br.Name(), fleet.Short(br.WaitingTip()))
	}
	// Only a builder that sees the old head after this order can undo it.
	br.AcceptedTip, br.HeadDoubtedMs = tip, br.registry.Now().FleetMs
	br.registry.Record(by, "accepted %s as the tip of the branch of %s, in place of %s%s",
		fleet.Short(tip), br.Name(), fleet.Short(br.Head), fleet.Suffix(": ", order.Reason))
	return nil
}

// WaitForTip says, as the object of "waiting for", what ends the wait about a service's branch. It is empty if there is none.
func (br *Branch) WaitForTip() string {
	switch tip := br.WaitingTip(); {
	case br.HeadDoubtedMs == 0:
		return ""
	case tip == "":
		return fmt.Sprintf("a builder to find out whether commit %s is still on the branch", fleet.Short(br.Head))
	case tip == br.AcceptedTip:
		return fmt.Sprintf("a builder to follow the branch to %s, which has been accepted", fleet.Short(tip))
	default:
		return fmt.Sprintf("the branch to return to %s or, if it was moved on purpose, for `fleetwave accept %s --service %s`",
			fleet.Short(br.Head), fleet.Short(tip), br.Name())
	}
}

// ExplainWaitingTip says why no commit of a service moves on, and what ends that. It is empty unless a tip waits for an order.
func (br *Branch) ExplainWaitingTip() string {
	tip := br.WaitingTip()
	if tip == "" || tip == br.AcceptedTip {
		return ""
	}
	return fmt.Sprintf("the repository shows %s, which lacks known commits or has dropped ones. That is a force push, or a git replica that is behind. "+
		"New commits wait for %s", fleet.Short(tip), br.WaitForTip())
}
