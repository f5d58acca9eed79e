package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// Relays are dialled searchGap apart, so that one or two handshakes are enough if only the host's own region has
	// failed. If there are many, the gap shrinks so that the last is dialled within searchSpread.
	searchGap, searchSpread = 200 * time.Millisecond, 3 * time.Second
	// Once this many of a region's relays have responded, the rest are skipped: they are unlikely to have a newer goal.
	enoughPerRegion = 2
	// The relays that the host knows may all have been replaced. If none has brought a permit after askControllersAfter, it asks the
	// controllers for the present ones. One that has finished the handshake has controllerAnswerTimeout to answer.
	askControllersAfter, controllerAnswerTimeout = 500 * time.Millisecond, 10 * time.Second
	// searchLife is how long the connections are kept. A host that still needs them then begins again.
	searchLife = 30 * time.Second
)

// A Need is what a service wants of the Search. A host goes by the greatest of its services' needs.
type Need int

const (
	// NeedsNothing is the need of a service that is healthy, or that has no last good build to fall back on.
	NeedsNothing Need = iota
	// NeedsItsRelays is that of a service that is not yet healthy. It may need another permit from the relays found so far.
	NeedsItsRelays
	// NeedsMoreRelays is that of a service that has nothing healthy, and is not getting a permit.
	NeedsMoreRelays
)

// A Search tries other regions before a host concludes that it is cut off. Besides its link to one relay, the host
// opens spare connections to the others. It sends each ask over all of them, and accepts goals and permits from any. So
// it gets a permit if any relay can bring one, and otherwise at least the newest goal that any relay has.
//
// A host has one Search for all its services. The zero value is ready to use, and Step must follow every event.
type Search struct {
	running bool
	began   time.Duration
	untried []*api.Node
	gap     time.Duration
	nextAt  time.Duration // when to dial the next
	visits  []*visit
	done    bool
	// known has the name and address of the relays that have been put in untried, as of this version of the member list.
	known            map[string]bool
	listVersion      uint64
	askedControllers bool
	// calls has, for each controller that is being asked, when the search stops waiting for its next step.
	calls map[string]time.Duration
	// reachedController says that one of them has finished the handshake.
	reachedController bool
}

// A visit is the attempt to reach one relay.
type visit struct {
	relay     *api.Node
	responded bool
	// waitUntil is when the search stops waiting for the relay's next step. It is zero if there is nothing to wait for.
	waitUntil time.Duration
}

// A Situation is what a Search needs to know of its host.
type Situation struct {
	Need Need
	// Region is the host's own, and Linked names the relay that it has its link to, if any.
	Region, Linked string
	// Relays returns every relay, in the host's order of preference.
	Relays func() []*api.Node
	// Controllers returns every controller.
	Controllers func() []*api.Node
	// ListVersion is that of the member list which has those relays.
	ListVersion uint64
	// HasLeader says that the linked relay hears a leader, and so passes on the newest member list.
	HasLeader bool
}

// SearchEffects are what a Step asks of the driver, in this order.
type SearchEffects struct {
	// HangUp closes every spare connection, and abandons the dials.
	HangUp bool
	// Dial opens a spare connection to each. Report on it with Progressed, Spoke and Finished.
	Dial []*api.Node
	// Ask asks each of these controllers whether there are other relays. Report on it with CallAccepted, CallEstablished and CallEnded.
	Ask []*api.Node
	// Wake is when to step again if nothing happens first. Zero means never.
	Wake time.Duration
}

// Step returns what is to be done now.
func (s *Search) Step(now time.Duration, host Situation) (out SearchEffects) {
	if s.running && (host.Need == NeedsNothing || now >= s.began+searchLife) {
		*s, out.HangUp = Search{}, true
	}
	if !s.running && host.Need == NeedsMoreRelays {
		*s = Search{running: true, began: now, known: map[string]bool{}, calls: map[string]time.Duration{}}
		s.addRelays(host)
	}
	if !s.running {
		return out
	}
	if host.ListVersion != s.listVersion {
		s.addRelays(host)
	}

	out.Wake = s.began + searchLife
	if askAt := s.began + askControllersAfter; now < askAt {
		out.Wake = askAt
	} else if host.Need == NeedsMoreRelays && !host.HasLeader && !s.askedControllers {
		s.askedControllers, s.done, out.Ask = true, false, host.Controllers()
		for _, controller := range out.Ask {
			s.calls[controller.Name] = now + fleet.RelayStepTimeout
		}
	}
	for host.Need == NeedsMoreRelays && len(s.untried) > 0 {
		if now < s.nextAt {
			out.Wake = min(out.Wake, s.nextAt)
			break
		}
		relay := s.untried[0]
		s.untried = s.untried[1:]
		if relay.Name != host.Linked && s.respondedIn(relay.Region) < enoughPerRegion {
			s.visits = append(s.visits, &visit{relay: relay, waitUntil: now + fleet.RelayStepTimeout})
			s.nextAt = now + s.gap
			out.Dial = append(out.Dial, relay)
		}
	}

	awaited := false
	for _, v := range s.visits {
		if now < v.waitUntil {
			awaited, out.Wake = true, min(out.Wake, v.waitUntil)
		}
	}
	for _, waitUntil := range s.calls {
		if now < waitUntil {
			awaited, out.Wake = true, min(out.Wake, waitUntil)
		}
	}
	s.done = s.done || len(s.untried) == 0 && !awaited
	return out
}

// addRelays puts the relays that are new to the search, or that have moved, first in line.
func (s *Search) addRelays(host Situation) {
	var added []*api.Node
	for _, relay := range interleaveRegions(host.Relays(), host.Region) {
		if key := relay.Name + " " + relay.Address; !s.known[key] {
			s.known[key], added = true, append(added, relay)
			s.visits = slices.DeleteFunc(s.visits, func(v *visit) bool { return v.relay.Name == relay.Name })
			s.untried = slices.DeleteFunc(s.untried, func(old *api.Node) bool { return old.Name == relay.Name })
		}
	}
	s.untried, s.listVersion = append(added, s.untried...), host.ListVersion
	s.gap = min(searchGap, searchSpread/time.Duration(max(len(s.known), 1)))
	s.done = s.done && len(added) == 0
}

// Done reports whether, as of the last step, every relay and controller has had its chance.
func (s *Search) Done() bool { return s.done }

// InContact reports whether the search has reached a controller, and still waits for its answer or for a relay.
func (s *Search) InContact() bool { return s.reachedController && !s.done }

// CallAccepted says that a controller's machine has taken the connection.
func (s *Search) CallAccepted(now time.Duration, controller string) {
	if waitUntil, asked := s.calls[controller]; asked {
		s.calls[controller] = max(waitUntil, now+fleet.RelayStepTimeout)
	}
}

// CallEstablished says that a controller has finished the handshake, however late.
func (s *Search) CallEstablished(now time.Duration, controller string) {
	if _, asked := s.calls[controller]; asked {
		s.calls[controller], s.reachedController, s.done = now+controllerAnswerTimeout, true, false
	}
}

// CallEnded says that a controller has answered, or that the call has failed. One member list is enough.
func (s *Search) CallEnded(controller string, gotMemberList bool) {
	if delete(s.calls, controller); gotMemberList {
		clear(s.calls)
	}
}

// Progressed says that a relay has taken the connection, or has finished the handshake.
func (s *Search) Progressed(now time.Duration, relay string) {
	if v := s.visit(relay); v != nil && v.waitUntil != 0 {
		v.waitUntil = now + fleet.RelayStepTimeout
	}
}

// Spoke says that a message has come from a relay. The first has its goals.
func (s *Search) Spoke(now time.Duration, relay string) {
	if v := s.visit(relay); v != nil && !v.responded {
		v.responded = true
		s.Progressed(now, relay)
	}
}

// Finished says that a relay has answered an ask, or that the connection has failed.
func (s *Search) Finished(relay string) {
	if v := s.visit(relay); v != nil {
		v.waitUntil = 0
	}
}

func (s *Search) visit(relay string) *visit {
	if i := slices.IndexFunc(s.visits, func(v *visit) bool { return v.relay.Name == relay }); i >= 0 {
		return s.visits[i]
	}
	return nil
}

func (s *Search) respondedIn(region string) (n int) {
	for _, v := range s.visits {
		if v.responded && v.relay.Region == region {
			n++
		}
	}
	return n
}

// interleaveRegions orders relays so that the regions take turns, and the host's own region goes last in each round.
func interleaveRegions(relays []*api.Node, home string) []*api.Node {
	turn, taken := map[*api.Node]int{}, map[string]int{}
	for _, relay := range relays {
		turn[relay] = 2 * taken[relay.Region]
		if relay.Region == home {
			turn[relay]++
		}
		taken[relay.Region]++
	}
	return slices.SortedStableFunc(slices.Values(relays), func(a, b *api.Node) int { return turn[a] - turn[b] })
}
