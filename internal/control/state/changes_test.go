package state_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAVersionOfASecretThatHasBeenReplacedNeverRollsOut(t *testing.T) {
	l := withPasswords(t)
	l.Must(setSecret("main", "main-2"))
	carrier := settingsOpened(l)
	l.Must(setSecret("main", "main-3"))
	l.Must(fail(carrier, api.Cause_CAUSE_STALLED))
	l.Must(succeed(settingsOpened(l), 3))
	for i := range 10 {
		shipped(l, fmt.Sprint("good-", i))
		if got := l.Svc().Stable().Run.Secrets["PASSWORD"].Id; got != "main-3" || isDue(l) {
			t.Fatalf("after %d successes hosts have %s, and %v is due", i+1, got, l.Svc().DueChanges())
		}
	}
}

func TestRejectedSettingsStayOutWhenEveryReleaseHasBeenWithdrawn(t *testing.T) {
	l := New(t, 3, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	shipped(l, "v1")
	spec.Run.Env = map[string]string{"MODE": "bad"}
	l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))

	later := l.Must(&api.Command{Kind: &api.Command_EnterStage{EnterStage: &api.EnterStage{Stage: 1, Sequence: 1}}}).Rollout
	l.Must(open(later, 0))
	l.Must(fail(later, api.Cause_CAUSE_VERDICT))
	l.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	opened(l, "v2")
	if run := l.Svc().Running().Release.Run; l.Svc().Stable() != nil || run.Env["MODE"] == "bad" {
		t.Errorf("the stable release is %v, and the next has the settings %v", l.Svc().Stable(), run)
	}
}

func applyEnv(l *Log, name, value string) {
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Env = map[string]string{name: value}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestARollbackTakesNeitherASecretNorALaterFileWithIt(t *testing.T) {
	l := withPasswords(t)
	applyEnv(l, "MODE", "first")
	l.Must(setSecret("main", "main-2"))
	opened(l, "v2")
	applyEnv(l, "MODE", "second")
	l.Must(rollback())
	l.Must(succeed(settingsOpened(l), 3))
	opened(l, "v3")
	if run := l.Svc().Running().Release.Run; run.Env["MODE"] != "second" || run.Secrets["PASSWORD"].Id != "main-2" {
		t.Errorf("the next rollout has %v", run)
	}
}

func TestEverySuccessOfAWithdrawnReleaseSaysSo(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	shipped(l, "v2")
	shipped(l, "v2")
	l.Must(rollback())
	for i, r := range l.Svc().Rollouts {
		if withdrawn := r.Withdrawal != nil; withdrawn != (i > 0) {
			t.Errorf("rollout %d is withdrawn: %t", i+1, withdrawn)
		}
	}
}

func TestARollbackOfSettingsOnlyOvertakesTheBuildThatFollowsThem(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Env = map[string]string{"MODE": "new"}
	l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	settings := settingsOpened(l)
	l.Must(succeed(settings, 3))
	opened(l, "v2")
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: settings}}})
	if ending := l.Svc().Latest().Ending; ending.Cause != api.Cause_CAUSE_OVERTAKEN || l.Svc().Bars != nil {
		t.Errorf("the ending is %v, and the bars are %v", ending, l.Svc().Bars)
	}
}

func TestAFileThatWasReplacedDuringItsRolloutStaysOutWhenItsSuccessorIsRejected(t *testing.T) {
	l := withPasswords(t)
	applyEnv(l, "MODE", "replaced")
	carrier := opened(l, "bad")
	applyEnv(l, "MODE", "successor")
	l.Must(fail(carrier, api.Cause_CAUSE_VERDICT))
	opened(l, "v2")
	l.Must(rollback())
	opened(l, "v3")
	if run := l.Svc().Running().Release.Run; run.Env["MODE"] != "" {
		t.Errorf("the next rollout has %v", run)
	}
}

func TestAReplacedFileStaysOutWhenOneRollbackEndsItsRolloutAndRejectsItsSuccessor(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	apply := func(mode string) {
		l.Time += time.Second
		spec := proto.CloneOf(l.Svc().Spec)
		spec.Run.Env = map[string]string{"SHARED": "new", "MODE": mode}
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	}
	apply("first")
	shipped(l, "v2")
	apply("replaced")
	opened(l, "v3")
	apply("successor")
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{To: BuildID("v1")}}})
	opened(l, "v4")
	if run := l.Svc().Running().Release.Run; len(run.Env) > 0 {
		t.Errorf("the next rollout has %v", run)
	}
}

func TestAChangeThatHadSucceededOutlivesARejectedSuccessor(t *testing.T) {
	l := withPasswords(t)
	spec := proto.CloneOf(l.Svc().Spec)
	first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1"}}}}
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	rotated(l, "good")
	shipped(l, "v2")
	sequence := l.Svc().Stable().Sequence
	typo := setSecret("main", "typo")
	typo.RollOut = true
	l.Must(typo)
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))

	// The build v2 is bad in the second stage, which leaves the good password alone.
	later := l.Must(&api.Command{Kind: &api.Command_EnterStage{EnterStage: &api.EnterStage{Stage: 1, Sequence: sequence}}}).Rollout
	l.Must(open(later, 0))
	l.Must(fail(later, api.Cause_CAUSE_VERDICT))
	l.Must(thawOf(true))
	for _, build := range []string{"v3", "v4"} {
		id := opened(l, build)
		if got := l.Svc().Running().Release.Run.Secrets["PASSWORD"].Id; got != "good" {
			t.Errorf("%s has the password %s", build, got)
		}
		l.Must(fail(id, api.Cause_CAUSE_VERDICT))
	}
}

// useNewSecret applies a file with a mode, in which a variable names the secret "new".
func useNewSecret(l *Log, mode string) {
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Env, spec.Run.Secrets = map[string]string{"MODE": mode}, map[string]*api.SecretRef{"PASSWORD": {Name: "new"}}
	l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func TestBadFilesDoNotTakeASecretWithThemThatOnlyTheyUse(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(setSecret("new", "new-1"))
	for _, mode := range []string{"bad", "worse"} {
		useNewSecret(l, mode)
		if l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT)); isDue(l) {
			t.Fatalf("one of %v is still due", l.Svc().Changes)
		}
	}
	useNewSecret(l, "good")
	l.Must(succeed(settingsOpened(l), 3))
	if run := l.Svc().Stable().Run; run.Env["MODE"] != "good" || run.Secrets["PASSWORD"].Id != "new-1" {
		t.Errorf("hosts have %v", run)
	}
}

func TestARollbackDoesNotRejectTheSecretThatHostsReturnTo(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	held := setSecret("new", "new-1")
	held.RollOut = false
	l.Must(held) // The file takes its version along, and the next build seems to bring it.
	useNewSecret(l, "first")
	l.Must(succeed(settingsOpened(l), 3))
	shipped(l, "v2")
	l.Must(rollback())
	useNewSecret(l, "second")
	if rejected := l.Svc().PendingSettings().GetRejectedSecrets(); rejected != nil {
		t.Errorf("%v is rejected", rejected)
	}
}
