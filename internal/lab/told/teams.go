package told

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// This file has the rules for variables that are set without a file, and for freezes of the whole fleet.

type teams struct {
	// despiteFreeze has the settings whose orders may pass the present freeze.
	despiteFreeze []setting
	// fleetFreezes has when each freeze of the fleet was confirmed, by its id. Those that end by themselves are not among them.
	fleetFreezes map[string]Moment
}

// followVariables treats an order to set variables as an edit of every file that counts.
func (m *Model) followVariables(e event) {
	request, ok := e.Request.(*api.SetVariablesRequest)
	if !ok {
		return
	}
	f := &m.files
	f.newest, f.due, f.appliedAt = maps.Clone(f.newest), maps.Clone(f.due), m.now
	for name, value := range request.Set {
		one := setting{"env." + name, value}
		if f.newest != nil && !f.newest.has(one) {
			f.edits = append(f.edits, edit{setting{one.key, f.newest[one.key]}, []string{e.By}})
			f.newest[one.key] = value
		}
		if f.due != nil {
			f.due[one.key] = value
		}
		if delete(f.removed, one); request.DespiteFreeze {
			m.teams.despiteFreeze = append(m.teams.despiteFreeze, one)
		}
	}
}

// bringsOnlyUrgentVariables reports whether a rollout changes nothing but what has been set despite the freeze.
func (m *Model) bringsOnlyUrgentVariables(r *api.Rollout) bool {
	isOther := func(s setting) bool { return !slices.Contains(m.teams.despiteFreeze, s) }
	return r.Release.Build == r.Previous.GetBuild() && len(broughtBy(r)) > 0 && !slices.ContainsFunc(broughtBy(r), isOther)
}

// followFleetFreezes keeps each freeze until an order that names it, whatever becomes of the service's own.
func (m *Model) followFleetFreezes(e event) {
	switch request := e.Request.(type) {
	case Freeze:
		m.teams.despiteFreeze = nil
	case *api.FreezeFleetRequest:
		if m.teams.despiteFreeze = nil; request.ForMs == 0 {
			m.teams.fleetFreezes[e.FleetFreezes[len(e.FleetFreezes)-1].Id] = m.now
		}
	case *api.ThawFleetRequest:
		maps.DeleteFunc(m.teams.fleetFreezes, func(id string, _ Moment) bool { return slices.Contains(request.Freezes, id) })
	}
}
