package hostdriver

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestEachSwitchCrashAndStopIsToldOnce(t *testing.T) {
	program := func(id uint64, phase api.Program_Phase, fault api.Program_Fault) *api.Program {
		return &api.Program{Id: id, Phase: phase, Fault: fault, Release: &api.Release{Build: "b"}}
	}
	const serving, draining, ended = api.Program_PHASE_SERVING, api.Program_PHASE_DRAINING, api.Program_PHASE_ENDED
	var watch programWatch
	for i, step := range []struct {
		programs []*api.Program
		want     []api.HostEvent_Kind
	}{
		{[]*api.Program{program(1, serving, 0)}, nil}, // The agent has only just started.
		{nil, nil}, // The supervisor has been killed.
		{[]*api.Program{program(1, serving, 0)}, nil},
		{[]*api.Program{program(1, draining, 0), program(2, serving, 0)}, []api.HostEvent_Kind{api.HostEvent_KIND_SWITCH}},
		{[]*api.Program{program(2, ended, api.Program_FAULT_CRASHED)}, []api.HostEvent_Kind{api.HostEvent_KIND_CRASH}},
		{[]*api.Program{program(2, ended, api.Program_FAULT_CRASHED), program(3, serving, 0)}, []api.HostEvent_Kind{api.HostEvent_KIND_SWITCH}},
		{[]*api.Program{program(3, draining, 0)}, []api.HostEvent_Kind{api.HostEvent_KIND_STOP}},
		{[]*api.Program{program(3, draining, 0)}, nil},
	} {
		var got []api.HostEvent_Kind
		for _, e := range watch.follow(0, &api.SupervisorState{Programs: step.programs}) {
			got = append(got, e.Kind)
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("step %d gave %v", i, got)
		}
	}
}
