package explore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the feature Pins: its orders, and the check that pinned hosts move only when they must.

func (p *people) someHosts() *api.Selector {
	names := &api.Values{}
	for range 1 + p.Random.IntN(2) {
		names.AnyOf = append(names.AnyOf, pick(p.run, p.hosts).Name)
	}
	return &api.Selector{Labels: map[string]*api.Values{"name": names}}
}

func (p *people) pin() {
	order := &api.PinRequest{Hosts: p.someHosts(), Reason: "to look into it"}
	p.note("an operator pins %s", fleet.DescribeSelector(order.Hosts))
	p.order(&api.Command{Kind: &api.Command_Pin{Pin: order}})
}

func (p *people) unpin() {
	order := &api.UnpinRequest{}
	if p.chance(0.7) {
		order.Hosts = p.someHosts()
	}
	p.order(&api.Command{Kind: &api.Command_Unpin{Unpin: order}})
}

// endPins follows a convergence, which has left the pinned hosts out. All must then catch up.
func (w *run) endPins() {
	for len(w.service().Pins) > 0 && !w.failed() {
		w.people.order(&api.Command{Kind: &api.Command_Unpin{Unpin: &api.UnpinRequest{}}})
		if !w.runUntil(5*time.Minute, func() bool { return len(w.service().Pins) == 0 }) {
			w.violate("P9", "hosts are still pinned, long after the order to unpin them")
		}
	}
	w.converge()
}

// pinnedTo returns the release on which a goal pins a host, or nil.
func pinnedTo(goal *api.Goal, h *host) *api.Release {
	for _, a := range goal.GetAssignments() { // A drained host keeps its pin.
		if strings.HasPrefix(a.Group, fleet.PinGroupPrefix) && !fleet.IsTryoutGroup(a.Group) && fleet.Hosts(a.Hosts).Contains(h.Number) {
			return a.Release
		}
	}
	return nil
}

func isInAPin(pins []*api.Pin, h *host) bool {
	return slices.ContainsFunc(pins, func(pin *api.Pin) bool {
		return !track.IsTryoutPin(pin) && fleet.Hosts(pin.Hosts).Contains(h.Number) && !fleet.Hosts(pin.Leaving).Contains(h.Number)
	})
}

// checkPins follows each command that has been carried out.
func (c *checker) checkPins(cmd *api.Command) {
	w, svc := c.w, c.w.service()
	if !w.has[Pins] || svc.ChangedIndex != w.Log.Truth.Index() {
		return
	}
	for _, h := range w.hosts {
		if cmd.GetBeginTerm().GetLostEntries() { // Orders and rollbacks that nobody had been told of may be gone.
			h.pinnedTo, h.wantedPinned = pinnedTo(svc.Goal, h), isInAPin(svc.Pins, h)
			continue
		}
		if order := cmd.GetPin(); order != nil && fleet.Selects(order.Hosts, h.Node) {
			// An excluded host is no canary, once it has left its group.
			if !h.isCanary() || w.Log.Truth.Host(h.Number).ExcludedBecause != "" && isInAPin(svc.Pins, h) {
				h.wantedPinned, h.orderedOut = true, true
			}
		} else if order := cmd.GetUnpin(); order != nil && fleet.Selects(order.Hosts, h.Node) {
			h.wantedPinned = false
		}
		was, is := h.pinnedTo, pinnedTo(svc.Goal, h)
		switch h.pinnedTo = is; {
		case is == nil && was != nil && h.wantedPinned && svc.StableIn(h.stage()) != nil:
			w.violate("P4", "%s has left its pin, and nobody has unpinned it", h.Name)
		case is == nil:
		case svc.Barred(is.Build) != nil:
			w.violate("P5", "%s is pinned to build %s, which is barred", h.Name, fleet.Short(is.Build))
		case was == nil && !h.wantedPinned:
			w.violate("P4", "%s is pinned, and nobody has asked for that", h.Name)
		case was == nil && is.Id != svc.StableIn(h.stage()).GetId():
			w.violate("P4", "%s is pinned to build %s, which is not its stable one", h.Name, fleet.Short(is.Build))
		case was == nil:
			w.counts[HostsPinned]++
		case codeOf(was) != codeOf(is) && !track.RollsBack(cmd):
			w.violate("P4", "the pin of %s has moved to build %s without a rollback", h.Name, fleet.Short(is.Build))
		case codeOf(was) != codeOf(is):
			w.counts[PinsOverridden]++
		}
		withdrawn := func(r *api.Rollout) bool { return r.Id == is.GetRollout() && r.Withdrawal != nil && !bringsSecret(r) }
		if slices.ContainsFunc(svc.Rollouts, withdrawn) && codeOf(is) != codeOf(svc.StableIn(h.stage())) {
			w.violate("P5", "%s is pinned to the release of rollout %s, which has been withdrawn", h.Name, is.Rollout)
		}
	}
}

// unconvergedPin says what has yet to happen to a host that an operator has pinned, or nothing.
func (c *checker) unconvergedPin(h *host) string {
	switch {
	case h.pinnedTo == nil:
		return fmt.Sprintf("%s has not been pinned", h.Name)
	case secretsOf(h.pinnedTo) != secretsOf(c.w.service().Stable()):
		return fmt.Sprintf("the pin of %s lacks the newest secret", h.Name)
	case idOf(h.serving().GetRelease()) != h.pinnedTo.Id:
		return fmt.Sprintf("%s is not on the release of its pin", h.Name)
	}
	return ""
}
