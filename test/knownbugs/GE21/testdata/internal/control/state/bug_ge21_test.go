package state_test

import (
	"testing"

	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugGE21AKeepBeforeAnyBuilderHasReportedPutsTheFloorAtTheHead(t *testing.T) {
	id := func(word string) string { return BuildID(word)[:40] }
	l := New(t, 1, nil)
	shipCommit(l, "base")
	kept(l, restoredAfter(l, func() { shipCommit(l, "live") }))
	l.Merge(id("live"), id("sound"), id("broken"))
	if l.Svc().BelowFloor(l.Svc().CommitByID(id("sound"))) {
		t.Error("the sound commit cannot ship without the broken one")
	}
}
