package told

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// pins is what the model knows of pinned hosts, by their names.
type pins struct {
	// ordered says whether some operator's order to pin a host stands. A restore makes the model forget that.
	ordered map[string]bool
	// held is View.Pinned of the last view.
	held   map[string]*api.Release
	claims claims
}

// followPins requires that only an order pins a host or lets it go, and that only a rollback gives it another build.
func (m *Model) followPins(e event) {
	if m.pins.claims == nil {
		m.pins.claims = claims{}
	}
	switch request := e.Request.(type) {
	case *api.PinRequest:
		for _, name := range request.Hosts.Labels["name"].GetAnyOf() {
			m.pins.ordered[name] = true
			m.pins.claims.add(name, e.By)
		}
	case *api.UnpinRequest:
		names := request.Hosts.GetLabels()["name"].GetAnyOf()
		if request.Hosts == nil {
			names = slices.Concat(slices.Collect(maps.Keys(m.pins.ordered)), slices.Collect(maps.Keys(m.pins.held)))
		}
		for _, name := range names {
			stands, known := m.pins.claims.end(name, e.By, request.All)
			if m.pins.ordered[name] = stands; !known {
				delete(m.pins.ordered, name)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.pins.held)) {
		was, is := m.pins.held[name], e.Pinned[name]
		if _, keep := e.Request.(*api.KeepRequest); is == nil && (m.pins.ordered[name] || keep) {
			m.violate("pin-lost", "%s has left its pin, and nobody has unpinned it", name)
		} else if is != nil && is.Build != was.Build && len(e.undone) == 0 {
			m.violate("pin-moves", "the pin of %s has gone from build %s to %s without a rollback", name, short(was.Build), short(is.Build))
		}
	}
	held := map[string]*api.Release{}
	for _, name := range slices.Sorted(maps.Keys(e.Pinned)) {
		is := e.Pinned[name]
		if held[name] = proto.CloneOf(is); m.pins.held[name] == nil && !m.pins.ordered[name] && !m.restored {
			m.violate("pinned-unasked", "%s is pinned, and nobody has asked for that", name)
		}
		if rollout := m.barred[is.Build]; rollout != "" {
			m.violate("pin-outlasts-rollback", "%s is pinned to build %s, which was barred for rollout %s", name, short(is.Build), rollout)
		}
	}
	m.pins.held = held
}

// checkPinAtRest requires that a host is pinned if and only if it was last ordered to be.
func (m *Model) checkPinAtRest(v View, h Host) {
	if ordered, known := m.pins.ordered[h.Name]; known && ordered != (v.Pinned[h.Name] != nil) {
		m.violate("pin-order-ignored", "the last order about %s has not been carried out; was it to pin it: %t", h.Name, ordered)
	}
}

func (m *Model) pinnedAmong(hosts []Host) []Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return m.pins.held[h.Name] == nil })
}
