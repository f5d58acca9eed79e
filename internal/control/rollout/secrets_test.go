package rollout_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestOneSilentHostDoesNotBringTheOldSecretBack(t *testing.T) {
	// If only the silent host gets the secret, nothing has shown that it works.
	for region, want := range map[string]string{"a": "new", "c": "old"} {
		r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}})
		hold := func(id string) {
			r.Must(&api.Command{Kind: &api.Command_SetSecret{SetSecret: &api.Secret{Service: service, Name: "db", Id: id}}})
		}
		hold("old")
		spec := proto.CloneOf(r.Svc().Spec)
		spec.Run.Overrides = []*api.Override{{
			Hosts:   &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{region}}}},
			Secrets: map[string]*api.SecretRef{"PASSWORD": {Name: "db"}},
		}}
		r.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		r.ending(r.ship("v1"))
		r.hosts[2].dead = true
		hold("new")
		bad := r.ship("v2")
		r.runFor(10 * time.Second)
		r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
		r.ending(bad)
		if got := fleet.SecretRefs(r.Svc().Stable().Run)[0].Id; got != want {
			t.Errorf("with a secret for region %s, hosts have the %s one", region, got)
		}
	}
}
