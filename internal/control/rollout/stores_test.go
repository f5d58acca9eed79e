package rollout_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestABuildThatWasLostInARestoreIsTakenBackForAWeek(t *testing.T) {
	r, id := newRig(t, 3, nil), statetest.BuildID("running")
	before := r.Catalogue().History
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true}}})
	if r.Catalogue().History == before {
		t.Error("the catalogue does not show the stores that entries were lost")
	}
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{id}, Forgotten: []*api.Build{
		{Id: "nonsense", Service: service}, {Id: statetest.BuildID("other"), Service: "other"}, {Id: id, Service: service},
	}})
	r.leader.Inventory("store-b", &api.Inventory{Builds: []string{id}})
	r.runFor(time.Second)
	if len(r.Svc().Builds) != 1 {
		t.Fatalf("the builds are %v", r.Svc().Builds)
	}
	for i := range 20 {
		r.Publish(fmt.Sprint("v", i))
	}
	if b := r.Svc().Build(id); b.GetReady() == nil {
		t.Fatalf("the build is %v", b)
	}
	r.Time += 8 * 24 * time.Hour
	if r.Publish("last"); r.Svc().Build(id) != nil {
		t.Error("the build is kept for ever")
	}
}

func TestABuildDoesNotBecomeReadyOnTheWordOfAStoreThatIsGone(t *testing.T) {
	r := newRig(t, 3, nil)
	id := r.Register("v1")
	holds := &api.Inventory{Builds: []string{id}}
	r.leader.Inventory("store-a", holds)
	r.runFor(time.Second)
	r.leader.StoreLost("store-a")
	r.leader.Inventory("store-b", holds)
	if r.runFor(time.Second); r.Svc().Build(id).Ready != nil {
		t.Fatal("the build is ready")
	}
	r.leader.Inventory("store-a", holds)
	if r.runFor(time.Second); r.Svc().Build(id).Ready == nil {
		t.Error("the build is not ready, although the store is back")
	}
}

func TestABuildStaysReadyThroughAShortAbsenceOfAStoreButNotALongOne(t *testing.T) {
	r := newRig(t, 3, nil)
	id := r.Publish("v1")
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{id}})
	r.leader.StoreLost("store-b")
	if r.runFor(20 * time.Second); r.Svc().Build(id).Ready == nil {
		t.Fatal("a short absence has cost the build its readiness")
	}
	r.leader.StoreLost("store-b") // It connected, and was gone again before it had said anything.
	if r.runFor(20 * time.Second); r.Svc().Build(id).Ready != nil {
		t.Fatal("the build is still ready")
	}
	r.elect()
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{id}})
	if r.runFor(time.Second); r.Svc().Build(id).Ready != nil || len(r.Svc().Build(id).AbsentStores) != 1 {
		t.Errorf("under the next leader the build is %v", r.Svc().Build(id))
	}
}

func TestTheStatusNamesAStableBuildThatNoStoreHas(t *testing.T) {
	r := newRig(t, 3, nil)
	v1 := r.ship("v1")
	r.ending(v1)
	r.leader.Inventory("store-a", &api.Inventory{})
	r.leader.StoreLost("store-b")
	if r.runFor(time.Minute); r.leader.Status(r.Svc()).LostBuild != "" {
		t.Error("the build is called lost, although a store that had it has not been heard")
	}
	r.leader.Inventory("store-b", &api.Inventory{})
	if r.runFor(time.Second); r.leader.Status(r.Svc()).LostBuild != v1.Release.Build {
		t.Error("the build is not called lost")
	}
}

func TestANewLeaderDoesNotCountAStoresAbsenceFromTheBeginning(t *testing.T) {
	r := newRig(t, 3, nil)
	id := r.Publish("v1")
	holds := &api.Inventory{Builds: []string{id}}
	leads := func() {
		r.elect()
		r.leader.StoreLost("store-b")
		r.leader.Inventory("store-a", holds)
		r.runFor(20 * time.Second)
	}
	leads()
	if leads(); r.Svc().Build(id).Ready != nil {
		t.Fatal("the build is still ready")
	}
	r.leader.Inventory("store-b", holds)
	r.runFor(time.Second)
	if leads(); r.Svc().Build(id).Ready == nil {
		t.Error("an absence that has ended counts towards the next")
	}
}

func TestABuildThatAStoreIsCheckingIsNeitherReadyNorLost(t *testing.T) {
	r := newRig(t, 3, nil)
	v1 := r.ship("v1")
	r.ending(v1)
	id := v1.Release.Build
	r.leader.Inventory("store-a", &api.Inventory{Unchecked: []string{id}})
	r.leader.Inventory("store-b", &api.Inventory{Unchecked: []string{id}})
	r.runFor(2 * time.Minute)
	if b := r.Svc().Build(id); b.Ready != nil || b.Lost != nil || r.leader.Status(r.Svc()).LostBuild != "" || !r.leader.InSomeStore(id) {
		t.Errorf("the build is %v, and the status calls %q lost", b, r.leader.Status(r.Svc()).LostBuild)
	}
}

func TestBuildsThatAStolenStoreMadeUpMakeWayOnceItIsRevoked(t *testing.T) {
	r, id := newRig(t, 3, nil), statetest.BuildID("running")
	for i := range 500 {
		r.Must(&api.Command{Kind: &api.Command_RecoverBuild{RecoverBuild: &api.Build{Id: statetest.BuildID(fmt.Sprint(i))}}})
	}
	r.leader.Inventory("store-b", &api.Inventory{Builds: []string{id}, Forgotten: []*api.Build{{Id: id, Service: service}}})
	r.Must(&api.Command{Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: "store-a", Action: api.ChangeNodeRequest_ACTION_REVOKE, Reason: "stolen"}}})
	if r.runFor(time.Second); r.Svc().Build(id) == nil {
		t.Error("the honest store's build is not taken back")
	}
}

func TestNoRolloutOpensOnTheLastWordOfAStoreThatIsGone(t *testing.T) {
	r := newRig(t, 3, nil)
	holds := &api.Inventory{Builds: []string{r.Publish("v1")}}
	r.leader.Inventory("store-a", holds)
	r.leader.StoreLost("store-b")
	r.ship("v1")
	if r.runFor(10 * time.Second); len(r.Svc().Latest().Waves) > 0 {
		t.Fatal("a wave has opened")
	}
	r.leader.Inventory("store-b", holds)
	if r.runFor(10 * time.Second); len(r.Svc().Latest().Waves) == 0 {
		t.Error("no wave has opened, although the store is back")
	}
}

func TestTheLastWordOfAStoreThatIsGoneLetsNoOtherRetire(t *testing.T) {
	r := newRig(t, 3, nil)
	holds := &api.Inventory{Builds: []string{r.Publish("v1")}}
	r.leader.Inventory("store-a", holds)
	if r.leader.StoreLost("store-b"); r.leader.OnlyCopyInReach("store-a", r.Services()) == nil {
		t.Error("the last holder may go")
	}
	if r.leader.OnlyCopyInReach("store-b", r.Services()) != nil {
		t.Error("the lost store may not go")
	}
	if r.leader.Inventory("store-b", holds); r.leader.OnlyCopyInReach("store-a", r.Services()) != nil {
		t.Error("one of two holders may not go")
	}
}

func TestTheLastHolderOfAForgottenServicesBuildMayNotRetire(t *testing.T) {
	r := newRig(t, 3, nil)
	keeps := &api.Inventory{Forgotten: []*api.Build{{Id: "lost", Service: "web"}}}
	if r.leader.Inventory("store-a", keeps); r.leader.OnlyCopyInReach("store-a", r.Services()) == nil {
		t.Error("the last holder may go")
	}
	if r.leader.Inventory("store-b", keeps); r.leader.OnlyCopyInReach("store-a", r.Services()) != nil {
		t.Error("one of two holders may not go")
	}
}

func TestAStoppedStoreMayAloneHaveTheBuildsOfAForgottenService(t *testing.T) {
	r := newRig(t, 3, nil)
	if err := r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Service: "web", GoalEpoch: 9}}}); err != nil {
		t.Fatal(err)
	}
	if r.leader.StoreLost("store-a"); r.leader.MayAloneHave("store-a") != "web" {
		t.Error("it may go, although no other store has any")
	}
	r.leader.Inventory("store-b", &api.Inventory{Forgotten: []*api.Build{{Id: "lost", Service: "web"}}})
	if r.leader.MayAloneHave("store-a") != "" {
		t.Error("it may not go, although another store has them")
	}
}
