package state_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestTheGoalOfTheLargestSettingsFitsInAMessageWith120000Hosts(t *testing.T) {
	const rings = 16
	l := New(t, 0, nil)
	var hosts []*api.Node
	for i := range 120_000 {
		hosts = append(hosts, &api.Node{Name: fmt.Sprint("h", i+1), Region: "a", Labels: map[string]string{"ring": fmt.Sprint(i % rings)}})
	}
	l.Enrol(api.Role_ROLE_HOST, hosts...)
	for _, stages := range []int{0, 2, rings} {
		l.OtherService = fmt.Sprint("in-", stages, "-stages")
		spec := &api.Service{
			Name: l.OtherService, Run: &api.Run{Command: []string{"./server"}, Env: map[string]string{}},
			Policy: &api.Policy{WavesPercent: []float64{100}, MaxUnavailable: &api.Amount{Percent: 10}},
		}
		fleet.FillDefaults(spec)
		for i := range stages {
			ring := &api.Selector{Labels: map[string]*api.Values{"ring": {AnyOf: []string{fmt.Sprint(i)}}}}
			spec.Stages = append(spec.Stages, &api.RolloutStage{Name: fmt.Sprint("ring-", i), Hosts: ring})
		}
		for room := fleet.MaxRunBytes(spec) - 200; proto.Size(spec.Run) < room-20; {
			spec.Run.Env[fmt.Sprint("V", len(spec.Run.Env))] = strings.Repeat("v", min(10_000, room-proto.Size(spec.Run)))
		}
		unstaged := proto.CloneOf(spec)
		unstaged.Stages, unstaged.Policy.MaxUnavailable = nil, nil
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: unstaged}})
		shipped(l, "v1")
		shipped(l, "v2")
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		opened(l, "v3")
		size := proto.Size(l.Svc().Goal)
		t.Logf("with %d stages and settings of %d bytes, the goal has %d", stages, proto.Size(spec.Run), size)
		if size > fleet.MaxRelayToHostBytes-1000 { // That leaves room for its signature.
			t.Errorf("a host takes %d", fleet.MaxRelayToHostBytes)
		}
	}
}

func TestStagesCannotBeAddedWhileEarlierSettingsAreTooLargeForThem(t *testing.T) {
	l := New(t, 3, nil)
	staged := proto.CloneOf(l.Svc().Spec)
	for i := range 16 {
		ring := &api.Selector{Labels: map[string]*api.Values{"ring": {AnyOf: []string{fmt.Sprint(i)}}}}
		staged.Stages = append(staged.Stages, &api.RolloutStage{Name: fmt.Sprint("ring-", i), Hosts: ring})
	}
	small := proto.CloneOf(l.Svc().Spec)
	for i := range 20 {
		setEnv(l, fmt.Sprint("V", i), strings.Repeat("v", 10_000))
	}
	shipped(l, "v1")
	shipped(l, "v2")
	apply := &api.Command{Kind: &api.Command_ApplyService{ApplyService: staged}}
	if l.Do(apply).Err == nil {
		t.Fatalf("the goal has %d bytes", proto.Size(l.Svc().Goal))
	}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: small}})
	for i := range 6 {
		shipped(l, fmt.Sprint("small", i))
	}
	l.Must(apply)
}
