package explore

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// tendSearch drives a reconcile.Search as internal/host/agent does. Each relay stands for a region.
func (a *agent) tendSearch() {
	host := reconcile.Situation{Need: a.switcher.Need(), Region: a.Region, Relays: func() (all []*api.Node) {
		for _, r := range a.w.relays {
			all = append(all, &api.Node{Name: r.name, Region: r.name})
		}
		return all
	}}
	if a.link != nil {
		host.Linked = a.link.relay.name
	}
	wasDone := a.search.Done()
	effects := a.search.Step(a.boot(), host)
	if effects.HangUp {
		a.hangUpSpares()
	}
	for _, n := range effects.Dial {
		// A relay that is out of reach says nothing, and the search has to give up on it.
		r := a.w.relays[slices.IndexFunc(a.w.relays, func(r *relay) bool { return r.name == n.Name })]
		if talk(a.machine, r.machine) {
			a.w.note("%s tries %s too", a.name, r.name)
			a.spares = append(a.spares, a.connect(r))
		}
	}
	if a.search.Done() != wasDone || len(effects.Dial) > 0 {
		a.later(0, func() {})
	}
	if wake := effects.Wake; wake != 0 && (a.searchWakeAt <= a.boot() || wake < a.searchWakeAt) {
		a.searchWakeAt = wake
		a.later(a.until(wake), func() {})
	}
}

// hearSpare returns as much of a message as the host takes from a spare connection.
func (a *agent) hearSpare(from *hostLink, m *api.RelayToHost) *api.RelayToHost {
	a.search.Spoke(a.boot(), from.relay.name)
	if m.Permit != nil {
		a.search.Finished(from.relay.name)
	}
	return &api.RelayToHost{Goals: m.Goals, Permit: m.Permit}
}

func (a *agent) hangUpSpares() {
	for _, l := range a.spares {
		l.hangUp()
	}
	a.spares = nil
}

func (a *agent) ask(ask *api.Ask) {
	m := &api.HostToRelay{Ask: ask}
	a.send(m)
	for _, l := range a.spares {
		l.send(m)
	}
}
