package told

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// Restored says that the controllers have gone back to what they had at some moment. The manual says that all orders since are undone,
// so the model stops relying on those. What hosts run stays, and so do the bars.
func (m *Model) Restored(to Moment, after View) {
	m.awaitsKeep, m.restored, m.outline = true, true, outlineOf(after)
	clear(m.fates)
	clear(m.pins.ordered)
	m.pins.claims.restored()
	m.drains.restored()
	clear(m.hotfixes.protected)
	m.loseRestarts(after)
	for _, r := range after.Rollouts {
		m.fates[r.Id] = fateOf(r)
	}
	m.receipts = slices.DeleteFunc(m.receipts, func(r receipt) bool { return r.at > to })
	maps.DeleteFunc(m.held, func(_ string, at Moment) bool { return at > to })
	maps.DeleteFunc(m.teams.fleetFreezes, func(_ string, at Moment) bool { return at > to })
	if m.frozenAt > to {
		m.frozenAt = 0
	}
	if m.files.appliedAt > to {
		m.files.newest, m.files.due, m.files.edits = nil, nil, nil
	}
	clear(m.files.removed)
	for _, s := range m.secrets {
		s.unsure = s.unsure || s.changedAt > to
		for _, v := range s.versions {
			v.lost = v.lost || v.setAt > to
			v.takenBack = v.takenBack && s.changedAt <= to
		}
	}
}

// followRestore requires that nothing sets out from a restore until `keep`, and that a plain `keep` leaves every stage with what it had.
func (m *Model) followRestore(e *event) {
	if !m.awaitsKeep {
		return
	}
	if e.Service.AwaitsKeep {
		for _, r := range e.accepted {
			m.violate("restore-moves-hosts", "rollout %s has set out before `keep`", r.Id)
		}
		return
	}
	m.awaitsKeep = false
	// What hosts had already comes back on record, and does not set out again.
	e.accepted = slices.DeleteFunc(e.accepted, func(r *api.Rollout) bool { return r.Ending != nil || r.Release.Id == m.candidate.GetId() })
	if keep, _ := e.Request.(*api.KeepRequest); keep.GetRecorded() || keep.GetBuild() != "" {
		m.stages = nil // The operator has chosen to move them.
		return
	}
	for i, stage := range e.Stages {
		if before := m.stableBefore(i); stage.Stable.GetId() != before.GetId() {
			m.violate("restore-moves-hosts", "stage %d had the release of rollout %q, and is to keep that of %q", i, before.GetRollout(), stage.Stable.GetRollout())
		}
	}
}
