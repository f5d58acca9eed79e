package state_test

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAChangeIsAlsoNotedAsTheLastReleaseReadsIt(t *testing.T) {
	l := New(t, 3, nil)
	inStages(l, 2)
	before := fleet.DescribeService(l.Svc().Spec)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].Approval = true }); err != nil {
		t.Fatal(err)
	}
	key := fleet.DifferingKeys(before, fleet.DescribeService(l.Svc().Spec))[0]
	if !slices.ContainsFunc(l.Svc().FileChanges, func(c *api.FileChange) bool {
		return c.Key == crc32.ChecksumIEEE([]byte(key)) && c.FormerValue == crc32.ChecksumIEEE([]byte(before[key]))
	}) {
		t.Errorf("the change of %s is not among %v", key, l.Svc().FileChanges)
	}
}
