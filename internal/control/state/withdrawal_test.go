package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// inStages makes stages called s0, s1 and so on. Each has one of the hosts, and the last has the rest.
func inStages(l *Log, stages int) {
	spec := proto.CloneOf(l.Svc().Spec)
	for i := range stages {
		hosts := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{fmt.Sprint("h", i+1)}}}}
		spec.Stages = append(spec.Stages, &api.RolloutStage{Name: fmt.Sprint("s", i), Hosts: hosts})
	}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
}

func enter(stage int, sequence uint64) *api.Command {
	return &api.Command{Kind: &api.Command_EnterStage{EnterStage: &api.EnterStage{Stage: uint32(stage), Sequence: sequence}}}
}

// entered opens the rollout of a waiting release in a stage.
func entered(l *Log, stage int, sequence uint64) string {
	l.T.Helper()
	id := l.Must(enter(stage, sequence)).Rollout
	l.Must(open(id, 0))
	return id
}

// overruleGate approves a release by name, if the first stage has gone back from it.
func overruleGate(l *Log, stage int, sequence uint64) {
	for _, w := range l.Svc().Stages[stage].Waiting {
		if w.Release.Sequence == sequence && strings.Contains(l.Svc().Obsolete(stage, w), "gone back") {
			l.Must(approvalOf(w.Release))
		}
	}
}

func rollbackOf(stage string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Stage: stage}}}
}

func TestAWithdrawalLeavesEachStageOnItsNewestReleaseWithoutTheFault(t *testing.T) {
	// Every stage begins with the release A/x, which is build A under the setting x, and has the sequence 1. "B/y" ships the next release
	// to the first stage. "2>1" takes release 2 through stage 1, and "2!1" has it fail there. "s1" rolls that stage back.
	for story, want := range map[string]string{
		"A/x A/y 3!1":                      "A/x A/x",
		"A/y A/x 2!1":                      "A/x A/x",
		"B/x 2>1 C/x 3>1 B/x s1":           "B/x B/x",
		"B/x A/x B/x 2!1":                  "A/x A/x",
		"A/y A/x A/y 4!1":                  "A/x A/x",
		"A/x s0":                           "Z/x Z/x",
		"A/x A/y 3>1 3!2":                  "A/x A/x A/x",
		"B/x 2>1 C/x 3>1 B/x s1 ":          "B/x B/x A/x",
		"B/x 2>1 C/x 3>1 2>2 B/x 4>1 3!2":  "B/x B/x B/x",
		"B/x 2>1 B/y A/y 3!1":              "B/x B/x",
		"B/y A/y 3!1":                      "A/x A/x",
		"B/y 2>1 A/y s1":                   "A/x A/x",
		"B/y 2>1 A/x s1":                   "A/x A/x",
		"B/x 2>1 C/x 3>1 B/x 4>1 D/x 5!1 ": "B/x B/x A/x",
	} {
		t.Run(story, func(t *testing.T) {
			l, stages := New(t, 3, nil), strings.Fields(want)
			applyEnv(l, "MODE", "x")
			shipped(l, "Z")
			shipped(l, "A")
			inStages(l, len(stages))
			for _, step := range strings.Fields(story) {
				build, mode, ships := strings.Cut(step, "/")
				switch sequence, stage := uint64(step[0]-'0')+1, int(step[len(step)-1]-'0'); {
				case ships:
					applyEnv(l, "MODE", mode)
					shipped(l, build)
				case step[0] == 's':
					l.Must(rollbackOf(step))
				case step[1] == '>':
					l.Must(succeed(entered(l, stage, sequence), 3))
				default:
					overruleGate(l, stage, sequence)
					l.Must(fail(entered(l, stage, sequence), api.Cause_CAUSE_VERDICT))
				}
			}
			for i, want := range stages {
				if got := l.Svc().StableIn(i); got.GetBuild() != BuildID(want[:1]) || got.Run.Env["MODE"] != want[2:] || l.Svc().Barred(got.Build) != nil {
					t.Errorf("stage %d runs %v, want %s", i, got, want)
				}
			}
		})
	}
}

func TestAGoalNamesTheOlderGoodReleases(t *testing.T) {
	l := New(t, 3, nil)
	var ids []string
	for _, build := range []string{"v1", "v2", "v3", "v4", "v5"} {
		shipped(l, build)
		ids = slices.Insert(ids, 0, l.Svc().Stable().Id)
	}
	if older := l.Svc().Goal.OlderGood; !slices.Equal(older, ids[2:]) {
		t.Errorf("the good releases are %v, and the goal names %v", ids, older)
	}
	between := l.Svc().Goal
	v6 := opened(l, "v6")
	during := l.Svc().Goal
	if !slices.Contains(fleet.Revoked(between, during), fleet.Scope{Release: ids[4]}) {
		t.Error("the oldest release leaves the goal with its permits alive")
	}
	l.Must(succeed(v6, 3))
	if revoked := fleet.Revoked(during, l.Svc().Goal); revoked != nil || !slices.Equal(l.Svc().Goal.OlderGood, ids[1:4]) {
		t.Errorf("a success revokes %v, and leaves %v", revoked, l.Svc().Goal.OlderGood)
	}
}

func TestARepeatOfTheStableReleaseIsNotItsFallback(t *testing.T) {
	l := returningToLastStagesBuild(t)
	shipped(l, "v2")
	if good := l.Svc().Goal.Assignments[0].Good; good.Fallback.GetBuild() != BuildID("v1") {
		t.Errorf("the first stage has %v", good)
	}
}

func TestARecordThatLacksAnEarlierSuccessGetsItBack(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	applyEnv(l, "MODE", "bad")
	shipped(l, "v1")
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Run.Env = nil
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	shipped(l, "v1")
	first := l.Svc().Stages[0]
	first.Good = slices.DeleteFunc(first.Good, func(r *api.Release) bool { return r.Sequence == 1 }) // Version 0.1.0 did this.
	l.RestartAsReleased()

	overruleGate(l, 1, 2)
	l.Must(fail(entered(l, 1, 2), api.Cause_CAUSE_VERDICT))
	if first, last := l.Svc().StableIn(0), l.Svc().StableIn(1); first.GetSequence() != 1 || last.GetSequence() != 1 {
		t.Errorf("the stages run %v and %v", first, last)
	}
}

func TestARejectedSecretLeavesEveryStage(t *testing.T) {
	l := withPasswords(t)
	shipped(l, "v2")
	inStages(l, 2)
	l.Must(setSecret("main", "wrong"))
	l.Must(succeed(settingsOpened(l), 1))
	shipped(l, "v1")
	l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
	for _, r := range l.Svc().Good() {
		if r.Run.Secrets["PASSWORD"].Id == "wrong" {
			t.Errorf("release %d has the rejected password", r.Sequence)
		}
	}
}

func TestAStageCanBeRolledBackHoweverManyRolloutsOthersHaveHad(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "good")
	shipped(l, "bad")
	inStages(l, 2)
	for i := range 2020 {
		shipped(l, fmt.Sprint("later-", i))
	}
	if l.Must(rollbackOf("s1")); l.Svc().StableIn(1).Build != BuildID("good") || len(l.Svc().Rollouts) > 2010 {
		t.Errorf("the last stage runs %v, and %d rollouts are kept", l.Svc().StableIn(1), len(l.Svc().Rollouts))
	}
}

func TestAVerdictTakesALaterFileOnlyIfThatHasAllThatFailed(t *testing.T) {
	for host, wantDue := range map[string]int{"db.example": 1, "db.exmaple": 0} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		apply := func(env map[string]string) {
			l.Time += time.Second
			spec := proto.CloneOf(l.Svc().Spec)
			spec.Run.Env = env
			l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
		}
		apply(map[string]string{"HOST": "db.exmaple", "PORT": "5433"})
		typo := settingsOpened(l)
		apply(map[string]string{"HOST": host, "PORT": "5433", "MORE": "yes"})
		if l.Must(fail(typo, api.Cause_CAUSE_VERDICT)); len(l.Svc().DueChanges()) != wantDue {
			t.Errorf("with the host %s, these changes are due: %v", host, l.Svc().DueChanges())
		}
	}
}

func TestARejectedSecretStaysOutWhenItsVariableComesBack(t *testing.T) {
	for _, shipsWithout := range []int{1, 10} {
		l := withPasswords(t)
		l.Must(setSecret("main", "wrong"))
		l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
		with, without := proto.CloneOf(l.Svc().Spec), proto.CloneOf(l.Svc().Spec)
		without.Run.Secrets = nil
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: without}})
		for i := range shipsWithout {
			shipped(l, fmt.Sprint("without-", i))
		}
		back, want := &api.Command{Kind: &api.Command_ApplyService{ApplyService: with}}, "main-1"
		if shipsWithout == 10 { // No good release has the earlier version any more.
			rejected(l, back, "secret set")
			want = "right"
			l.Must(setSecret("main", want))
		}
		l.Must(back)
		if shipped(l, "with"); l.Svc().Stable().Run.Secrets["PASSWORD"].Id != want {
			t.Errorf("hosts have %v, want %s", l.Svc().Stable().Run.Secrets, want)
		}
	}
}

// The middle stage has skipped v3, and keeps its first success of v2, since that waits at the last gate.
func TestARollbackDoesNotReturnALaterStageToTheVeryReleaseThatItUndoes(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 3)
	shipped(l, "v2")
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	shipped(l, "v3")
	shipped(l, "v2")
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))

	if err := l.Do(rollbackOf("s0")).Err; err == nil || !strings.Contains(err.Error(), "add --stage s1") {
		t.Fatalf("the answer is %v, and the middle stage runs v2: %t", err, l.Svc().StableIn(1).Build == BuildID("v2"))
	}
	l.Must(rollbackOf("s1"))
	for stage := range 3 {
		if got := l.Svc().StableIn(stage); got.Build != BuildID("v1") || l.Svc().Barred(BuildID("v2")) == nil {
			t.Errorf("stage %d runs %v, and the bars are %v", stage, got, l.Svc().Bars)
		}
	}
}
