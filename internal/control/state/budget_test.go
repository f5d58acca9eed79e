package state_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

var fullSize = flag.Bool("full-size", false, "test the state's size with the real budget, and up to 1,000 services of 2,000 commits")

// shipCommit merges a commit, and takes it through the first stage.
func shipCommit(l *Log, word string) {
	commit := BuildID(word)[:40]
	l.Merge(commit)
	l.Built(commit)
	id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(commit).Seq}}}).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 1))
}

func TestTheHistoryOfAllServicesStaysWithinItsBudget(t *testing.T) {
	for _, c := range []struct{ variables, services int }{{40, 100}, {0, 1000}} {
		services, commits, limit := c.services, 2000, consensus.MaxStateBytes/2
		if !*fullSize {
			services, commits, limit = c.services/75+2, 200, 3<<19
			state.SetHistoryBudget(t, 1<<20)
		}
		l := New(t, 1, nil)
		spec := &api.Service{Source: l.Svc().Spec.Source, Policy: l.Svc().Spec.Policy, Run: &api.Run{Command: []string{"./server"}, Env: map[string]string{}}}
		for i := range c.variables {
			spec.Run.Env[fmt.Sprint("SOME_SETTING_", i)] = strings.Repeat("v", 50)
		}
		for i := range services - 1 {
			l.OtherService, spec = fmt.Sprint("service-", i), proto.CloneOf(spec)
			spec.Name = l.OtherService
			l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
			for j := range commits {
				shipCommit(l, fmt.Sprint(j))
			}
		}
		snapshot, _ := l.Snapshot()
		t.Logf("with %d services of %d variables, the state has %d bytes", services, c.variables, len(snapshot))
		if len(snapshot) > limit {
			t.Errorf("it should have at most %d", limit)
		}
		for _, svc := range l.Services()[1:] {
			if len(svc.Rollouts) < 50 || svc.Stable().Commit != BuildID(fmt.Sprint(commits - 1))[:40] {
				t.Errorf("%s keeps %d rollouts, and runs %v", svc.Name(), len(svc.Rollouts), svc.Stable())
			}
		}
	}
}

func TestTheBudgetTakesNoCommitThatAGateMustKnow(t *testing.T) {
	state.SetHistoryBudget(t, 1)
	l := New(t, 1, nil)
	shipCommit(l, "base")
	l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "later", Region: "a"})
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{
		{Name: "first", Hosts: &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}}, {Name: "rest"},
	}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	for i := range 200 {
		shipCommit(l, fmt.Sprint(i))
	}
	if svc := l.Svc(); svc.CommitByID(BuildID("0")[:40]) == nil || len(svc.Rollouts) > 100 {
		t.Errorf("%d commits and %d rollouts are kept", len(svc.Commits), len(svc.Rollouts))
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

func TestNoServiceFileIsAcceptedThatCouldMakeTheStateTooLarge(t *testing.T) {
	const budget = 8 << 20
	state.SetHistoryBudget(t, budget/4)
	state.SetSettingsBudget(t, budget)
	l := New(t, 1, nil)
	apply := func(name string) error {
		l.OtherService = name
		spec := &api.Service{Name: name, Run: &api.Run{Command: []string{"./server"}, Env: map[string]string{"V": strings.Repeat("v", 10_000)}}}
		spec.Policy = &api.Policy{WavesPercent: []float64{100}}
		return l.Do(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}).Err
	}
	accepted := 0
	for ; accepted < 10 && apply(fmt.Sprint("service-", accepted)) == nil; accepted++ {
		for i := range 70 {
			l.Time += time.Hour
			shipped(l, fmt.Sprint(accepted, "-", i))
		}
	}
	if snapshot, _ := l.Snapshot(); len(snapshot) > budget || accepted < 2 {
		t.Fatalf("%d services were accepted, and the state has %d bytes", accepted, len(snapshot))
	}
	if err := apply("service-0"); err != nil {
		t.Errorf("a file that takes no more room is refused: %v", err)
	}
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	if err := apply("another"); err != nil {
		t.Errorf("after a service has been deleted: %v", err)
	}
}
