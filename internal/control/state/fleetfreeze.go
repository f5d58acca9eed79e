package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the orders that freeze and thaw every service at once. See journal/freezing-the-fleet.md.

const (
	// fleetFreezesFrom is the version of the state from which the fleet can be frozen. An older leader would never end a freeze.
	fleetFreezesFrom = 4
	// Every service's status has all of the freezes, so they are few, and their reasons short.
	maxFleetFreezes, maxFleetReasonBytes = 8, 200
	longestTimedFreeze                   = 366 * 24 * time.Hour
)

// FleetFreezes returns the freezes of the whole fleet, oldest first.
func (s *State) FleetFreezes() []*api.FleetFreeze { return s.Data().FleetFreezes }

func (s *State) freezeFleet(by string, order *api.FreezeFleetRequest) error {
	now, until := s.Now().WallUnixMs, order.UntilUnixMs
	if order.ForMs != 0 {
		until = now + min(order.ForMs, 2*longestTimedFreeze.Milliseconds())
	}
	switch timed := order.UntilUnixMs != 0 || order.ForMs != 0; {
	case s.Version() < fleetFreezesFrom:
		return rejection.Conflictf("the fleet can be frozen once every controller has been upgraded")
	case order.Reason == "":
		return rejection.Invalidf("freezing the fleet needs a reason, for whoever wonders why nothing ships")
	case order.UntilUnixMs != 0 && order.ForMs != 0:
		return rejection.Invalidf("give either the time at which the freeze ends, or how long it lasts")
	case timed && (until <= now || until > now+longestTimedFreeze.Milliseconds()):
		return rejection.Invalidf("a freeze must end within a year from now, which is %s by the leader's clock", fleet.WallTime(now))
	case len(s.FleetFreezes()) >= maxFleetFreezes:
		return rejection.Conflictf("the fleet has %d freezes already, which is the limit: see `fleetwave status`", maxFleetFreezes)
	}
	freeze := &api.FleetFreeze{
		Id: branch.IdOf(by, int64(s.Serial())), By: by, Reason: fleet.Line(order.Reason, maxFleetReasonBytes), Since: s.Now(), UntilUnixMs: until,
	}
	if until != 0 {
		freeze.UntilFleetMs = s.Now().FleetMs + until - now
	}
	if earlier := s.FleetFreezes(); len(earlier) > 0 {
		freeze.Since = earlier[0].Since
	}
	s.Data().FleetFreezes = append(slices.Clone(s.FleetFreezes()), freeze)
	s.changeFreezable(branch.Editor.FreezeWithFleet)
	s.Record(by, "froze the fleet%s: %s", fleet.Suffix(" until ", fleet.WallTime(until)), order.Reason)
	return nil
}

// thawFleet ends some freezes. The leader gives this order too, for those whose time is up.
func (s *State) thawFleet(by string, order *api.ThawFleetRequest) error {
	var ended, kept []*api.FleetFreeze
	for _, freeze := range s.FleetFreezes() {
		if slices.Contains(order.Freezes, freeze.Id) {
			ended = append(ended, freeze)
		} else {
			kept = append(kept, freeze)
		}
	}
	switch {
	case len(s.FleetFreezes()) == 0:
		return rejection.Conflictf("the fleet is not frozen: to thaw one service, name it")
	case len(ended) == 0:
		return rejection.Conflictf("the order names none of the freezes that the fleet has now: see `fleetwave status`")
	case !order.All && slices.ContainsFunc(ended, func(f *api.FleetFreeze) bool { return f.By != ended[0].By }):
		return rejection.Conflictf("several operators have frozen the fleet (%s): once none of them needs that any more, run `fleetwave thaw --fleet --all`",
			fleet.DescribeFleetFreezes(ended))
	}
	s.Data().FleetFreezes = kept
	s.changeFreezable(func(br branch.Editor) {
		if len(kept) == 0 {
			br.ThawWithFleet(ended[0].Since)
		}
	})
	s.Record(cmp.Or(by, orders.ByTrain), "ended the freeze of the fleet (%s)%s", fleet.DescribeFleetFreezes(ended), fleet.Suffix(": ", order.Reason))
	return nil
}

// changeFreezable changes each service that a freeze of the fleet holds for. Even one that stays as it is gets a new status.
func (s *State) changeFreezable(change func(branch.Editor)) {
	for _, svc := range s.servicesInOrder() {
		if !svc.Deleted && svc.Name() != fleet.AgentService {
			change(svc.editBranch())
			s.refresh(svc)
		}
	}
}

// EndOfFleetFreezes returns the command that ends the freezes whose time is up, or nil. A leader's wall clock may be far ahead, so the
// fleet's clock must agree.
func (s *State) EndOfFleetFreezes(now *api.Stamp) *api.Command {
	var over []string
	for _, freeze := range s.FleetFreezes() {
		if freeze.UntilUnixMs != 0 && freeze.UntilUnixMs <= now.WallUnixMs && freeze.UntilFleetMs <= now.FleetMs {
			over = append(over, freeze.Id)
		}
	}
	if over == nil {
		return nil
	}
	return &api.Command{Kind: &api.Command_ThawFleet{ThawFleet: &api.ThawFleetRequest{Freezes: over, All: true, Reason: "its time is up"}}}
}
