package leader_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestALeaderOutlastsEarlierPermitsBeforeItMakesWay(t *testing.T) {
	for drain, data := range map[time.Duration]*api.Snapshot{
		fleet.PermitDrain:         {},
		fleet.ExtendedPermitDrain: {ExtendsPermits: true},
		fleet.LongPermitDrain:     {ExtendsPermits: true, GrantsLongPermits: true},
	} {
		data.MemberList = &api.MemberList{}
		l := leader.New(state.Load(data), &api.Stamp{}, leader.Config{Begin: &api.BeginTerm{}})
		for _, age := range []time.Duration{drain, drain + fleet.PermitLife} {
			if l.Step(&api.Stamp{FleetMs: age.Milliseconds()}); l.MayMakeWay() != (age > drain) {
				t.Errorf("with permits that last %v, MayMakeWay is %v after %v", drain, l.MayMakeWay(), age)
			}
		}
	}
}
