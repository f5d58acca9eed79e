package rollout_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func setPassword(r *rig, id string) {
	r.Must(&api.Command{RollOut: true, Kind: &api.Command_SetSecret{SetSecret: &api.Secret{Service: service, Name: "db", Id: id}}})
}

func TestTheLeaderTakesASecretThroughAFreezeAndAShutGate(t *testing.T) {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}})
	setPassword(r, "old")
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "db"}}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: proto.CloneOf(spec)}})
	r.ending(r.ship("v1"))
	first := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"a"}}}}
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest", Approval: true}}
	r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	r.ending(r.ship("v2"))
	builds := []string{r.Svc().StableIn(0).Build, r.Svc().StableIn(1).Build}

	r.Must(&api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}})
	setPassword(r, "typo")
	r.runFor(time.Second)
	setPassword(r, "new")
	before := len(r.Svc().Rollouts)
	r.runFor(time.Minute)
	for stage, build := range builds {
		if stable := r.Svc().StableIn(stage); stable.Build != build || fleet.SecretRefs(stable.Run)[0].Id != "new" {
			t.Errorf("stage %d runs %v", stage, stable)
		}
	}
	if got := len(r.Svc().Rollouts) - before; got != 2 || builds[0] == builds[1] {
		t.Errorf("there have been %d rollouts", got)
	}
}
