package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

func trainOf(l *Log, commit string) string {
	l.T.Helper()
	l.Merge(commit)
	l.Built(commit)
	depart := departure(l, commit)
	depart.GetDepart().Because = "it is the newest"
	id := l.Must(depart).Rollout
	l.Must(open(id, 0))
	return id
}

func TestAHotfixWithTheBytesOfAnEarlierCommitIsProtected(t *testing.T) {
	l := withLiveCommit(t)
	l.Must(succeed(trainOf(l, "leak"), 3))
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "revert"}))
	reportHotfix(l, &api.HotfixReport{Commit: "revert", Base: "leak", OnTop: true, BaseIsLive: true})
	reportHotfix(l, &api.HotfixReport{Commit: "revert", Build: BuildID("live")})
	id := startHotfix(l)
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	l.Merge("next")
	l.Built("next")
	wantShippable(l, "next", false)

	shippedAgain(l, "live") // To ship those bytes by name ends nothing.
	wantShippable(l, "next", false)
	l.Merge("merge")
	l.Built("merge")
	reportHotfix(l, &api.HotfixReport{Carriers: []string{"merge"}})
	wantShippable(l, "merge", true)
}

func TestAHotfixStaysOpenWhenAnotherOrderTakesItAway(t *testing.T) {
	for name, takeAway := range map[string]func(*Log){
		"the rollback of an earlier service": func(l *Log) { rollBackChain(l) },
		"the rollback of the commit beneath": func(l *Log) {
			l.Must(rollbackBy(&api.RollbackRequest{To: BuildID("first"), Rollout: l.Svc().Stable().Rollout}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newChain(t)
			shipInAll(l, "first", "live")
			shipHotfix(about(l, "web"), "fix")
			takeAway(l)
			buildInAll(l, "mended")
			for _, service := range chainOfThree {
				if thawIfFrozen(about(l, service)); service != "web" {
					takeThroughRollout(l, "mended")
				}
			}
			wantShippable(l, "mended", false)
			rejected(l, shipDespite(&api.StartRolloutRequest{Commit: "mended"}), "still wanted")
			if all := l.Svc().DescribeHotfixes(); len(all) != 1 || !strings.Contains(all[0].Description, "hosts have lost it") {
				t.Errorf("the status has %v", all)
			}

			l.Merge("picked")
			l.Built("picked")
			if l.Svc().HotfixForBuilders().GetRef() != "fix" {
				t.Fatal("builders do not look for its change")
			}
			reportHotfix(l, &api.HotfixReport{Carriers: []string{"picked"}})
			for _, service := range chainOfThree[:2] {
				about(l, service).Merge("picked")
				l.Built("picked")
			}
			if shipInAll(l, "merge"); l.Svc().DescribeHotfixes() != nil {
				t.Error(l.Svc().DescribeHotfixes())
			}
		})
	}
}

func TestAPauseOutlastsEveryEndingThatDoesNotNameItsRollout(t *testing.T) {
	for name, end := range map[string]func(l *Log, id string){
		"a hotfix":  func(l *Log, _ string) { shipHotfix(l, "fix") },
		"a ship":    func(l *Log, _ string) { l.Must(shipDespite(&api.StartRolloutRequest{Build: l.Publish("by hand")})) },
		"a verdict": func(l *Log, id string) { l.Must(fail(id, api.Cause_CAUSE_VERDICT)) },
	} {
		l := withLiveCommit(t)
		id := trainOf(l, "risky")
		l.Must(steerBy("bob", id, api.SteerRequest_ACTION_PAUSE))
		if end(l, id); !strings.Contains(l.Svc().FrozenBecause, "paused by bob") {
			t.Errorf("after %s, the service is frozen because %q", name, l.Svc().FrozenBecause)
		}
	}
}

func TestToStopAHotfixCallsOffTheOneOnTopOfIt(t *testing.T) {
	for _, stop := range []func(id string) *api.Command{abortOrder, func(id string) *api.Command { return rollbackBy(&api.RollbackRequest{Rollout: id}) }} {
		l := withLiveCommit(t)
		id := bakingHotfix(l, "fault")
		l.Must(hotfixOrder(&api.HotfixRequest{Ref: "more"}))
		l.Must(stop(id))
		wantHotfixFailure(l, "an operator has stopped")
	}
}

func TestTheMergeOfAHotfixThatWasRolledBackIsNoFix(t *testing.T) {
	for _, mergedFirst := range []bool{true, false} {
		l := withLiveCommit(t)
		shipHotfix(l, "fault")
		if !mergedFirst {
			undoStable(l)
		}
		l.Merge("other", "merge")
		if l.Svc().HotfixForBuilders() == nil {
			t.Fatal("builders do not look for its change")
		}
		if reportHotfix(l, &api.HotfixReport{Carriers: []string{"merge"}}); mergedFirst {
			undoStable(l)
		}
		thaw := func() *api.Command { cmd := thawOf(false); cmd.OnlyIfMended = true; return cmd }
		l.Must(holdOrder("other"))
		rejected(l, thaw(), "would ship again")
		observe(l, &api.Commit{Id: "revert", Reverts: []string{"merge"}})
		l.Must(thaw())
	}
}

func inTwoStages(t *testing.T) *Log {
	l := withLiveCommit(t)
	inStages(l, 2)
	return l
}

func TestAHotfixTakesNoFrozenReleaseThroughAGateUnasked(t *testing.T) {
	big := &api.HotfixReport{Commit: "fix", Base: "big", OnTop: true, BaseIsLive: true}
	for _, frozenWhileBuilding := range []bool{false, true} {
		l := inTwoStages(t)
		l.Must(succeed(trainOf(l, "big"), 3))
		if !frozenWhileBuilding {
			l.Must(freezeOf("it looks wrong"))
		}
		l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
		if reportHotfix(l, big); frozenWhileBuilding {
			l.Must(freezeOf("it looks wrong"))
			finishHotfix(l, "fix")
		}
		wantHotfixFailure(l, "(commits big) to stage s1")

		l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix", TakeAlong: true}))
		if reportHotfix(l, big); finishHotfix(l, "fix") == "" {
			t.Error(newestHotfix(l))
		}
	}
}

func TestAHotfixKeepsOrRegainsItsRightToPassAFreeze(t *testing.T) {
	for name, meanwhile := range map[string]func(*Log){
		"a setting that fails": func(l *Log) {
			l.Must(setByTeam("A", "wrong", "--despite-freeze"))
			l.Must(fail(settingsOpened(l), api.Cause_CAUSE_VERDICT))
		},
		"a later freeze, and the order again": func(l *Log) {
			l.Must(fleetFreeze("bob", 0))
			rejected(l, enter(1, l.Svc().Stable().Sequence), "frozen")
			l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
			reportHotfix(l, onTop("fix"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := inTwoStages(t)
			l.Must(freezeOf("the branch is broken"))
			shipHotfix(l, "fix")
			meanwhile(l)
			entered(l, 1, l.Svc().Stable().Sequence)
		})
	}
}

func TestCanariesKeepAHotfix(t *testing.T) {
	l := New(t, 5, nil)
	l.Merge("live", "sound")
	l.Built("live", "sound")
	withCanaries(l)
	ship := func(id string) { l.Must(open(id, 0)); l.Must(succeed(id, 5)) }
	ship(l.Must(departure(l, "live")).Rollout)
	runOf := func(id string) *api.Command {
		side := &api.StartCanaryRound_Side{Commit: id, Build: BuildID(id), Hosts: hostsUpTo(2)}
		return &api.Command{Kind: &api.Command_StartCanaryRound{StartCanaryRound: &api.StartCanaryRound{Sides: []*api.StartCanaryRound_Side{side}}}}
	}
	l.Merge("before", "merge")
	l.Built("before", "merge")
	l.Must(runOf("before"))
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
	if ship(buildHotfix(l, "fix")); len(l.Svc().CanaryRounds) > 0 {
		t.Error("a run without the fix goes on")
	}
	rejected(l, runOf("before"), "lacks the hotfix")
	reportHotfix(l, &api.HotfixReport{Carriers: []string{"merge"}})
	rejected(l, runOf("before"), "lacks the hotfix")

	try(l, "merge", fails) // Only a search can find out whether the earlier commit is at fault.
	l.Must(runOf("before"))
}

func TestAFixedPortMovesWithoutABuildInAServiceWithStages(t *testing.T) {
	l := New(t, 3, nil)
	applyRun(l, false, func(run *api.Run) { run.Port, run.Replace = 9000, api.Run_REPLACE_STOP_FIRST })
	shipped(l, "v1")
	inStages(l, 2)
	held := fromCopy(l, "own", func(run *api.Run) { run.Port = 9001 })
	held.RollOut, held.KeepOthersChanges = false, false
	rejected(l, held, "together with its build")

	applyRun(l, true, func(run *api.Run) { run.Port = 9001 })
	l.Publish("v2")
	rejected(l, Start("v2"), "together with its build")
	settled(l)
	shipped(l, "v2")
	if l.Must(fail(entered(l, 1, l.Svc().Stable().Sequence), api.Cause_CAUSE_VERDICT)); l.Svc().Stable().Run.Port != 9001 {
		t.Error("the first stage is back on its former port")
	}
}

func TestNoStepLosesALiveCommitUnlessItsOrderNamesTheBuild(t *testing.T) {
	l := withLiveCommit(t)
	older := l.Svc().Stable()
	l.Must(succeed(trainOf(l, "newer"), 3))
	if err := l.Svc().CheckStep(track.Step{To: older}); err == nil || !strings.Contains(err.Error(), "lacks commit newer") {
		t.Error(err)
	}
	if err := l.Svc().CheckStep(track.Step{To: older, LoseCommits: true}); err != nil {
		t.Error(err)
	}
}
