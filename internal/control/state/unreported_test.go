package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestABuildHasItsCommitBeforeItsBuilderHasReported(t *testing.T) {
	for _, orders := range [][]*api.Command{{Start("risky"), holdOrder("risky")}, {holdOrder("risky"), Start("risky")}} {
		l := withLive(t)
		l.Merge("risky")
		build := l.Publish("risky")
		l.Svc().CommitByID("risky").Storing = build
		if l.Must(orders[0]); l.Do(orders[1]).Err == nil {
			t.Errorf("%v was confirmed after %v", orders[1], orders[0])
		}
	}
}

func TestABuildThatLeavesACommitOutIsNotShippedByItsID(t *testing.T) {
	tree := &api.Tree{Commit: "later", Without: []string{"risky"}}
	for name, note := range map[string]func(l *Log, c *api.Commit, build string){
		"reported": func(l *Log, _ *api.Commit, _ string) { l.BuiltAs("later", "partial") },
		"unfinished": func(l *Log, c *api.Commit, build string) {
			upload := &api.RegisterBuildRequest{Build: build, Commit: c.Id, Attempt: c.Rebuilds + 1}
			l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: upload}})
		},
		"abandoned, and no longer wanted": func(l *Log, c *api.Commit, build string) {
			upload := &api.RegisterBuildRequest{Build: build, Commit: c.Id, Attempt: c.Rebuilds + 1, Tree: tree}
			l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: upload}})
			l.Must(freeOrder("risky"))
		},
		"a probe": func(l *Log, c *api.Commit, build string) {
			c.Probe, c.ProbeBaseSeq = &api.BuildResult{Build: build}, l.Svc().ShippedSeq
		},
		"a trial's": func(_ *Log, c *api.Commit, build string) {
			c.Trial = &api.Trial{Last: &api.Round{Suspect: &api.Round_Side{Build: build, Tree: tree}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := withLive(t)
			l.Merge("risky", "later")
			l.Must(holdOrder("risky"))
			note(l, l.Svc().CommitByID("later"), l.Publish("partial"))
			if err := l.Do(Start("partial")).Err; err == nil || !strings.Contains(err.Error(), "leaves out a commit") {
				t.Errorf("the answer is %v", err)
			}
		})
	}
}

func TestHoldingARewordedLiveCommitTakesItOffNoHost(t *testing.T) {
	l := withLive(t)
	forcePush(l, "sound", titled("reworded", "other words"), titled("later", "later"))
	l.Must(holdOrder("reworded"))
	if l.Built("later"); mayShip(l, "later") {
		t.Error("a release may lack it")
	}
}
