package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAGoalNamesAFormerHomeUntilHostsRunSettingsWithoutOne(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(fileWith(l, func(run *api.Run) { run.User = "keeper" }))
	shipped(l, "v1")
	before := l.Svc().Goal
	l.RestartAsReleased()
	l.Must(&api.Command{Kind: &api.Command_RaiseVersion{RaiseVersion: 4}})
	if goal := l.Svc().Goal; before.FormerHomeThrough != 0 || goal.FormerHomeThrough != goal.Stable.Sequence || goal.FormerHomeUser != "keeper" || goal.Epoch <= before.Epoch {
		t.Fatalf("the goal was {%v}, and is {%v}", before, goal)
	}
	if l.Must(fileWith(l, homeIs(api.Run_HOME_SCRATCH))); l.Svc().Goal.FormerHomeThrough == 0 {
		t.Error("it ends while hosts run the earlier release")
	}
	if shipped(l, "v2"); l.Svc().Goal.FormerHomeThrough != 0 {
		t.Error("it outlasts that release")
	}
}

func TestAServiceWhoseHomeHasBecomeDataLacksADrainUntilItStatesOne(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(fileWith(l, func(run *api.Run) { run.DrainMs, run.DrainStated = fleet.DefaultDrain.Milliseconds(), false }))
	if shipped(l, "v1"); l.Svc().LacksDrain() {
		t.Error("one without data does")
	}
	if l.Must(&api.Command{Kind: &api.Command_KeepHome{KeepHome: "h2"}}); !l.Svc().LacksDrain() {
		t.Error("it does not")
	}
	if l.Must(fileWith(l, func(run *api.Run) { run.DrainMs = 1000 })); l.Svc().LacksDrain() {
		t.Error("it still does")
	}
}

func TestAHostThatHasLeftReturnsToNoStageThatLacksItsFolder(t *testing.T) {
	l := withData(t)
	label := func(host, key, value string) *api.Command {
		order := change(host, api.ChangeNodeRequest_ACTION_LABEL)
		order.GetChangeNode().SetLabels = map[string]string{key: value}
		return order
	}
	having := func(key, value string) *api.Selector {
		return &api.Selector{Labels: map[string]*api.Values{key: {AnyOf: []string{value}}}}
	}
	for _, order := range []*api.Command{label("h1", "ring", "early"), label("h1", "tier", "db"), label("h2", "tier", "db"), label("h3", "tier", "db")} {
		l.Must(order)
	}
	if err := applyChanged(l, func(spec *api.Service) {
		spec.Hosts, spec.Stages = having("tier", "db"), []*api.RolloutStage{{Name: "first", Hosts: having("ring", "early")}, {Name: "rest", Hosts: &api.Selector{}}}
	}); err != nil {
		t.Fatal(err)
	}
	applyRun(l, false, func(run *api.Run) { run.Data = "new" })
	shipped(l, "v2")
	for _, host := range []string{"h1", "h2"} {
		l.Must(label(host, "tier", "none"))
		if l.Svc().NeedsRegrouping() {
			l.Must(&api.Command{Kind: &api.Command_RegroupStages{RegroupStages: &api.Done{}}})
		}
		l.Must(label(host, "ring", "late"))
	}
	rejected(l, label("h1", "tier", "db"), "lacks its run.data")
	l.Must(label("h2", "tier", "db"))
}

func TestAGoalListsTheRollbacksThatBarNothing(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	late := opened(l, "v2")
	l.Time += 44 * time.Minute
	l.Must(fail(late, api.Cause_CAUSE_DEADLINE))
	if listed := l.Svc().Goal.RecentRollbacks; string(listed) != string(fleet.RollbackDigest(BuildID("v2"), late)) {
		t.Errorf("it lists %x", listed)
	}
}
