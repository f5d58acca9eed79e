package state

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
)

const byTrain = orders.ByTrain

// Audit returns the most recent orders, oldest first.
func (s *State) Audit() []*api.AuditRecord { return s.orders.Audit() }

// Answered returns the answer to an order whose author has used its key before.
func (s *State) Answered(cmd *api.Command) (Result, bool) {
	answer, ok := s.orders.Answered(cmd)
	return Result{Err: answer.Err, Rollout: answer.Rollout, SecretVersion: answer.SecretVersion}, ok
}

func (s *State) record(by, format string, args ...any) { s.orders.Record(by, format, args...) }

func (s *State) recordRoutine(by, format string, args ...any) {
	s.orders.RecordRoutine(by, format, args...)
}
