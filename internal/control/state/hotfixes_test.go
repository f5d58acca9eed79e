package state_test

import (
	"strings"
	"testing"
	"time"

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
	reportHotfix(l, &api.HotfixReport{Commit: "tip", Base: "live"})
	reportHotfix(l, &api.HotfixReport{Commit: "tip", Build: l.Publish(build)})
	return l.Must(&api.Command{Kind: &api.Command_StartHotfix{StartHotfix: newestHotfix(l).Id}}).Rollout
}

func shipHotfix(l *Log, ref string) {
	l.T.Helper()
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: ref}))
	id := buildHotfix(l, ref)
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
}

func wantShippable(l *Log, commit string, want bool) {
	l.T.Helper()
	if mayShip(l, commit) != want {
		l.T.Fatalf("may %s ship: %t; the hotfix is %q", commit, !want, l.Svc().DescribeHotfix())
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
	if got := l.Svc().DescribeHotfix(); got != "" {
		t.Error(got)
	}
}

func TestAHotfixOvertakesTheTrainAndEndsWithItsRollbackOrAnOrder(t *testing.T) {
	l := withLiveCommit(t)
	l.Merge("next")
	l.Built("next")
	train := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID("next").Seq}}}).Rollout
	l.Must(hotfixOrder(&api.HotfixRequest{Ref: "bad"}))
	if e := l.Svc().Rollout(train).Ending; e.GetCause() != api.Cause_CAUSE_OVERTAKEN {
		t.Fatal(e)
	}
	wantShippable(l, "next", false)
	id := buildHotfix(l, "bad")
	l.Must(open(id, 0))
	l.Must(fail(id, api.Cause_CAUSE_VERDICT))
	wantShippable(l, "next", true)

	shipHotfix(l, "first")
	shipHotfix(l, "second")
	if h := newestHotfix(l); h.OnTopOf != "tip" || h.Live != "live" {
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
			reportHotfix(l, &api.HotfixReport{Commit: "tip", Base: "untried"})
		},
		"no longer run build": func(l *Log) { shipped(l, "by hand"); buildHotfix(l, "fix") },
		"an operator froze":   func(l *Log) { l.Time += time.Second; l.Must(freezeOf("stop")); buildHotfix(l, "fix") },
		"called it off":       func(l *Log) { l.Must(hotfixOrder(&api.HotfixRequest{End: true})) },
		"have lost":           func(l *Log) { keptAndThawed(l, restoredAfter(l, func() {})) },
	} {
		l := withLiveCommit(t)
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
