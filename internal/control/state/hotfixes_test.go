package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func hotfixOrder(request *api.HotfixRequest) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Hotfix{Hotfix: request}}
}

func newestHotfix(l *Log) *api.Hotfix { return l.Svc().Hotfixes[len(l.Svc().Hotfixes)-1] }

func reportHotfix(l *Log, report *api.HotfixReport) {
	l.T.Helper()
	report.Hotfix = newestHotfix(l).Id
	l.Must(&api.Command{Kind: &api.Command_ReportHotfix{ReportHotfix: report}})
}

// withLiveCommit returns a fleet that runs the commit "live".
func withLiveCommit(t *testing.T) *Log {
	l := New(t, 3, nil)
	l.Merge("live")
	l.Built("live")
	shipByTrain(l, "live")
	return l
}

// buildHotfix plays the builder and the leader, and returns the hotfix's rollout if that has started.
func buildHotfix(l *Log, build string) string {
	l.T.Helper()
	reportHotfix(l, onTop(build))
	return finishHotfix(l, build)
}

func onTop(commit string) *api.HotfixReport {
	return &api.HotfixReport{Commit: commit, Base: "live", OnTop: true, BaseIsLive: true}
}

func finishHotfix(l *Log, build string) string {
	l.T.Helper()
	reportHotfix(l, &api.HotfixReport{Commit: build, Build: l.Publish(build)})
	if !l.Svc().MayStartHotfix() {
		return ""
	}
	return startHotfix(l)
}

func startHotfix(l *Log) string {
	l.T.Helper()
	return l.Must(&api.Command{Kind: &api.Command_StartHotfix{StartHotfix: newestHotfix(l).Id}}).Rollout
}

// bakingHotfix returns the rollout of a hotfix that has reached hosts.
func bakingHotfix(l *Log, ref string) string {
	l.T.Helper()
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: ref}))
	id := buildHotfix(l, ref)
	l.Must(open(id, 0))
	return id
}

func wantHotfixFailure(l *Log, words string) {
	l.T.Helper()
	if h := newestHotfix(l); !strings.Contains(h.Failure, words) {
		l.T.Fatalf("%v has not failed with %q", h, words)
	}
}

func shipDespite(request *api.StartRolloutRequest) *api.Command {
	request.DespiteFreeze = true
	return &api.Command{By: "bob", Kind: &api.Command_StartRollout{StartRollout: request}}
}

func shipHotfix(l *Log, ref string) {
	l.T.Helper()
	l.Must(succeed(bakingHotfix(l, ref), 3))
}

func wantShippable(l *Log, commit string, want bool) {
	l.T.Helper()
	if mayShip(l, commit) != want {
		l.T.Fatalf("may %s ship: %t; the hotfixes are %v", commit, !want, l.Svc().DescribeHotfixes())
	}
}

func TestOnlyATreeWithAHotfixsChangeReplacesIt(t *testing.T) {
	l := withLiveCommit(t)
	l.Must(freezeOf("the branch is broken"))
	shipHotfix(l, "fix")
	l.Must(thawOf(false))
	l.Merge("before", "merge", "after")
	l.Built("before", "merge", "after")
	wantShippable(l, "after", false)

	reportHotfix(l, &api.HotfixReport{Carriers: []string{"merge"}})
	wantShippable(l, "before", false)
	wantShippable(l, "after", true)

	observe(l, &api.Commit{Id: "revert", Reverts: []string{"merge"}})
	l.Built("revert")
	wantShippable(l, "revert", false)
	if h := l.Svc().HotfixForBuilders(); h.GetSearchAfter() != "revert" {
		t.Fatalf("builders are told %v", h)
	}
	l.Merge("again")
	l.Built("again")
	reportHotfix(l, &api.HotfixReport{Carriers: []string{"again"}})
	shipByTrain(l, "again")
	if got := l.Svc().DescribeHotfixes(); got != nil {
		t.Error(got)
	}
}

func TestAHotfixOvertakesTheTrainAndEndsWithItsRollbackOrAnOrder(t *testing.T) {
	l := withLiveCommit(t)
	l.Merge("next")
	l.Built("next")
	train := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("next").Seq, Because: "it is the newest"}}}).Rollout
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "bad"}))
	if l.Svc().HotfixAhead() != nil {
		t.Fatal("the train waits for a ref that may not exist")
	}
	reportHotfix(l, onTop("bad"))
	if l.Svc().HotfixAhead() == nil || l.Svc().Running().GetId() != train {
		t.Fatal("the train's rollout does not wait for the build")
	}
	id := finishHotfix(l, "bad")
	if e := l.Svc().Rollout(train).Ending; e.GetCause() != api.Cause_CAUSE_OVERTAKEN {
		t.Fatal(e)
	}
	l.Must(open(id, 0))
	l.Must(fail(id, api.Cause_CAUSE_VERDICT))
	wantShippable(l, "next", true)

	shipHotfix(l, "first")
	shipHotfix(l, "second")
	if h := newestHotfix(l); h.OnTopOf != "first" || h.Live != "live" {
		t.Fatal(h)
	}
	undoStable(l)
	if h := l.Svc().ActiveHotfix(); h.GetRef() != "first" {
		t.Fatal(h)
	}
	l.Must(thawOf(false))
	wantShippable(l, "next", false)
	l.Must(hotfixOrder(&api.HotfixRequest{End: true}))
	wantShippable(l, "next", true)
	rejected(l, hotfixOrder(&api.HotfixRequest{End: true}), "no such hotfix")
}

func TestAHotfixThatWouldDoHarmDoesNotStart(t *testing.T) {
	for want, meanwhile := range map[string]func(*Log){
		"commits of the branch that hosts do not run": func(l *Log) {
			l.Merge("untried")
			reportHotfix(l, &api.HotfixReport{Commit: "tip", Base: "untried", OnTop: true})
		},
		"fix has commits":     func(l *Log) { reportHotfix(l, &api.HotfixReport{Commit: "tip", Base: "not yet reported", OnTop: true}) },
		"no longer run build": func(l *Log) { l.Must(rollback()); buildHotfix(l, "fix") },
		"called it off":       func(l *Log) { l.Must(hotfixOrder(&api.HotfixRequest{End: true})) },
		"have lost":           func(l *Log) { keptAndThawed(l, restoredAfter(l, func() {})) },
	} {
		l := New(t, 3, nil)
		shipped(l, "older")
		l.Merge("live")
		l.Built("live")
		shipByTrain(l, "live")
		l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
		if meanwhile(l); !strings.Contains(newestHotfix(l).Failure, want) || l.Svc().Running() != nil {
			t.Errorf("%v, and not %q", newestHotfix(l), want)
		}
	}
	rejected(withLiveCommit(t), hotfixOrder(&api.HotfixRequest{Ref: "--upload-pack=x"}), "not the name")
	rejected(New(t, 1, nil), hotfixOrder(&api.HotfixRequest{Ref: "fix"}), "none to fix")
}

func TestAHotfixOutlastsARestore(t *testing.T) {
	l := withLiveCommit(t)
	l.Merge("next")
	l.Built("next")
	keptAndThawed(l, restoredAfter(l, func() { shipHotfix(l, "lost") }))
	rejected(l, thawOf(false), "--replace-hotfix")

	l = withLiveCommit(t)
	l.Merge("next")
	l.Built("next")
	shipHotfix(l, "known")
	keptAndThawed(l, restoredAfter(l, func() {}))
	wantShippable(l, "next", false)
}

func TestNoFurtherOrderTakesAHotfixAway(t *testing.T) {
	l := withLiveCommit(t)
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
	rejected(l, hotfixOrder(&api.HotfixRequest{Ref: "typo"}), "has yet to start")
	l.Must(freezeOf("nothing else is to ship"))
	id := buildHotfix(l, "fix")
	l.Must(open(id, 0))

	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "typo"}))
	reportHotfix(l, &api.HotfixReport{Failure: "no such branch"})
	if all := l.Svc().DescribeHotfixes(); len(all) != 2 || !all[0].Holds || all[1].Holds || !strings.Contains(all[1].Description, "no such branch") {
		t.Errorf("the status has %v", all)
	}

	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
	if reportHotfix(l, onTop("fix")); newestHotfix(l).Rollout != id || l.Svc().PendingHotfix() != nil {
		t.Errorf("the repeat is %v", newestHotfix(l))
	}

	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "beside"}))
	reportHotfix(l, &api.HotfixReport{Commit: "beside", Base: "live", BaseIsLive: true})
	wantHotfixFailure(l, "as the hotfix fix")

	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "second"}))
	if buildHotfix(l, "second") != "" || l.Svc().Running().GetId() != id || l.Svc().ActiveHotfix().GetRef() != "fix" {
		t.Fatalf("the running rollout is %v", l.Svc().Running())
	}
	l.Must(succeed(id, 3))
	if startHotfix(l) == "" {
		t.Error(newestHotfix(l))
	}
}

func TestAHotfixOnTopOfOneThatFailsStillShips(t *testing.T) {
	l := withLiveCommit(t)
	id := bakingHotfix(l, "half")
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "whole"}))
	l.Must(fail(id, api.Cause_CAUSE_VERDICT))
	if buildHotfix(l, "whole") == "" {
		t.Error(newestHotfix(l))
	}
}

func TestAHotfixIsCheckedWhateverHostsRun(t *testing.T) {
	for name, before := range map[string]func(*Log){
		"a commit":         func(*Log) {},
		"an ended hotfix":  func(l *Log) { shipHotfix(l, "first"); l.Must(hotfixOrder(&api.HotfixRequest{End: true})) },
		"a build, by hand": func(l *Log) { shipped(l, "by hand") },
	} {
		t.Run(name, func(t *testing.T) {
			l := withLiveCommit(t)
			before(l)
			l.Merge("held")
			l.Must(holdOrder("held"))
			l.Must(hotfixOrder(&api.HotfixRequest{Ref: "head", ReplaceLive: true}))
			reportHotfix(l, &api.HotfixReport{Commit: "head", Base: "held"})
			wantHotfixFailure(l, "commits of the branch that hosts do not run")

			beside := &api.HotfixReport{Commit: "beside", Base: "live", BaseIsLive: true}
			if err := l.Do(hotfixOrder(&api.HotfixRequest{Ref: "beside"})).Err; err == nil {
				reportHotfix(l, beside)
				wantHotfixFailure(l, "--replace-live")
			} else if !strings.Contains(err.Error(), "--replace-live") {
				t.Fatal(err)
			}

			l.Must(hotfixOrder(&api.HotfixRequest{Ref: "beside", ReplaceLive: true}))
			reportHotfix(l, beside)
			if finishHotfix(l, "beside") == "" || !strings.Contains(l.Svc().DescribeHotfixes()[0].Description, "it lacks") {
				t.Error(l.Svc().DescribeHotfixes())
			}
		})
	}
}

func TestAHotfixHasTheCommitsThatItIsOnTopOf(t *testing.T) {
	l := withLiveCommit(t)
	l.Merge("newer")
	l.Built("newer")
	shipByTrain(l, "newer")
	wantStages := func(want string) {
		t.Helper()
		stageOf := func(id string) string { return l.Svc().StateOf(l.Svc().CommitByID(id), nil).Stage }
		if got := stageOf("live") + " " + stageOf("newer"); got != want {
			t.Errorf("the commits are %s", got)
		}
	}
	shipHotfix(l, "first")
	wantStages("live live")

	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "older", ReplaceLive: true}))
	reportHotfix(l, &api.HotfixReport{Commit: "older", Base: "live", BaseIsLive: true})
	id := finishHotfix(l, "older")
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	wantStages("live withdrawn")
}

func TestAShipReplacesAHotfixOnlyWithAFlag(t *testing.T) {
	l := withLiveCommit(t)
	l.Merge("before", "merge")
	l.Built("before", "merge")
	byHand := l.Publish("by hand")
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "fix"}))
	rejected(l, shipDespite(&api.StartRolloutRequest{Build: byHand}), "would call it off")
	id := buildHotfix(l, "fix")
	l.Must(open(id, 0))
	reportHotfix(l, &api.HotfixReport{Carriers: []string{"merge"}})
	rejected(l, shipDespite(&api.StartRolloutRequest{Commit: "merge"}), "is giving hosts the hotfix")
	l.Must(succeed(id, 3))
	rejected(l, shipDespite(&api.StartRolloutRequest{Commit: "before"}), "--replace-hotfix")
	rejected(l, shipDespite(&api.StartRolloutRequest{Build: byHand}), "--replace-hotfix")
	l.Must(shipDespite(&api.StartRolloutRequest{Commit: "merge"}))
	l.Must(shipDespite(&api.StartRolloutRequest{Build: byHand, ReplaceHotfix: true}))
}

func TestAnOrderEndsOnlyTheHotfixThatItNames(t *testing.T) {
	l := withLiveCommit(t)
	shipHotfix(l, "first")
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "second"}))
	rejected(l, hotfixOrder(&api.HotfixRequest{End: true}), "say which")
	rejected(l, hotfixOrder(&api.HotfixRequest{End: true, Ref: "typo"}), "no such hotfix")
	l.Must(hotfixOrder(&api.HotfixRequest{End: true, Ref: "second"}))
	if l.Svc().PendingHotfix() != nil || l.Svc().ActiveHotfix().GetRef() != "first" {
		t.Error(l.Svc().Hotfixes)
	}
}

func TestAHotfixLeavesOutTheSettingsThatWaitForNewCode(t *testing.T) {
	l := withLiveCommit(t)
	applyEnv(l, "NEEDS", "the branch")
	if id := bakingHotfix(l, "fix"); l.Svc().Rollout(id).Release.Run.Env["NEEDS"] != "" {
		t.Error("the hotfix has taken a held file along")
	}
}
