package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A host that has been healthy for an hour has had no permit in that time, but has not been waiting for one.
func TestOnlyTimeSpentAskingMakesAHostCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		answer *api.Grant
		after  time.Duration
	}{
		"permitted nothing": {&api.Grant{}, unpermittedFor},
		"told to wait":      {&api.Grant{Changing: []string{"web"}}, deferredFor},
	} {
		var log agentRecord
		for waited := time.Duration(0); waited <= c.after; waited += time.Second {
			now := time.Hour + waited
			log.asked(now, &api.Ask{Activation: &api.Activation{}})
			log.answered(now, &api.Permit{}, c.answer)
			if got := log.cutOff(now); got != (waited == c.after) {
				t.Errorf("%s for %v: cut off is %t", name, waited, got)
			}
		}
	}
}

func TestOnlyAPermitForItsPresentGroupEndsAHostsWait(t *testing.T) {
	for group, wantCutOff := range map[string]bool{"": false, "former": true} {
		log := agentRecord{goal: &api.Goal{Service: "web"}}
		first := &api.Activation{Service: "web", Group: group, Release: "r"}
		log.asked(0, &api.Ask{Nonce: []byte("first"), Activation: first})
		log.asked(ms, &api.Ask{Nonce: []byte("second"), Activation: &api.Activation{Service: "web", Release: "r"}})
		log.answered(2*ms, &api.Permit{Nonce: []byte("first")}, &api.Grant{Allowed: []*api.Activation{first}})
		if got := log.cutOff(unpermittedFor); got != wantCutOff {
			t.Errorf("after a permit for the group %q, cut off is %t", group, got)
		}
	}
}

func TestAHostKnowsOfARecoveryOnlyOnceItsSupervisorHasSaidSo(t *testing.T) {
	program := func(id uint64, phase api.Program_Phase, healthy bool) *api.Program {
		return &api.Program{Id: id, Phase: phase, Healthy: healthy}
	}
	const serving, starting = api.Program_PHASE_SERVING, api.Program_PHASE_STARTING
	for name, c := range map[string]struct {
		heard *api.Program
		want  bool
	}{
		"it had failed":        {program(1, serving, false), false},
		"it has recovered":     {program(1, serving, true), true},
		"another had failed":   {program(2, serving, false), true},
		"it was only starting": {program(1, starting, false), true},
	} {
		if got := knowsOfHealth(&api.SupervisorState{Programs: []*api.Program{c.heard}}, program(1, serving, true)); got != c.want {
			t.Errorf("%s: knows is %t", name, got)
		}
	}
}
