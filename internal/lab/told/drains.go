package told

import (
	"maps"

	"github.com/fleetwave/fleetwave/api"
)

// drains is what the model knows of drained hosts, by their names.
type drains struct {
	// ordered says whether some operator's order to drain a host stands. unsure are the hosts for which a restore may have lost that.
	ordered, unsure map[string]bool
	// stopped is View.Drained of the last view.
	stopped map[string]bool
	claims  claims
}

// followDrains requires that only an order drains a host.
func (m *Model) followDrains(e event) {
	if m.drains.ordered == nil {
		m.drains.ordered, m.drains.unsure, m.drains.claims = map[string]bool{}, map[string]bool{}, claims{}
	}
	if request, ok := e.Request.(*api.ChangeNodeRequest); ok {
		stands, known := true, true
		if request.Action == api.ChangeNodeRequest_ACTION_DRAIN {
			m.drains.claims.add(request.Name, e.By)
		} else {
			stands, known = m.drains.claims.end(request.Name, e.By, request.All)
		}
		m.drains.ordered[request.Name], m.drains.unsure[request.Name] = stands, !known
	}
	if m.awaitsKeep {
		return
	}
	for name := range e.Drained {
		if !m.drains.stopped[name] && !m.drains.ordered[name] && !m.drains.unsure[name] && !m.restored {
			m.violate("drained-unasked", "%s has been drained, and nobody has asked for that", name)
		}
	}
	m.drains.stopped = maps.Clone(e.Drained)
}

// restored forgets the orders that had yet to reach the goal. `keep` must find all others.
func (d drains) restored() {
	d.claims.restored()
	for name, ordered := range d.ordered {
		d.unsure[name] = d.unsure[name] || ordered != d.stopped[name]
	}
}

// checkDrainAtRest requires that a host is drained if and only if it was last ordered to be, and that it then runs nothing.
func (m *Model) checkDrainAtRest(v View, h Host, status *api.ServiceStatus) {
	switch drained := v.Drained[h.Name]; {
	case drained && h.Serves != nil:
		m.violate("drained-host-serves", "%s is drained, and still serves", h.Name)
	case !drained && status.DrainWaitsFor != nil:
	case drained != m.drains.ordered[h.Name] && !m.drains.unsure[h.Name]:
		m.violate("drain-order-ignored", "the last order about %s has not been carried out; was it to drain it: %t", h.Name, !drained)
	}
}
