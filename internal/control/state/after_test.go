package state_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func applyAfter(name, branch string, after ...string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_ApplyService{ApplyService: &api.Service{
		Name: name, After: after, Run: &api.Run{Command: []string{"./server"}}, Policy: &api.Policy{WavesPercent: []float64{100}},
		Source: &api.Source{Repository: "repo", Branch: branch, BuildCommand: "make", Output: "out"},
	}}}
}

// about directs the log's next commands to a service.
func about(l *Log, service string) *Log {
	l.OtherService = service
	return l
}

var chainOfThree = []string{ServiceName, "ui", "web"}

func newChain(t *testing.T) *Log {
	l := New(t, 3, nil)
	about(l, "ui").Must(applyAfter("ui", "", ServiceName))
	about(l, "web").Must(applyAfter("web", "", "ui"))
	return l
}

func buildInAll(l *Log, id string) {
	for _, service := range chainOfThree {
		about(l, service).Merge(id)
		l.Built(id)
	}
}

func shipInAll(l *Log, ids ...string) {
	for _, id := range ids {
		buildInAll(l, id)
		for _, service := range chainOfThree {
			takeThroughRollout(about(l, service), id)
		}
	}
}

func startCommit(id string) *api.Command {
	cmd := Start(id)
	cmd.GetStartRollout().Build, cmd.GetStartRollout().Commit = "", id
	return cmd
}

func TestAnOrderThatCouldNotBeKeptIsRefused(t *testing.T) {
	l := newChain(t)
	rejected(about(l, "web"), applyAfter("web", "", "serch"), "no service has that name")
	rejected(l, applyAfter("web", "", "web"), "cannot come after itself")
	rejected(l, applyAfter("web", "", "ui", "ui"), "twice")
	rejected(l, applyAfter("web", "next", "ui"), "which has other commits")
	rejected(about(l, ServiceName), applyAfter(ServiceName, "", "web"), "search after web after ui after search")
	rejected(l, applyAfter(ServiceName, "next"), "first take it out of `after` in ui")

	deletion := func() *api.Command {
		return &api.Command{By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}}
	}
	rejected(about(l, "ui"), deletion(), "first take it out of `after` in web")
	about(l, "web").Must(deletion())
	about(l, "ui").Must(deletion())
}

func TestACommitWaitsForEveryEarlierServiceUntilTheOrderIsRemoved(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a")
	buildInAll(l, "b")
	rejected(about(l, "web"), startCommit("b"), "not yet live in search")

	takeThroughRollout(about(l, ServiceName), "b")
	if ui := about(l, "ui").Svc(); ui.ChangedIndex != l.Index() {
		t.Errorf("the success has not woken the next service")
	}
	rejected(about(l, "web"), startCommit("b"), "not yet live in ui")
	l.Must(applyAfter("web", ""))
	l.Must(startCommit("b"))
}

func followRollbackOf() *api.Command {
	return &api.Command{Kind: &api.Command_FollowRollback{FollowRollback: &api.Done{}}}
}

func TestARollbackTakesTheLaterServicesAlongAndBlamesNone(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	rejected(about(l, ServiceName), startCommit("a"), "take both back with `fleetwave rollback search --to")
	about(l, "ui").Must(freezeOf("a sale"))

	about(l, ServiceName).Must(rollback())
	if l.Svc().Lingering == nil {
		t.Errorf("the hosts go back before those of the later services")
	}
	for _, service := range chainOfThree[1:] {
		about(l, service).Must(followRollbackOf())
		if svc := l.Svc(); svc.Stable().Build != BuildID("a") || len(svc.Bars) > 0 {
			t.Errorf("%s runs %v, and bars %v", service, svc.Stable(), svc.Bars)
		}
	}
	rejected(l, startCommit("b"), "has been rolled back in search")
}

func TestARollbackIsNotRefusedForAServiceThatCannotFollowIt(t *testing.T) {
	l := New(t, 3, nil)
	l.Merge("a", "b")
	l.Built("a", "b")
	takeThroughRollout(l, "a")
	takeThroughRollout(l, "b")
	about(l, "ui").Must(applyAfter("ui", "", ServiceName))
	l.Merge("b")
	l.Built("b")
	takeThroughRollout(l, "b")

	about(l, ServiceName).Must(rollback())
	about(l, "ui").Must(followRollbackOf())
	if svc := l.Svc(); svc.Stable().GetBuild() != BuildID("b") || svc.Stranded() == "" {
		t.Errorf("it runs %v, and is stranded by %v", svc.Stable(), svc.Stranded())
	}
}

func TestARollbackIsFollowedAcrossABuildThatWasShippedByHand(t *testing.T) {
	for name, order := range map[string][]string{"from it": {"b", "by hand"}, "to it": {"by hand", "b"}} {
		t.Run(name, func(t *testing.T) {
			l, back := newChain(t), rollback()
			shipInAll(l, "a")
			for _, id := range order {
				if id == "b" {
					back.GetRollback().To = about(l, ServiceName).Svc().Stable().Rollout
					shipInAll(l, id)
					continue
				}
				shipped(about(l, ServiceName), id)
			}
			rejected(about(l, ServiceName), startCommit("a"), "take both back")
			l.Must(back)
			about(l, "ui").Must(followRollbackOf())
			if svc := l.Svc(); svc.Stable().Commit != "a" || svc.Stranded() != "" {
				t.Errorf("ui runs commit %s, and is stranded by %v", svc.Stable().Commit, svc.Stranded())
			}
		})
	}
}

// restoredChain is restoredAfter, with the last goal of each service.
func restoredChain(l *Log, happen func()) map[string]*api.Goal {
	goals := map[string]*api.Goal{}
	restoredAfter(l, func() {
		happen()
		for _, service := range chainOfThree {
			goals[service] = about(l, service).Svc().Goal
		}
	})
	return goals
}

func rollBackChain(l *Log) {
	about(l, ServiceName).Must(rollback())
	for _, service := range chainOfThree[1:] {
		about(l, service).Must(followRollbackOf())
	}
}

func TestKeepPutsNoServiceAheadOfAnEarlierOne(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a")
	buildInAll(l, "b")
	goals, toB := restoredChain(l, func() {}), &api.KeepRequest{Build: BuildID("b")}
	rejected(about(l, "ui"), keepOf(goals["ui"], toB), "not yet live in search")
	for _, service := range chainOfThree {
		about(l, service).Must(keepOf(goals[service], toB))
	}
}

func TestKeepTakesNoCommitFromUnderALaterService(t *testing.T) {
	for name, back := range map[string]*api.KeepRequest{"a build": {Build: BuildID("a")}, "the record": {Recorded: true}} {
		t.Run(name, func(t *testing.T) {
			l := newChain(t)
			shipInAll(l, "a")
			goals := restoredChain(l, func() { shipInAll(l, "b") })
			rejected(about(l, ServiceName), keepOf(goals[ServiceName], back), "fleetwave keep ui")
			about(l, "web").Must(keepOf(goals["web"], back))
			about(l, "ui").Must(keepOf(goals["ui"], &api.KeepRequest{}))
			rejected(about(l, ServiceName), keepOf(goals[ServiceName], back), "which ui has")
			for _, service := range []string{"ui", ServiceName} { // Builders report the commit again.
				about(l, service).Merge("b")
				rejected(about(l, ServiceName), keepOf(goals[ServiceName], back), "which ui has")
			}
		})
	}
}

func TestAChainGoesBackToItsRecordFromItsEnd(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a")
	goals := restoredChain(l, func() { shipInAll(l, "b") })
	for _, service := range slices.Backward(chainOfThree) {
		about(l, service).Must(keepOf(goals[service], &api.KeepRequest{Recorded: true}))
	}
}

func TestNoCommitIsTakenToBeLiveInAServiceThatAwaitsKeep(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a")
	buildInAll(l, "b")
	takeThroughRollout(about(l, ServiceName), "b")
	goals := restoredChain(l, func() {})
	about(l, "ui").Must(keepOf(goals["ui"], &api.KeepRequest{Thaw: true}))
	rejected(l, startCommit("b"), "not yet live in search")
	about(l, ServiceName).Must(keepOf(goals[ServiceName], &api.KeepRequest{}))
	about(l, "ui").Must(startCommit("b"))
}

func TestARestoreBarsNoBuildThatOnlyFollowedARollback(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	goals := restoredChain(l, func() { rollBackChain(l) })
	for _, service := range chainOfThree {
		about(l, service).Must(keepOf(goals[service], &api.KeepRequest{Thaw: true}))
		svc, atFault := l.Svc(), service == ServiceName
		if barred := svc.Barred(BuildID("b")) != nil; barred != atFault || (svc.FrozenBecause != "") != atFault {
			t.Errorf("%s bars %v, and is frozen because %q", service, svc.Bars, svc.FrozenBecause)
		}
		if was := goals[service]; !slices.Equal(svc.Goal.Withdrawn, was.Withdrawn) {
			t.Errorf("the goal is %v, and was %v", svc.Goal, was)
		}
	}
	rejected(about(l, "ui"), startCommit("b"), "has been rolled back in search")
}

func TestARestoreBarsABuildThatFollowedARollbackAndThenHadItsOwn(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	rollBackChain(l)
	about(l, "web").Must(applyAfter("web", ""))
	goals := restoredChain(l, func() {
		takeThroughRollout(l, "b")
		l.Time += time.Hour
		l.Must(rollback())
	})
	if about(l, "web").Must(keepOf(goals["web"], &api.KeepRequest{})); l.Svc().Barred(BuildID("b")) == nil {
		t.Error("the build may ship again")
	}
}

func TestARollbackOfOneServiceAloneLeavesTheOthersShipping(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	alone := rollback()
	alone.GetRollback().Alone = true
	if about(l, ServiceName).Must(alone); l.Svc().Lingering != nil {
		t.Error("its hosts wait for services that stay")
	}
	rejected(about(l, "ui"), followRollbackOf(), "no rollback to follow")
	if l.Svc().Stranded() != "" {
		t.Errorf("ui is stranded: %s", l.Svc().Stranded())
	}
}

func TestAWithdrawnCommitReturnsOnlyWithWhatBroughtItBack(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	rollBackChain(l)
	about(l, ServiceName).Merge("fix")
	l.Built("fix")
	l.Must(thawOf(false))
	takeThroughRollout(l, "fix")
	mayShip := func(id string) bool { return about(l, "ui").Svc().Shippable(l.Svc().CommitByID(id)) }
	if mayShip("b") {
		t.Error("b may ship in ui, which has yet to hear of its fix")
	}
	l.Merge("fix")
	if l.Built("fix"); mayShip("b") || !mayShip("fix") {
		t.Errorf("b may ship: %t, and its fix: %t", mayShip("b"), mayShip("fix"))
	}
}

func preview(l *Log, cmd *api.Command) (whole *api.RollbackPreview, err error) {
	cmd.Service, cmd.At = l.Svc().Name(), l.Stamp()
	for parts := (&state.Preview{Order: cmd}); whole == nil && err == nil; {
		whole, err = l.ContinuePreview(parts)
	}
	return whole, err
}

func TestAPreviewOfManyServicesIsMadeInParts(t *testing.T) {
	const followers = 20
	l := withFollowers(t, followers, 2)
	about(l, "last").Must(applyAfter("last", "", "later-3", "later-17"))
	before, _ := l.Snapshot()
	cmd := rollback()
	cmd.Service, cmd.At = ServiceName, l.Stamp()
	if whole, err := l.ContinuePreview(&state.Preview{Order: cmd}); whole != nil || err != nil {
		t.Fatalf("the first part gives %v, %v", whole, err)
	}
	whole, err := preview(about(l, ServiceName), rollback())
	if after, _ := l.Snapshot(); err != nil || !bytes.Equal(before, after) || len(whole.Services) != 1+followers || whole.Services[0].Service != ServiceName {
		t.Fatalf("the preview is %v, %v; the state is the same: %t", whole, err, bytes.Equal(before, after))
	}
	for _, change := range whole.Services {
		if change.CommitCount != 1 || change.ToCommit != "c00000" {
			t.Errorf("the preview has %v", change)
		}
	}
}

func TestAPreviewSaysWhatARollbackDoesAndChangesNothing(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	before, _ := l.Snapshot()
	preview, err := preview(about(l, ServiceName), rollback())
	if after, _ := l.Snapshot(); err != nil || !bytes.Equal(before, after) || len(preview.Services) != len(chainOfThree) {
		t.Fatalf("the preview is %v, %v; the state is the same: %t", preview, err, bytes.Equal(before, after))
	}
	rollBackChain(l)
	for i, change := range preview.Services {
		svc := about(l, chainOfThree[i]).Svc()
		if change.Service != svc.Name() || change.ToBuild != svc.Stable().Build || len(change.BarredBuilds) != len(svc.Bars) ||
			change.Freezes != (svc.FrozenBecause != "") || change.CommitCount != 1 || change.Commits[0].Id != "b" {
			t.Errorf("the preview was %v", change)
		}
	}
}
