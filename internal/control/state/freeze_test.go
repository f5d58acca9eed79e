package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func thawOf(replaceHotfix bool) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: replaceHotfix}}}
}

func freezeOf(reason string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: reason}}}
}

func TestAThawMustBeToldToReplaceAHotfix(t *testing.T) {
	l := New(t, 1, nil)
	shipCommit(l, "base")
	l.Must(freezeOf("main is broken"))
	hotfix := opened(l, "hotfix")
	rejected(l, thawOf(false), "--replace-hotfix")
	l.Must(succeed(hotfix, 1))
	l.Merge("lacks-the-fix", "has-the-fix")
	l.Built("lacks-the-fix")
	rejected(l, thawOf(false), "--replace-hotfix")
	l.Must(thawOf(true))
	if l.Svc().Shippable(l.Svc().CommitByID("lacks-the-fix")) {
		t.Error("a commit from before the thaw's head can replace the hotfix")
	}
}

func TestABuildThatIsShippedByItsIdKeepsItsCommit(t *testing.T) {
	l := New(t, 1, nil)
	shipCommit(l, "old")
	old := l.Svc().Stable()
	shipCommit(l, "new")
	l.Must(freezeOf("going back"))
	order := Start(old.Commit)
	order.GetStartRollout().Reason = "the new one is slow"
	r := l.Svc().Rollout(l.Must(order).Rollout)
	if said := l.Audit()[len(l.Audit())-1].What; r.Release.Commit != old.Commit || r.Reason == "" || !strings.HasSuffix(said, r.Reason) {
		t.Errorf("the rollout is %v, and the audit record says %q", r, said)
	}
	l.Must(thawOf(false))
}
