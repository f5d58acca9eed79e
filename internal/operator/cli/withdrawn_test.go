package cli

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestARollbackNamesEachReleaseThatItWithdrew(t *testing.T) {
	withdrawn := func(release string, ms int64) *api.Rollout {
		return &api.Rollout{Release: &api.Release{Id: release}, Withdrawal: &api.Withdrawal{Committed: &api.Stamp{FleetMs: ms}}}
	}
	all := []*api.Rollout{withdrawn("v4", 9), withdrawn("v3", 9), withdrawn("v3", 9), withdrawn("v2", 5), {Release: &api.Release{Id: "v1"}}}
	if got := withdrawnWith(all[0], all); !slices.Equal(got, all[1:2]) {
		t.Errorf("it names %v", got)
	}
}
