package explore

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestOnlyARollbackThatNobodyHasSeenMayBeLost(t *testing.T) {
	for name, tc := range map[string]struct {
		seenEpoch, keptIndex uint64
		holds                bool
	}{
		"lost unseen":     {seenEpoch: 19, keptIndex: 9},
		"lost, once seen": {seenEpoch: 20, keptIndex: 9, holds: true},
		"kept":            {seenEpoch: 19, keptIndex: 10, holds: true},
	} {
		c := newChecker(nil)
		c.changes["new"], c.unseenRollbacks = change{rolledBack: true}, []secretRollback{{index: 10, epoch: 20, from: "new", to: "old"}}
		c.GoalPublished(&api.Goal{Epoch: tc.seenEpoch})
		if c.forgetSecretRollbacksAfter(tc.keptIndex); c.changes["new"].rolledBack != tc.holds {
			t.Errorf("%s: the rollback holds: %t", name, !tc.holds)
		}
	}
}
