package state

import "testing"

// SetHistoryBudget replaces the budget until the test ends. The test must not be a parallel one.
func SetHistoryBudget(t *testing.T, bytes uint64) {
	usual := historyBudget
	historyBudget = bytes
	t.Cleanup(func() { historyBudget = usual })
}
