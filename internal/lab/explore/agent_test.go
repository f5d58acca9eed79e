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
