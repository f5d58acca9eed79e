package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func tipReport(seen *api.ObserveCommitsRequest) *api.Command {
	return &api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}}
}

func acceptOrder(tip string) *api.Command {
	return &api.Command{By: "ada", Kind: &api.Command_AcceptTip{AcceptTip: &api.CommitOrder{Commit: tip}}}
}

func TestOnlyATipThatWaitsCanBeAccepted(t *testing.T) {
	l := withLive(t)
	l.Merge("head")
	if l.Do(acceptOrder("rewritten")).Err == nil {
		t.Error("a tip was accepted that no builder has seen")
	}
	for _, tip := range []string{"rewritten", "busy"} {
		l.Must(tipReport(&api.ObserveCommitsRequest{After: "head", Doubted: true, Tip: tip}))
	}
	if why := l.Svc().ExplainWaitingTip(); !strings.Contains(why, "`fleetwave accept busy --service "+l.Svc().Name()+"`") {
		t.Errorf("the wait is shown as %q", why)
	}
	if l.Do(acceptOrder("another")).Err == nil || l.Svc().AcceptedTip != "" {
		t.Error("another tip was accepted")
	}
	if l.Must(acceptOrder("rewritten")); l.Svc().AcceptedTip != "rewritten" || l.Svc().CommitByID("head").Dropped {
		t.Errorf("the accepted tip is %q, and the head is %v", l.Svc().AcceptedTip, l.Svc().CommitByID("head"))
	}
}

func TestAnOrderDoesNotOutlastItsWait(t *testing.T) {
	for name, end := range map[string]*api.Command{
		"the branch returns": {Kind: &api.Command_BranchRead{BranchRead: &api.Done{}}},
		"it moves on":        tipReport(&api.ObserveCommitsRequest{After: "head", Commits: []*api.Commit{{Id: "next"}}}),
	} {
		l := withLive(t)
		l.Merge("head")
		l.Must(tipReport(&api.ObserveCommitsRequest{After: "head", Doubted: true, Tip: "stale"}))
		l.Must(acceptOrder("stale"))
		if l.Must(end); l.Svc().AcceptedTip != "" || l.Svc().WaitForTip() != "" || l.Do(acceptOrder("stale")).Err == nil {
			t.Errorf("after %s, %q is accepted, and the train waits for %q", name, l.Svc().AcceptedTip, l.Svc().WaitForTip())
		}
	}
}

func TestOneOrderCoversEveryBatchOfARewrite(t *testing.T) {
	l := withLive(t)
	l.Merge("head")
	l.Must(tipReport(&api.ObserveCommitsRequest{After: "head", Doubted: true, Tip: "second"}))
	l.Must(acceptOrder("second"))
	l.Must(tipReport(&api.ObserveCommitsRequest{After: "head", Rewritten: true, Partial: true, Commits: []*api.Commit{{Id: "first"}}}))
	if l.Svc().AcceptedTip != "second" {
		t.Error("the rest would need another order")
	}
	l.Must(tipReport(&api.ObserveCommitsRequest{After: "first", Commits: []*api.Commit{{Id: "second"}}}))
	if l.Must(acceptOrder("second")); l.Svc().AcceptedTip != "" {
		t.Error("the order is still in force")
	}
}
