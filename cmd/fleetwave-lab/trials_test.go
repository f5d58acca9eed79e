package main

import (
	"slices"
	"testing"
)

// The revert must come before the scenario's fix, which would rightly cancel it. So no other run shares the machine.
func TestOnlyTheBadCommitIsBlamedAmidIncidents(t *testing.T) {
	needRoot(t)
	r := runLab(t, buildLab(t), "run", "../../scenarios/faults/incidents.yaml")
	if !r.OK {
		t.Error("want an ok run")
	}
	if s, bad := r.Steps[0], []int{30}; !slices.Equal(s.Culprits, bad) || !slices.Equal(s.Reverted, bad) {
		t.Errorf("%v were named and %v reverted, want %v", s.Culprits, s.Reverted, bad)
	}
}

func TestChaosWithEverythingMixed(t *testing.T) {
	t.Parallel()
	r := runLab(t, buildLab(t), "chaos", "--mixed", "--minutes", "1", "--seed", "1", "--hosts-per-region", "2")
	if !r.OK || r.FaultsApplied == 0 {
		t.Error("want an ok run, with faults")
	}
}
