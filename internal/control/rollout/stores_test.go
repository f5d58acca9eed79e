package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestABuildThatWasLostInARestoreIsTakenBackForAWeek(t *testing.T) {
	r, id := newRig(t, 3, nil), statetest.BuildID("running")
	before := r.Catalogue().History
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	if r.Catalogue().History == before {
		t.Error("the catalogue does not show the stores that entries were lost")
	}
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{id}, Forgotten: []*api.Build{
		{Id: "nonsense", Service: service}, {Id: statetest.BuildID("other"), Service: "other"}, {Id: id, Service: service},
	}})
	r.leader.Inventory("store-b", &api.Inventory{Builds: []string{id}})
	r.runFor(time.Second)
	if len(r.Svc().Builds) != 1 {
		t.Fatalf("the builds are %v", r.Svc().Builds)
	}
	for i := range 20 {
		r.Publish(fmt.Sprint("v", i))
	}
	if b := r.Svc().Build(id); b.GetReady() == nil {
		t.Fatalf("the build is %v", b)
	}
	r.Time += 8 * 24 * time.Hour
	if r.Publish("last"); r.Svc().Build(id) != nil {
		t.Error("the build is kept for ever")
	}
}
