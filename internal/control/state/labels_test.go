package state_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func orderDrainOf(l *Log, host string) {
	drain := &api.ChangeNodeRequest{Name: host, Action: api.ChangeNodeRequest_ACTION_DRAIN, Reason: "repairs", AllowStop: true}
	l.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: drain}})
}

func TestAServiceThatNewlySelectsADrainedHostAssignsItNothing(t *testing.T) {
	db := func(hosts *api.Selector) *api.Command {
		return fileOf(&api.Service{Name: "db", Hosts: hosts, Run: &api.Run{Command: []string{"./db"}}, Policy: &api.Policy{WavesPercent: []float64{100}}})
	}
	for name, selectIt := range map[string]func(*Log){
		"by its file": func(l *Log) { l.Must(db(hostsWith("name", "h1", "h3"))) },
		"by a label":  func(l *Log) { l.Must(labelled("h3", "tier", "db")) },
	} {
		l := New(t, 3, nil)
		l.Must(labelled("h1", "tier", "db"))
		about(l, "db").Must(db(hostsWith("tier", "db")))
		shipped(l, "first")
		orderDrainOf(l, "h3")
		selectIt(l)
		if a := fleet.Assign(l.Svc().Goal, l.Host(3)); a.Group != fleet.DrainedGroup {
			t.Errorf("selected %s, the host is assigned %v", name, a)
		}
	}
}

func TestADrainedHostKeepsItsPinnedBuild(t *testing.T) {
	l := New(t, 4, &api.Policy{WavesPercent: []float64{100}})
	shipped(l, "pinned")
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: hostsWith("name", "h4"), Reason: "a long job"}}})
	orderDrainOf(l, "h4")
	l.Must(&api.Command{Kind: &api.Command_ChangeTurns{ChangeTurns: &api.ChangeTurns{Drain: fleet.EncodeHosts(l.OrderedToDrain())}}})
	shipped(l, "second")
	shipped(l, "third")
	a := fleet.Assign(l.Svc().Goal, l.Host(4))
	if a.Group != fleet.DrainedGroup || !slices.ContainsFunc(a.Stage, func(s *api.Stage) bool { return s.Build == BuildID("pinned") }) {
		t.Errorf("the host is assigned %v", a)
	}
}

func TestOnlyALabelOnWhichTheProgramDependsMovesAHost(t *testing.T) {
	l := New(t, 3, nil)
	run := &api.Run{Command: []string{"./leaf"}, Overrides: []*api.Override{{Hosts: hostsWith("shard", "1"), Env: map[string]string{"SHARD": "1"}}}}
	about(l, "leaf").Must(fileOf(&api.Service{Name: "leaf", Run: run, Policy: &api.Policy{WavesPercent: []float64{100}}}))
	shipped(l, "first")
	l.Must(labelled("h1", "shard", "1"))
	l.Must(labelled("h2", "shard", "2"))
	l.Must(labelled("h3", "disk", "large"))
	if moved := l.Svc().MovedByLabel(); len(moved) != 1 || !slices.Equal(moved["shard"].ToArray(), []uint32{1}) {
		t.Errorf("the moved hosts are %v", moved)
	}
}

func TestARollbackOfASecretLeavesNoHostOfARunningRolloutWithoutATurn(t *testing.T) {
	l := New(t, 3, &api.Policy{WavesPercent: []float64{100}, MaxUnavailable: &api.Amount{Hosts: 1}})
	shipped(l, "v1")
	inStages(l, 2)
	shipped(l, "v2")
	withoutSecret := l.Svc().Stable()
	l.Must(setSecret("main", "main-1"))
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Secrets = map[string]*api.SecretRef{"PASSWORD": {Name: "main"}}
	l.Must(fileOf(spec))
	shipped(l, "v3")
	rotated(l, "main-2")
	entered(l, 1, withoutSecret.Sequence)
	waiting := fleet.Hosts(l.Svc().Turns.Waiting).Minimum()

	l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"}))
	if a := fleet.Assign(l.Svc().Goal, l.Host(waiting)); a.Release.Build != BuildID("v1") {
		t.Errorf("a host that has had no turn is assigned %v", a.Release)
	}
}

func TestAHostThatJoinsDuringARolloutWaitsForItsTurn(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(labelled("h1", "tier", "db"))
	l.Must(labelled("h2", "tier", "db"))
	file := func(waves ...float64) *api.Command {
		policy := &api.Policy{WavesPercent: waves, MaxUnavailable: &api.Amount{Hosts: 1}}
		return fileOf(&api.Service{Name: "db", Hosts: hostsWith("tier", "db"), Run: &api.Run{Command: []string{"./db"}}, Policy: policy})
	}
	about(l, "db").Must(file(100))
	shipped(l, "first")
	l.Must(file(50, 100))
	id := opened(l, "second")
	l.Must(labelled("h3", "tier", "db"))
	l.Must(open(id, 1))
	if a := fleet.Assign(l.Svc().Goal, l.Host(3)); a.Release.Build != BuildID("first") {
		t.Errorf("it has had no turn, and is assigned %v", a.Release)
	}
}
