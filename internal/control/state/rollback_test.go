package state_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func liftBar(word string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_LiftBar{
		LiftBar: &api.LiftBarRequest{Build: BuildID(word), Reason: "the database was down"},
	}}
}

// setEnv applies the service again with one variable changed.
func setEnv(l *Log, name, value string) {
	spec := proto.CloneOf(l.Svc().Spec)
	if spec.Run.Env == nil {
		spec.Run.Env = map[string]string{}
	}
	spec.Run.Env[name] = value
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestARollbackOfARepeatWithdrawsTheSuccessToo(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	repeat := opened(l, "v1")
	rejected(l, rollback(), "no earlier good build")
	l.Must(succeed(repeat, 3))

	success := shipped(l, "v2")
	opened(l, "v2")
	order, before := rollback(), l.Svc().Goal
	order.Service = ServiceName
	taken := l.Revokes(order)
	if !slices.Contains(taken, fleet.Scope{Release: before.Stable.Id}) {
		t.Errorf("the order waits only for the permits of %v", taken)
	}
	if undone := l.Must(order).Rollout; undone != success {
		t.Errorf("undid %s, want %s", undone, success)
	}
	if g := l.Svc().Goal; len(fleet.Releases(g)) != 1 || g.Stable.Build != BuildID("v1") || l.Svc().Running() != nil {
		t.Errorf("the goal is %v", g)
	}
	rejected(l, Start("v2"), "barred")
}

func TestWhichSettingsFollowARollback(t *testing.T) {
	verdict := func(l *Log, build string) { l.Must(fail(opened(l, build), api.Cause_CAUSE_VERDICT)) }
	for name, c := range map[string]struct {
		story func(*Log)
		want  string
	}{
		"a withdrawal":            {func(l *Log) { shipped(l, "v2"); l.Must(rollback()) }, "old"},
		"a rollback on the way":   {func(l *Log) { opened(l, "v2"); l.Must(rollback()) }, "old"},
		"a rollback of a repeat":  {func(l *Log) { shipped(l, "v2"); opened(l, "v2"); l.Must(rollback()) }, "old"},
		"a verdict on them alone": {func(l *Log) { verdict(l, "v1") }, "old"},
		"a verdict on new bytes":  {func(l *Log) { verdict(l, "v2") }, "new"},
		"a later build withdrawn": {func(l *Log) { shipped(l, "v2"); shipped(l, "v3"); l.Must(rollback()) }, "new"},
		"a revision on top":       {func(l *Log) { shipped(l, "v2"); setEnv(l, "OTHER", "x"); l.Must(rollback()) }, "old"},
		"a correction on top":     {func(l *Log) { shipped(l, "v2"); setEnv(l, "MODE", "fix"); l.Must(rollback()) }, "fix"},
		"asked for again":         {func(l *Log) { shipped(l, "v2"); l.Must(rollback()); applyAgain(l) }, "new"},
	} {
		l := New(t, 3, nil)
		setEnv(l, "MODE", "old")
		shipped(l, "v1")
		setEnv(l, "MODE", "new")
		c.story(l)
		shipped(l, "next")
		if got := l.Svc().Stable().Run.Env["MODE"]; got != c.want {
			t.Errorf("after %s the next rollout has the %s settings, want the %s ones", name, got, c.want)
		}
		if pending := l.Svc().PendingSettings(); slices.Contains(pending.GetChanges(), "env.MODE") != (c.want == "old") {
			t.Errorf("after %s the pending settings are %v", name, pending)
		}
	}
}

func TestALiftedBarChangesNoGoalUntilANewRollout(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	shipped(l, "v2")
	l.Must(rollback())
	epoch, reasonless := l.Svc().Goal.Epoch, liftBar("v2")
	reasonless.GetLiftBar().Reason = ""
	rejected(l, reasonless, "needs a reason")
	rejected(l, liftBar("v1"), "no barred build")

	l.Must(liftBar("v2"))
	if g := l.Svc().Goal; g.Epoch != epoch || !slices.Contains(g.Withdrawn, BuildID("v2")) {
		t.Errorf("the goal became %v", g)
	}
	shipped(l, "v2")
	if g := l.Svc().Goal; len(g.Withdrawn) > 0 {
		t.Errorf("hosts could not fall back on it: %v", g)
	}
	l.Must(rollback())
	rejected(l, Start("v2"), "barred")
}
