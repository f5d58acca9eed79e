package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// remembered ends a rollout as a leader does, and returns the id of its release.
func remembered(l *Log, rollout string) string {
	release, success := l.Svc().Running().Release.Id, succeed(rollout, int(l.Svc().Running().HostCount))
	success.GetSucceed().Remember = true
	l.Must(success)
	return release
}

// shipMany returns the ids of n releases, whose builds are called prefix0, prefix1 and so on.
func shipMany(l *Log, prefix string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, remembered(l, opened(l, fmt.Sprint(prefix, i))))
	}
	return ids
}

func nameOld(stage uint32, release string) *api.Command {
	return &api.Command{Kind: &api.Command_NameOldRelease{NameOldRelease: &api.NameOldRelease{Stage: stage, Release: release}}}
}

func names(l *Log, release string) bool {
	return slices.Contains(fleet.Partition(l.Svc().Goal).Scopes(), fleet.Scope{Release: release})
}

func TestAGoalNamesAnOldReleaseThatAHostAsksFor(t *testing.T) {
	l := New(t, 3, nil)
	old := shipMany(l, "v", 20)[0]
	if names(l, old) {
		t.Fatal("it is named before any host has asked")
	}
	l.Must(nameOld(0, old))
	rejected(l, nameOld(0, old), "cannot name")
	rejected(l, nameOld(1, old), "cannot name")
	next := opened(l, "next")
	during := l.Svc().Goal
	remembered(l, next)
	if revoked := fleet.Revoked(during, l.Svc().Goal); revoked != nil || !names(l, old) || fleet.MayExtend(l.Svc().Goal, fleet.Scope{Release: old}) {
		t.Errorf("a success revokes %v, and leaves %v", revoked, l.Svc().Goal.OlderGood)
	}
}

func TestAnOldReleaseThatWasTakenBackIsNeverNamed(t *testing.T) {
	for name, history := range map[string]func(l *Log) string{
		"it failed": func(l *Log) string {
			id := opened(l, "old")
			l.Must(fail(id, api.Cause_CAUSE_VERDICT))
			l.Must(liftBar("old"))
			return l.Svc().Rollout(id).Release.Id
		},
		"it was withdrawn": func(l *Log) string {
			old := remembered(l, opened(l, "old"))
			l.Must(rollback())
			l.Must(liftBar("old"))
			return old
		},
		"its build was barred much later": func(l *Log) string {
			old := remembered(l, opened(l, "old"))
			shipMany(l, "between", 7)
			l.Must(fail(opened(l, "old"), api.Cause_CAUSE_VERDICT))
			l.Must(liftBar("old"))
			return old
		},
		"an earlier version has it on record": func(l *Log) string { return l.Svc().Rollout(shipped(l, "old")).Release.Id },
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			shipMany(l, "first", 1)
			old := history(l)
			shipMany(l, "later", 7)
			rejected(l, nameOld(0, old), "cannot name")
		})
	}
}

func TestABarWaitsForThePermitsOfANamedRelease(t *testing.T) {
	l := New(t, 3, nil)
	old := shipMany(l, "v", 8)[0]
	l.Must(nameOld(0, old))
	setEnv(l, "MODE", "other")
	verdict := fail(opened(l, "v0"), api.Cause_CAUSE_VERDICT)
	verdict.Service, verdict.At = l.Svc().Name(), l.Stamp()
	if revoked := l.Revokes(verdict); !slices.Contains(revoked, fleet.Scope{Release: old}) {
		t.Errorf("the verdict revokes only %v", revoked)
	}
	if l.Must(verdict); names(l, old) {
		t.Error("the goal names a release whose build is barred")
	}
}

func TestAnOldReleaseWithARevertedCommitIsNotNamed(t *testing.T) {
	l := reverting(t, 10)
	ship := func(commit string) string {
		l.Built(commit)
		id := l.Must(&api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: l.Svc().CommitByID(commit).Seq}}}).Rollout
		l.Must(open(id, 0))
		return remembered(l, id)
	}
	var ids []string
	for i := range 9 {
		l.Merge(fmt.Sprint("c", i))
		ids = append(ids, ship(fmt.Sprint("c", i)))
	}
	l.Must(nameOld(0, ids[1]))
	observe(l, &api.Commit{Id: "revert", Reverts: []string{"c1"}})
	rejected(l, nameOld(0, ids[2]), "cannot name")
	if ship("revert"); names(l, ids[1]) {
		t.Error("the goal still names a release with the reverted commit")
	}
	l.Must(nameOld(0, ids[0]))
}

func TestAnOldReleaseIsNamedOnlyInAStageWhereItSucceeded(t *testing.T) {
	l := New(t, 3, nil)
	both := shipMany(l, "both", 1)[0]
	inStages(l, 2)
	first := shipMany(l, "first", 7)[0]
	rejected(l, nameOld(1, first), "cannot name")
	l.Must(nameOld(0, first))
	l.Must(nameOld(0, both))
	if names(l, first) {
		t.Error("the last stage may run it too")
	}
}

func TestNamedReleasesTakeTurnsOnceThereAreTooMany(t *testing.T) {
	l := New(t, 3, nil)
	ids := shipMany(l, "v", 20)
	for _, id := range ids[:8] {
		l.Must(nameOld(0, id))
	}
	rejected(l, nameOld(0, ids[8]), "cannot name")
	l.Time += 10 * time.Second
	if l.Must(nameOld(0, ids[8])); names(l, ids[0]) || !names(l, ids[1]) || !names(l, ids[8]) {
		t.Errorf("of %v the goal names %v", ids, l.Svc().Goal.OlderGood)
	}
}
