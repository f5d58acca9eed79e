package rollout_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// Each relay has a bound of its own, and they have none together. All send the same message here, so that the test needs little memory.
func TestBugK34ManyStolenRelaysCanFillTheLeadersMemory(t *testing.T) {
	log := statetest.New(t, 3, nil)
	l := leader.New(log.State, log.Stamp(), leader.Config{Begin: &api.BeginTerm{}})
	aggregate := &api.Aggregate{Service: statetest.ServiceName, Facts: []*api.FactSet{{Fact: &api.Fact{Subject: strings.Repeat("x", 30<<20)}}}}
	kept := 0
	for i := range 32 {
		if l.Summary(fmt.Sprint("relay", i), &api.Summary{Aggregates: []*api.Aggregate{aggregate}}) == nil {
			kept += proto.Size(aggregate)
		}
	}
	if kept > 256<<20 {
		t.Errorf("the leader of three hosts keeps %d MB for 32 relays", kept/1e6)
	}
}
