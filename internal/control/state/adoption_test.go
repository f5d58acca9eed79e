package state_test

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func thawIfFrozen(l *Log) {
	if l.Svc().FrozenBecause != "" {
		thaw := thawOf(true)
		thaw.GetThaw().ShipAgain = true
		l.Must(thaw)
	}
}

// kept gives a plain keep, and checks that it moves no host but those of a rollout, which go back to the release that they had before it.
func kept(l *Log, last *api.Goal) {
	l.T.Helper()
	l.Must(keepOf(last, &api.KeepRequest{}))
	for _, name := range []string{"h1", "h2", "h3"} {
		was, is := stableOf(last, l.Node(name)), fleet.Assign(l.Svc().Goal, l.Node(name)).GetRelease()
		if was.GetId() != is.GetId() {
			l.T.Fatalf("%s goes from %v to %v", name, was, is)
		}
	}
	thawIfFrozen(l)
}

// stableOf returns the stable release of a host's stage in a goal.
func stableOf(goal *api.Goal, host *api.Node) *api.Release {
	switch a := fleet.Assign(goal, host); {
	case a.GetRelease() == nil:
		return nil
	case a.Good != nil:
		return a.Good.Stable
	}
	return goal.Stable
}

func undoStable(l *Log) { l.Must(rollbackBy(&api.RollbackRequest{Rollout: l.Svc().Stable().Rollout})) }

// Each story is played with and without the loss of its middle, and must end alike.
func TestKeepLeadsWhereTheLostOrdersWouldHave(t *testing.T) {
	nothing := func(*Log) {}
	nextBuild := func(l *Log) { shipped(l, "next") }
	for name, story := range map[string]struct {
		before, lost, after func(*Log)
		want                string
	}{
		"SE9: a held secret waits on": {
			func(l *Log) { holdSecret(l, "held") }, func(l *Log) { changed(l, mode("b")) }, nextBuild, "next/held/b",
		},
		"SE10: a held file waits on": {
			func(l *Log) { applyRun(l, false, mode("held")); l.Must(setSecret("main", "two")) },
			func(l *Log) { l.Must(succeed(settingsOpened(l), 3)) }, nextBuild, "next/two/held",
		},
		"SE11: a secret stays rolled back": {
			func(l *Log) { rotated(l, "bad") }, func(l *Log) { l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"})) },
			func(l *Log) { nextBuild(l); undoStable(l) }, "v1/main-1/",
		},
		"SE12: settings stay rolled back": {
			func(l *Log) { changed(l, mode("bad")) }, func(l *Log) { undoStable(l); nextBuild(l) }, undoStable, "v1/main-1/",
		},
		"settings that stood go on standing": {
			func(l *Log) { changed(l, mode("good")) }, func(l *Log) { shipped(l, "v2"); nextBuild(l) },
			func(l *Log) { undoStable(l); undoStable(l) }, "v1/main-1/good",
		},
		"SE13: what was rolled back can be applied again": {
			func(l *Log) { changed(l, mode("a")) }, func(l *Log) { undoStable(l); nextBuild(l) },
			applyAgain, "next/main-1/a",
		},
		"SE13: so can a file without a lost secret": {
			func(l *Log) { changed(l, mode("a")) },
			func(l *Log) {
				l.Must(setSecret("extra", "extra-1"))
				changed(l, func(run *api.Run) { mode("b")(run); run.Secrets["EXTRA"] = &api.SecretRef{Name: "extra"} })
			},
			func(l *Log) { applyRun(l, true, func(run *api.Run) { mode("a")(run); delete(run.Secrets, "EXTRA") }) }, "v1/main-1/a",
		},
		"SE14: settings that were rolling out stay rolled back": {
			func(l *Log) { applyRun(l, true, mode("bad")); settingsOpened(l) }, func(l *Log) { l.Must(rollback()) }, nothing, "v1/main-1/",
		},
		"SE26: earlier builds are kept": {
			func(l *Log) { shipped(l, "v2"); shipped(l, "v3"); shipped(l, "v4") }, func(l *Log) { changed(l, mode("b")) },
			func(l *Log) { l.Must(rollbackBy(&api.RollbackRequest{To: BuildID("v2")})) }, "v2/main-1/",
		},
		"SE33: lost settings can be undone and made again": {
			nothing, func(l *Log) { changed(l, mode("b")) }, func(l *Log) { undoStable(l); applyAgain(l) }, "v1/main-1/b",
		},
		"a held file gives way to a lost one": {
			func(l *Log) { applyRun(l, false, mode("held")) }, func(l *Log) { changed(l, mode("b")) }, nextBuild, "next/main-1/b",
		},
	} {
		for _, restore := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restore ", restore), func(t *testing.T) {
				l := withPasswords(t)
				if story.before(l); restore {
					kept(l, restoredAfter(l, func() { story.lost(l) }))
				} else {
					story.lost(l)
				}
				story.after(l)
				words := map[string]string{}
				for _, word := range []string{"v1", "v2", "next"} {
					words[l.Publish(word)] = word
				}
				thawIfFrozen(l)
				settled(l)
				r := l.Svc().Stable()
				if got := words[r.Build] + "/" + r.Run.Secrets["PASSWORD"].Id + "/" + r.Run.Env["MODE"]; got != story.want {
					t.Errorf("hosts end on %s, and not %s", got, story.want)
				}
			})
		}
	}
}

func TestAFileThatIsAppliedBeforeKeepRollsOut(t *testing.T) {
	l := withPasswords(t)
	changed(l, mode("a"))
	last := restoredAfter(l, func() { changed(l, mode("b")) })
	applyRun(l, true, mode("a"))
	if kept(l, last); len(l.Svc().DueChanges()) != 1 || l.Svc().Spec.Run.Env["MODE"] != "a" {
		t.Errorf("the changes are %v", l.Svc().Changes)
	}
}

func TestASecretThatIsSetForAForgottenServiceRollsOut(t *testing.T) {
	for _, afterRestore := range []bool{false, true} {
		l := withPasswords(t)
		applyRun(l, false, func(run *api.Run) { run.Overrides = nil })
		apply := &api.Command{Forgotten: true, Kind: &api.Command_ApplyService{ApplyService: l.Svc().Spec}}
		l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
		l.Must(setSecret("main", "older"))
		last := restoredAfter(l, func() {
			l.Must(setSecret("main", "lost"))
			l.Must(apply)
			shipped(l, "v1")
		})
		want := "v2/lost"
		if afterRestore {
			l.Must(setSecret("main", "newer"))
			want = "v2/newer"
		}
		l.Must(apply)
		kept(l, last)
		l.Publish("v1")
		settled(l)
		shipped(l, "v2")
		wantRunning(l, want)
	}
}

func TestTheFileThatKeepAsksForIsTaken(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	shipped(l, "v2")
	addStage := func() {
		if err := applyChanged(l, func(spec *api.Service) { spec.Stages = append(spec.Stages, &api.RolloutStage{Name: "rest"}) }); err != nil {
			t.Fatal(err)
		}
	}
	last := restoredAfter(l, func() {
		l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
		addStage()
	})
	rejected(l, keepOf(last, &api.KeepRequest{}), "apply its present file")
	addStage()
	rejected(l, keepOf(last, &api.KeepRequest{Recorded: true}), "apply the former file")
	if kept(l, last); len(l.Svc().Spec.Stages) != 3 || len(l.Svc().Stages) != 3 {
		t.Errorf("the stages are %v", l.Svc().Spec.Stages)
	}
}

func TestKeepMovesNoHostIntoAnotherStage(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	firstStage := func(hosts ...string) {
		if err := applyChanged(l, func(spec *api.Service) { spec.Stages[0].Hosts.Labels["name"].AnyOf = hosts }); err != nil {
			t.Fatal(err)
		}
	}
	firstStage("h1", "h3")
	last := restoredAfter(l, func() {
		firstStage("h1")
		shipped(l, "v2")
	})
	rejected(l, keepOf(last, &api.KeepRequest{}), "would move h3")
	firstStage("h1")
	kept(l, last)
}

func TestKeepBringsBackTheBarsOfVerdictsAndOfManyRollbacks(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	kept(l, restoredAfter(l, func() {
		l.Must(fail(opened(l, "crashes"), api.Cause_CAUSE_VERDICT))
		for i := range 17 {
			shipped(l, fmt.Sprint("bad-", i))
			undoStable(l)
		}
	}))
	for _, build := range []string{"crashes", "bad-0"} {
		l.Publish(build)
		rejected(l, Start(build), "barred")
	}
}

func TestASuccessThatWasWithdrawnAfterTheBackupKeepsItsEnding(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	running := opened(l, "v2")
	kept(l, restoredAfter(l, func() {
		l.Must(succeed(running, 3))
		undoStable(l)
	}))
	if r := l.Svc().Rollout(running); r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || r.Withdrawal == nil {
		t.Errorf("the rollout is %v", r)
	}
}

func TestStopFirstReachesALostRelease(t *testing.T) {
	for _, heard := range []bool{false, true} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		shipped(l, "v2")
		last := restoredAfter(l, func() { shipped(l, "v3") })
		keep := keepOf(nil, &api.KeepRequest{Recorded: true})
		if heard {
			keep.LastGoal = last
		}
		l.Must(keep)
		if l.Must(rollbackBy(&api.RollbackRequest{StopFirst: true})); l.Svc().Goal.StopFirstThrough < last.Stable.Sequence {
			t.Errorf("the order reaches only release %d", l.Svc().Goal.StopFirstThrough)
		}
	}
}

func TestKeysAreNotRetiredBeforeKeep(t *testing.T) {
	l := New(t, 3, nil)
	last := restoredAfter(l, func() { shipped(l, "v1") })
	l.Must(&api.Command{Kind: &api.Command_RotateKeys{RotateKeys: &api.Keys{Generation: 1}}})
	l.Time += fleet.MaxDeadline
	retire := &api.Command{Kind: &api.Command_RetireKeys{RetireKeys: 1}}
	rejected(l, retire, "fleetwave keep")
	kept(l, last)
	l.Must(retire)
}

func TestASecretStaysRolledBackBesideARolloutThatTheBackupHas(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	shipped(l, "v2")
	waiting := l.Svc().Stable().Sequence
	rotated(l, "bad")
	entered(l, 1, waiting)
	kept(l, restoredAfter(l, func() { l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"})) }))
}
