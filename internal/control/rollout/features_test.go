package rollout_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func ordersWithFeatures() map[string]*api.Command {
	file := func(run *api.Run, policy *api.Policy) *api.Command {
		return &api.Command{Service: "new", Kind: &api.Command_ApplyService{ApplyService: &api.Service{Name: "new", Run: run, Policy: policy}}}
	}
	command := []string{"./server"}
	return map[string]*api.Command{
		"run.reads":     file(&api.Run{Command: command, Reads: map[string]*api.Read{"flags": {}}}, nil),
		"run.once":      file(&api.Run{Command: command, Once: true}, nil),
		"run.advertise": file(&api.Run{Command: command, Advertise: &api.Advertise{Path: "/ready"}}, nil),
		"min_healthy":   file(&api.Run{Command: command}, &api.Policy{MinHealthy: map[string]uint32{"shard": 1}}),
		"a drain":       {Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: "h1", Action: api.ChangeNodeRequest_ACTION_DRAIN}}},
	}
}

func TestAFeatureIsRefusedOnlyWhileAnAgentThatWouldGetItIsTooOld(t *testing.T) {
	for version, refused := range map[string]bool{"0.4.0": true, "0.5.0": false} {
		r, host := newRig(t, 2, nil), fleet.EncodeHosts(roaring.BitmapOf(1))
		says := &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_AGENT_VERSION, Subject: version}, Hosts: host}
		if err := r.leader.Summary("relay", &api.Summary{PresentHosts: host, Aggregates: []*api.Aggregate{{Facts: []*api.FactSet{says}}}}); err != nil {
			t.Fatal(err)
		}
		for feature, order := range ordersWithFeatures() {
			if _, _, err := r.leader.Order(r.Stamp(), order); (err != nil) != refused || refused && !strings.Contains(err.Error(), "too old for "+feature) {
				t.Errorf("%s, with an agent of %s: %v", feature, version, err)
			}
		}
		elsewhere := ordersWithFeatures()["a drain"]
		elsewhere.GetChangeNode().Name = "h2"
		if _, _, err := r.leader.Order(r.Stamp(), elsewhere); err != nil {
			t.Errorf("the drain of another host: %v", err)
		}
	}
}

func TestAFeatureIsRefusedWhileARelayIsTooOld(t *testing.T) {
	l := statetest.New(t, 2, nil)
	cfg := leader.Config{Begin: &api.BeginTerm{}, Entropy: rand.NewChaCha8([32]byte{}), RelaysBefore: func(string) []string { return []string{"r1"} }}
	for feature, order := range ordersWithFeatures() {
		if _, _, err := leader.New(l.State, l.Stamp(), cfg).Order(l.Stamp(), order); !strings.Contains(fmt.Sprint(err), "relays are too old for "+feature) {
			t.Errorf("%s: %v", feature, err)
		}
	}
}
