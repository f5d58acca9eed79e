package state_test

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// wantNoTreeWithout fails if a tree that may ship has one commit and lacks another.
func wantNoTreeWithout(l *Log, dependant, need string) {
	l.T.Helper()
	for _, e := range l.Svc().Line() {
		has := func(id string) bool { return l.Svc().CommitByID(id).Seq <= e.Seq && !slices.Contains(e.Lacks, id) }
		if e.MayShip() && has(dependant) && !has(need) {
			l.T.Errorf("the tree of %s has %s, and lacks %s", e.Id, dependant, need)
		}
	}
}

func TestANeedThatWasRevertedIsMetOnlyByTheCommitThatBringsItBack(t *testing.T) {
	for _, order := range [][]string{{"use", "undo", "other", "redo"}, {"undo", "use", "other", "redo"}, {"undo", "redo", "use", "other"}} {
		for _, first := range []*api.Commit{{Id: "schema"}, {Id: "merge", Merged: []string{"schema"}}} {
			l := reverting(t, 10)
			observe(l, first)
			l.Built(first.Id)
			shipByTrain(l, first.Id)
			for _, id := range order {
				observe(l, map[string]*api.Commit{
					"use": {Id: id, DependsOn: []string{"schema"}}, "other": {Id: id},
					"undo": {Id: id, Reverts: []string{"schema"}}, "redo": {Id: id, Reverts: []string{"undo"}},
				}[id])
			}
			wantNoTreeWithout(l, "use", "redo")

			l.Must(holdOrder("redo"))
			l.Merge("later")
			wantNoTreeWithout(l, "use", "redo")

			l.Must(freeOrder("redo"))
			if head := l.Entry("later"); !head.MayShip() || len(head.Lacks) > 0 {
				t.Errorf("in the order %v, the newest tree lacks %v once nothing is held", order, head.Lacks)
			}
		}
	}
}
