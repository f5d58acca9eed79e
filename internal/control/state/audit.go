package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// What CI does for every commit is counted apart, or it would push the other orders out within days.
	keptAuditRecords, keptRoutineRecords = 10_000, 30_000

	// byTrain is the author of what Fleetwave does by itself. No node may have that name.
	byTrain = "train"
)

// Audit returns the most recent orders, oldest first.
func (s *State) Audit() []*api.AuditRecord {
	all := slices.Concat(s.data.RoutineAudit, s.data.Audit)
	slices.SortStableFunc(all, func(a, b *api.AuditRecord) int { return cmp.Compare(a.At.GetFleetMs(), b.At.GetFleetMs()) })
	return all
}

// carryOutOnRecord sees to it that every order of an operator's is recorded, even one that has no sentence of its own.
func (s *State) carryOutOnRecord(cmd *api.Command) Result {
	s.recorded = false
	result := s.carryOut(cmd)
	isMachine := cmd.By == "" || slices.Contains(machineRoles, s.byName[cmd.By].GetRole())
	if result.Err == nil && !s.recorded && !isMachine {
		s.recordRoutine(cmd.By, "ordered %s", describeOrder(cmd))
	}
	return result
}

var machineRoles = []api.Role{api.Role_ROLE_CONTROLLER, api.Role_ROLE_BUILDER, api.Role_ROLE_HOST}

func (s *State) record(by, format string, args ...any) {
	s.data.Audit = newest(append(s.data.Audit, s.newRecord(by, format, args...)), keptAuditRecords)
}

func (s *State) recordRoutine(by, format string, args ...any) {
	s.data.RoutineAudit = newest(append(s.data.RoutineAudit, s.newRecord(by, format, args...)), keptRoutineRecords)
}

func (s *State) newRecord(by, format string, args ...any) *api.AuditRecord {
	s.recorded = true
	return &api.AuditRecord{At: s.data.Now, By: by, What: fleet.Line(fmt.Sprintf(format, args...), maxSentenceBytes)}
}
