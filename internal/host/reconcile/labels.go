package reconcile

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A program keeps the data and the variables that it was given, whatever becomes of the host's labels. This file finds such programs.

// noteVariables remembers what the present labels give a program, unless that is known already.
func (m *Machine) noteVariables(program uint64, r *api.Release) {
	if _, known := m.memory.VariablesGiven[program]; known || len(r.GetRun().GetOverrides()) == 0 {
		return
	}
	if m.memory.VariablesGiven == nil {
		m.memory.VariablesGiven = map[uint64]string{}
	}
	m.memory.VariablesGiven[program], m.dirty = fleet.VariablesDigest(r.Run, m.Host), true
}

// reviewVariables forgets the programs that have gone. One of which nothing is known is taken to have the present variables.
func (m *Machine) reviewVariables() {
	maps.DeleteFunc(m.memory.VariablesGiven, func(id uint64, _ string) bool { return m.programWithID(id) == nil })
	for _, p := range m.supervisor.Programs {
		m.noteVariables(p.Id, p.Release)
	}
}

func (m *Machine) hasFormerVariables(p *api.Program) bool {
	given, known := m.memory.VariablesGiven[p.Id]
	return known && given != fleet.VariablesDigest(p.Release.GetRun(), m.Host)
}

// mustReplaceForVariables reports whether a program is restarted for new labels. Only a service with shards has that done, since its
// replicas are of no use in the wrong one. Any other program gets its new variables at its next start.
func (m *Machine) mustReplaceForVariables(p *api.Program) bool {
	return fleet.NamesLabels(m.goal.GetRunningPolicy()) && m.hasFormerVariables(p)
}

// followsLabels reports whether every program that serves, or may come to, has what the host's present labels give.
func (m *Machine) followsLabels() bool {
	return m.supervisorIsCurrent() && m.program(func(p *api.Program) bool {
		isFormer := func(v *api.DataVersion) bool {
			isUnconfirmed := v.Loading || v.Failure != ""
			return isUnconfirmed || v.Service != fleet.DataServiceOn(p.Release.Run.Reads[v.Name], m.Host)
		}
		isOver := p.Phase == api.Program_PHASE_DRAINING || p.Phase == api.Program_PHASE_ENDED
		return !isOver && (m.hasFormerVariables(p) || slices.ContainsFunc(p.Data, isFormer))
	}) == nil
}

// labelFacts has api.Fact_KIND_FOLLOWS_LABELS, if the service has any use for that.
func (m *Machine) labelFacts() []*api.Fact {
	fact, isMoved := &api.Fact{Kind: api.Fact_KIND_FOLLOWS_LABELS}, fleet.Lists(m.goal.MovedHosts, m.Host)
	if isMoved && m.followsLabels() {
		fact.Subject = fleet.LabelsDigest(m.Host)
	}
	if isMoved || fleet.DependsOnLabels(m.serving().GetRelease().GetRun()) {
		return []*api.Fact{fact}
	}
	return nil
}
