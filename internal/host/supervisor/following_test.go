package supervisor

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAServiceIsAwaitedUntilItIsHealthyUnderASupervisorOfThisBinary(t *testing.T) {
	const serving = api.Program_PHASE_SERVING
	type states = []*api.SupervisorState
	old := func(programs ...*api.Program) *api.SupervisorState {
		return &api.SupervisorState{Version: protocolVersion, Programs: programs}
	}
	own := func(programs ...*api.Program) *api.SupervisorState {
		return &api.SupervisorState{Version: protocolVersion, Executable: ownExecutable(), Programs: programs}
	}
	var (
		healthy   = &api.Program{Id: 1, Phase: serving, Healthy: true}
		candidate = &api.Program{Id: 1, Phase: serving, Healthy: true, Candidate: true}
		adopted   = &api.Program{Id: 1, Phase: serving, Healthy: true, Unchecked: true, WhyUnchecked: errJustAdopted.Error()}
		unproven  = &api.Program{Id: 1, Phase: serving, Healthy: true, Unchecked: true, WhyUnchecked: errOnlyRedirects.Error()}
		sick      = &api.Program{Id: 1, Phase: serving, Fault: api.Program_FAULT_UNHEALTHY}
		starting  = &api.Program{Id: 2, Phase: api.Program_PHASE_STARTING}
		next      = &api.Program{Id: 2, Phase: serving, Healthy: true}
	)
	for name, c := range map[string]struct {
		states                 states
		stays, awaited, faulty bool
	}{
		"it has this binary":              {states: states{own(sick)}},
		"it is outdated":                  {states: states{old(healthy)}, awaited: true},
		"it is switching":                 {states: states{old(starting)}, awaited: true},
		"it is handing over":              {states: states{old(healthy), {Unresponsive: true}}, awaited: true},
		"its successor has not checked":   {states: states{old(healthy), own(adopted)}, awaited: true},
		"its successor has checked":       {states: states{old(healthy), own(adopted), own(healthy)}},
		"it fails only later":             {states: states{old(healthy), own(healthy), own(sick)}},
		"it fails under its successor":    {states: states{old(healthy), own(adopted), own(sick)}, awaited: true, faulty: true},
		"its successor cannot check it":   {states: states{old(healthy), own(adopted), own(unproven)}, awaited: true, faulty: true},
		"nor could it check it":           {states: states{old(unproven), own(unproven)}},
		"its successor has lost it":       {states: states{old(healthy), {}, own(starting)}, awaited: true},
		"and has started another":         {states: states{old(healthy), {}, own(starting), own(next)}},
		"a candidate fails":               {states: states{old(candidate), own(adopted), own(sick)}, awaited: true},
		"nothing healthy runs under it":   {states: states{old(healthy), old(sick)}},
		"the service is being deleted":    {states: states{old(healthy), {Exiting: true}, {}}},
		"the kernel allows no successors": {states: states{old(healthy)}, stays: true},
	} {
		var f Followers
		for _, state := range c.states {
			f.note("web", state, func() bool { return !c.stays })
		}
		if services, fault := f.Awaited(); (len(services) > 0) != c.awaited || (fault != nil) != c.faulty {
			t.Errorf("if %s, the agent awaits %v, with the fault %v", name, services, fault)
		}
	}
}

func TestAProgramKnowsWhetherItsSupervisorGaveWayOrWasKilled(t *testing.T) {
	r := newRig(t, api.Run_FRONT_HTTP)
	p := r.serve(supervisortest.Command("v1"))
	r.handOver()
	if p = r.awaitAdoption(p); !p.HandedOver {
		t.Error("a hand-over is taken for a kill")
	}
	r.killSupervisor()
	if r.awaitAdoption(p).HandedOver {
		t.Error("a kill is taken for a hand-over")
	}
}
