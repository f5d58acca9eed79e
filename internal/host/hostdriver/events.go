package hostdriver

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// This file tells the relay what happens to programs, for the fleet's timeline. No decision rests on that, so events cause no message of
// their own and are never repeated: they go with the next report, and wait while the host has no relay.

// An event is one that has yet to be sent.
type event struct {
	*api.HostEvent
	at time.Duration
}

// A programWatch finds the events in the states of one service's supervisor.
type programWatch struct {
	begun bool
	// served is the last program that had the traffic, and stopped says that its stop has been noted.
	served  *api.Program
	stopped bool
	// failed has the programs of the last state whose faults have been noted.
	failed []uint64
}

// follow returns what has happened since the last state. Of the time before the first it can tell only the crashes that no agent has
// cleared away yet.
func (w *programWatch) follow(now time.Duration, state *api.SupervisorState) (events []event) {
	add := func(kind api.HostEvent_Kind, p *api.Program, detail string, at time.Duration) {
		events = append(events, event{&api.HostEvent{Kind: kind, Rollout: p.Release.GetRollout(), Build: p.Release.GetBuild(), Detail: detail}, at})
	}
	var failed []uint64
	for _, p := range state.Programs {
		if p.Phase == api.Program_PHASE_SERVING && p.Id != w.served.GetId() {
			if w.begun {
				add(api.HostEvent_KIND_SWITCH, p, w.served.GetRelease().GetBuild(), now)
			}
			w.served, w.stopped = p, false
		}
		if p.Fault == api.Program_FAULT_UNSPECIFIED {
			continue
		}
		if failed = append(failed, p.Id); !slices.Contains(w.failed, p.Id) && (w.begun || p.Phase == api.Program_PHASE_ENDED) {
			add(api.HostEvent_KIND_CRASH, p, fleet.Line(p.Why, fleet.MaxEventDetailBytes), now-time.Duration(max(0, state.AtNs-p.FaultNs)))
		}
	}
	isStopping := func(p *api.Program) bool {
		return p.Id == w.served.GetId() && p.Phase == api.Program_PHASE_DRAINING && p.Fault == api.Program_FAULT_UNSPECIFIED
	}
	if !w.stopped && slices.ContainsFunc(state.Programs, isStopping) {
		add(api.HostEvent_KIND_STOP, w.served, "", now)
		w.stopped = true
	}
	w.begun, w.failed = true, failed
	return events
}

func (a *Agent) noteEvents(s *service, state *api.SupervisorState) {
	if !a.TellsEvents {
		return
	}
	for _, e := range s.programs.follow(a.Env.Now(), state) {
		e.Service = s.name
		a.reports.events = lists.Newest(append(a.reports.events, e), fleet.MaxEventsInMessage)
	}
}

// takeEvents returns the events for a message that is about to be sent.
func (a *Agent) takeEvents(now time.Duration) (events []*api.HostEvent) {
	for _, e := range a.reports.events {
		e.AgeMs = (now - e.at).Milliseconds()
		events = append(events, e.HostEvent)
	}
	a.reports.events = nil
	return events
}
