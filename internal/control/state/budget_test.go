package state_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

var fullSize = flag.Bool("full-size", false, "test the state's size with the real budget, and 100 services of 2,000 rollouts")

func TestTheHistoryOfAllServicesStaysWithinItsBudget(t *testing.T) {
	services, rollouts, limit := 100, 2000, consensus.MaxStateBytes/2
	if !*fullSize {
		services, rollouts, limit = 5, 400, 4<<20
		state.SetHistoryBudget(t, 3<<20)
	}
	l := New(t, 1, nil)
	run := &api.Run{Command: []string{"./server"}, Env: map[string]string{}}
	for i := range 40 {
		run.Env[fmt.Sprint("SOME_SETTING_", i)] = strings.Repeat("v", 50)
	}
	for i := range services {
		name := fmt.Sprint("service-", i)
		must := func(cmd *api.Command) string {
			cmd.At, cmd.Service = l.Stamp(), name
			state.MarkDrained(cmd, l.Revokes(cmd))
			result := l.Apply(l.Index()+1, cmd)
			if result.Err != nil {
				t.Fatal(result.Err)
			}
			return result.Rollout
		}
		must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: &api.Service{Name: name, Run: run}}})
		for j := range rollouts {
			word := fmt.Sprint(j)
			must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID(word), SizeBytes: 1}}})
			must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID(word), Stores: []string{"store-a", "store-b"}}}})
			id := must(Start(word))
			must(open(id, 0))
			must(succeed(id, 1))
		}
	}
	snapshot, _ := l.Snapshot()
	t.Logf("the state has %d bytes", len(snapshot))
	if len(snapshot) > limit {
		t.Errorf("it should have at most %d", limit)
	}
	for _, svc := range l.Services()[1:] {
		if len(svc.Rollouts) < 50 || svc.Stable().Build != BuildID(fmt.Sprint(rollouts-1)) {
			t.Errorf("%s keeps %d rollouts, and runs %v", svc.Name(), len(svc.Rollouts), svc.Stable())
		}
	}
}

func TestABarOutlastsAnyNumberOfLaterOnes(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(fail(opened(l, "bad"), api.Cause_CAUSE_VERDICT))
	for i := range 10_000 {
		l.Svc().Bars = append(l.Svc().Bars, &api.Bar{Build: BuildID(fmt.Sprint(i)), Made: l.Stamp()})
	}
	for i := range 20 {
		l.Must(fail(opened(l, fmt.Sprint("worse", i)), api.Cause_CAUSE_VERDICT))
	}
	snapshot, _ := l.Snapshot()
	l.State, _ = state.Restore(snapshot)

	l.Publish("bad")
	if l.Do(Start("bad")).Err == nil {
		t.Fatal("a barred build was rolled out")
	}
	for _, build := range []string{BuildID("bad")[:12], BuildID("0")} {
		l.Must(&api.Command{Kind: &api.Command_LiftBar{LiftBar: &api.LiftBarRequest{Build: build, Reason: "the network"}}})
	}
	l.Must(Start("bad"))
	for i := range 10_000 {
		if barred := l.Svc().Barred(BuildID(fmt.Sprint(i))) != nil; barred != (i > 0) {
			t.Fatalf("build %d is barred: %v", i, barred)
		}
	}
}
