package state_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// These tests lose orders that change no goal, or that the last goal shows only in part.

func TestACommitThatWasWaivedInALostOrderDoesNotRun(t *testing.T) {
	for _, result := range []api.SingleRun_Result{api.SingleRun_RESULT_DONE, api.SingleRun_RESULT_SKIPPED} {
		l := newMigrations(t)
		l.Merge("b")
		l.Built("b")
		last := restoredAfter(l, func() { l.Must(resolveOf("", result, "b")) })
		keptAndThawed(about(l, migrations), last)
		rejected(l, departure(l, "b"), "any run that a restore has lost")
	}
}

func TestARunGoesOnAfterAnOverruleThatLostNoGoal(t *testing.T) {
	l := newMigrations(t)
	l.Merge("b")
	l.Built("b")
	running, last := permitted(l, "b"), l.Svc().Goal
	l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByOperator: true}))
	keptAndThawed(l, last)
	l.Must(succeed(running, 1))
}

func TestARunThatSucceededAfterTheBackupKeepsItsOutcome(t *testing.T) {
	l := newMigrations(t)
	l.Merge("b")
	l.Built("b")
	running := permitted(l, "b")
	last := restoredAfter(l, func() { l.Must(succeed(running, 1)) })
	keptAndThawed(about(l, migrations), last)
	if r := l.Svc().Rollout(running); r.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || !l.Svc().HasRun(r.Release) {
		t.Errorf("it has ended as %v", r.Ending)
	}
}

func TestADeletionDoesNotForgetThatRunsMayBeLost(t *testing.T) {
	deletion := func() *api.Command { return &api.Command{Kind: &api.Command_DeleteService{}} }
	for _, byKeep := range []bool{false, true} {
		l := about(New(t, 3, nil), migrations)
		l.Must(applyOnce(byKeep))
		last := restoredAfter(l, func() { l.Must(deletion()) })
		if about(l, migrations); byKeep {
			keptAndThawed(l, last)
		} else {
			l.Must(deletion())
		}
		l.Must(applyOnce(true))
		l.Merge("a")
		l.Built("a")
		rejected(l, departure(l, "a"), "any run that a restore has lost")
	}
}

func TestAFreezeThatWasOrderedDuringAnotherOutlastsARestore(t *testing.T) {
	for _, second := range []*api.Command{fleetFreeze("bob", 0), freezeOf("an incident")} {
		l := withLiveCommit(t)
		l.Must(fleetFreeze("ann", time.Hour))
		keptAndThawed(l, restoredAfter(l, func() { l.Must(second) }))
		l.Must(fleetThaw(l, false))
		wantFrozenFor(l, "it was frozen when")
	}
}

// drained takes a host through a drain. It has no end if its length is zero.
func drained(l *Log, host string, length time.Duration) {
	order := change(host, api.ChangeNodeRequest_ACTION_DRAIN)
	order.GetChangeNode().Reason, order.GetChangeNode().ForMs = "a repair", length.Milliseconds()
	l.Must(order)
	turn := &api.ChangeTurns{Drain: fleet.EncodeHosts(roaring.BitmapOf(l.Node(host).Number))}
	l.Must(&api.Command{Kind: &api.Command_ChangeTurns{ChangeTurns: turn}})
}

func TestADrainThatALostOrderHasProlongedDoesNotEnd(t *testing.T) {
	l := withStable(t, 3)
	drained(l, "h1", time.Minute)
	kept(l, restoredAfter(l, func() { drained(l, "h1", 0) }))
	if drain := l.Node("h1").Drain; drain == nil || drain.UntilFleetMs != 0 {
		t.Errorf("its drain is %v", drain)
	}
}

func TestAForgottenHostThatWasDrainedComesBackDrained(t *testing.T) {
	l := withStable(t, 3)
	var newer *api.Node
	kept(l, restoredAfter(l, func() {
		l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "newer", Region: "a"})
		newer = l.Node("newer")
		drained(l, "newer", 0)
	}))
	if l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: newer}}); l.Node("newer") == nil || l.Node("newer").Drain == nil {
		t.Errorf("its record is %v", l.Node("newer"))
	}
}

func TestKeepRollsNoLaterServiceBack(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	goals := restoredChain(l, func() { about(l, ServiceName).Must(rollbackBy(&api.RollbackRequest{Alone: true})) })
	for _, service := range chainOfThree {
		keptAndThawed(about(l, service), goals[service])
	}
	if svc := about(l, "ui").Svc(); svc.DueRollback != nil || svc.Stranded() == "" {
		t.Errorf("ui owes %v, and is stranded by %q", svc.DueRollback, svc.Stranded())
	}
}

func TestAChoiceAtKeepTakesNoSecretBack(t *testing.T) {
	for name, choice := range map[string]*api.KeepRequest{"the record": {Recorded: true}, "a build": {Build: BuildID("v1")}} {
		t.Run(name, func(t *testing.T) {
			l := withPasswords(t)
			l.Must(setSecret("main", "main-2"))
			l.Must(keepOf(restoredAfter(l, func() {
				rotated(l, "main-3")
				shipped(l, "v2")
			}), choice))
			if wantRunning(l, "v1/main-3"); isDue(l) {
				t.Error("an older version is about to roll out")
			}
			thawIfFrozen(l)
			shipped(l, "v3")
			wantRunning(l, "v3/main-3")
		})
	}
}

func TestKeepRefusesTheBuildOfATryout(t *testing.T) {
	l := withStable(t, 4)
	tried(l)
	l.Svc().Build(BuildID("pr")).ForShip = false // A builder has registered it.
	rejected(l, keepOf(restoredAfter(l, func() {}), &api.KeepRequest{Build: BuildID("pr")}), "unmerged code")
}

func TestReadersAreKeptBeforeTheirData(t *testing.T) {
	l := withDataBeforeItsReader(t)
	last := restoredAfter(l, func() {})
	rejected(about(l, "model"), keepOf(last, &api.KeepRequest{}), "fleetwave keep leaf")
}

func TestNoCommitReplacesAHotfixWhoseRecordIsLost(t *testing.T) {
	l := withLiveCommit(t)
	keptAndThawed(l, restoredAfter(l, func() { shipHotfix(l, "fix") }))
	rejected(l, thawOf(false), "--replace-hotfix")
}

func TestALabelThatIsGivenAfterARestoreLeavesTheNewerOnesOfTheCertificate(t *testing.T) {
	l := New(t, 1, nil)
	var certified *api.Node
	restoredAfter(l, func() {
		l.Must(labelled("h1", "tier", "web"))
		l.Must(labelled("h1", "owner", "ads"))
		certified = l.Node("h1")
	})
	l.Must(labelled("h1", "owner", "search"))
	if labels := l.LostLabels(certified).GetSetLabels(); labels["tier"] != "web" || labels["owner"] != "search" {
		t.Fatalf("it is to have %v", labels)
	}
	if l.Must(&api.Command{Kind: &api.Command_ChangeNode{ChangeNode: l.LostLabels(certified)}}); l.LostLabels(certified) != nil {
		t.Error("they are given again")
	}
}

func TestTheBuildOfATryoutThatARestoreHasLostDoesNotShip(t *testing.T) {
	l := withStable(t, 4)
	keptAndThawed(l, restoredAfter(l, func() {}))
	l.Must(&api.Command{Kind: &api.Command_RecoverBuild{RecoverBuild: &api.Build{Id: BuildID("pr"), ForTryout: true}}})
	rejected(l, Start("pr"), "unmerged code")
	l.Publish("pr") // An operator has uploaded the very files.
	l.Must(Start("pr"))
}

func TestAChoiceAtKeepThatTakesHostsOffALostHotfixLeavesTheServiceFrozen(t *testing.T) {
	l := withLiveCommit(t)
	l.Must(keepOf(restoredAfter(l, func() { shipHotfix(l, "fix") }), &api.KeepRequest{Recorded: true, Thaw: true}))
	wantFrozenFor(l, "off the hotfix")
}

func TestARunThatARestoreHasInterruptedMayStillBeAtWork(t *testing.T) {
	for _, hasGoal := range []bool{true, false} {
		l := newMigrations(t)
		l.Merge("b")
		l.Built("b")
		permitted(l, "b")
		last := restoredAfter(l, func() {})
		if !hasGoal {
			last = nil
		}
		keptAndThawed(about(l, migrations), last)
		if run := l.Svc().SingleRun; run.OverByFleetMs <= l.Now().FleetMs || run.HostNumber != 1 {
			t.Errorf("the run is %v", run)
		}
	}
}

func TestAfterKeepTheFloorStopsAtTheHostsCommitOnceThatIsReported(t *testing.T) {
	id := func(word string) string { return BuildID(word)[:40] }
	for _, rolledBack := range []bool{false, true} {
		l := New(t, 1, nil)
		shipCommit(l, "base")
		kept(l, restoredAfter(l, func() { shipCommit(l, "live") }))
		if rolledBack {
			l.Must(rollback())
		}
		l.Merge(id("live"), id("sound"), id("broken"))
		if l.Svc().BelowFloor(l.Svc().CommitByID(id("sound"))) != rolledBack {
			t.Errorf("after a rollback: %t; the floor is at %d", rolledBack, l.Svc().FloorSeq)
		}
	}
}

func TestADrainedHostThatHasEnrolledAgainStaysDrainedThroughARestore(t *testing.T) {
	l := withStable(t, 3)
	drained(l, "h1", 0)
	var again *api.Node
	var list *api.MemberList
	restoredAfter(l, func() {
		l.Must(change("h1", api.ChangeNodeRequest_ACTION_REVOKE))
		node, err := enrolWith(l, &api.Token{Role: api.Role_ROLE_HOST}, &api.Node{Name: "h1", Region: l.Node("h1").Region, Address: "new:1", PublicKey: Hash("new")})
		if err != nil {
			t.Fatal(err)
		}
		again, list = node, l.MemberList()
	})
	l.Must(&api.Command{Kind: &api.Command_MergeMemberList{MergeMemberList: list}})
	l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: again}})
	if n := l.Node("h1"); n.Address != "new:1" || n.Drain == nil {
		t.Errorf("its record is %v", n)
	}
}
