package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// overruled returns a fleet that runs the commit c1, and whose log an operator has vouched for. Its relay has a goal that is so many epochs
// ahead of the log's. The member list has that relay, and perhaps others.
func overruled(t *testing.T, ahead uint64, relays ...string) *rig {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}})
	for _, name := range relays {
		r.Enrol(api.Role_ROLE_RELAY, &api.Node{Name: name, Region: "a"})
	}
	r.land("c1")
	r.untilShipped("c1")
	r.runFor(time.Second)
	epoch := r.goal.Epoch
	r.lie = func(a *api.Aggregate) { a.GoalEpoch = epoch + ahead }
	r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByOperator: true}}})
	r.elect()
	return r
}

func TestTheLeaderNeverKeepsByItself(t *testing.T) {
	r := overruled(t, 0, "relay")
	r.land("c2")
	if r.runFor(time.Minute); r.Svc().Loss == nil {
		t.Fatal("the word of a relay, which may have got its goal from this very log, has ended the wait")
	}
	r.order(&api.Command{By: "ann", LastGoal: r.goal, Kind: &api.Command_Keep{Keep: &api.KeepRequest{Thaw: true}}})
	r.untilShipped("c2")
}

func TestHostsGetNoGoalAndNoPermitWhileARelayMayHaveANewerGoal(t *testing.T) {
	for name, r := range map[string]*rig{"it has": overruled(t, 1, "relay"), "it is silent": overruled(t, 0, "relay", "silent")} {
		before := r.goal
		r.land("c2")
		r.runFor(time.Minute)
		if r.goal != before || r.granted(r.Svc().Stable()) || !strings.Contains(r.waitingFor(), "fleetwave keep") {
			t.Fatalf("when %s, hosts have %v, and the service waits for %s", name, r.goal, r.waitingFor())
		}
		r.order(&api.Command{By: "ann", Kind: &api.Command_Keep{Keep: &api.KeepRequest{Recorded: true, Thaw: true}}})
		r.untilShipped("c2")
	}
}

func TestAServiceMayHaveBeenForgottenIfARelayHasItsGoalOrAStoreIsSilent(t *testing.T) {
	r := newRig(t, 1, nil)
	forgotten := func() bool {
		cmd := &api.Command{Service: "web", Kind: &api.Command_ApplyService{}}
		if _, _, err := r.leader.Order(r.Stamp(), cmd); err != nil {
			t.Fatal(err)
		}
		return cmd.Forgotten
	}
	if !forgotten() {
		t.Error("one empty store speaks for the silent ones")
	}
	r.leader.Inventory("store-a", &api.Inventory{})
	if r.leader.Inventory("store-b", &api.Inventory{}); forgotten() {
		t.Error("a service that nobody knows counts as forgotten")
	}
	if err := r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Service: "web", GoalEpoch: 9}}}); err != nil || !forgotten() {
		t.Errorf("a relay's goal counts for nothing: %v", err)
	}
}

func TestRetiringASilentRelayDoesNotEndTheWaitForKeep(t *testing.T) {
	r := overruled(t, 0, "relay", "burnt")
	r.Must(&api.Command{Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{Name: "burnt", Action: api.ChangeNodeRequest_ACTION_RETIRE}}})
	if r.runFor(time.Minute); r.Svc().Loss == nil {
		t.Error("the word of the other, which may be stale, has ended the wait")
	}
}

func TestAPlainKeepMustBringTheNewestGoalThatARelayHas(t *testing.T) {
	r := overruled(t, 2, "relay")
	r.runFor(10 * time.Second)
	for ahead := range uint64(3) {
		keep := &api.Command{
			Service: r.Svc().Name(), LastGoal: &api.Goal{Epoch: r.Svc().Loss.KnownEpoch + ahead}, Kind: &api.Command_Keep{Keep: &api.KeepRequest{}},
		}
		if err := r.leader.CheckLastGoal(keep); (err == nil) != (ahead == 2) {
			t.Errorf("with a goal that is %d ahead of the record: %v", ahead, err)
		}
	}
}

func TestKeepWithoutTheLastGoalSendsNoHostToABuildThatTheStoresHaveDeleted(t *testing.T) {
	r := overruled(t, 1, "relay")
	r.runFor(10 * time.Second)
	keep := &api.Command{Service: r.Svc().Name(), Kind: &api.Command_Keep{Keep: &api.KeepRequest{Recorded: true}}}
	if err := r.leader.CheckLastGoal(keep); err != nil {
		t.Errorf("while the stores have the build: %v", err)
	}

	r.leader.Inventory("store-a", &api.Inventory{})
	r.leader.Inventory("store-b", &api.Inventory{})
	r.runFor(time.Second)
	if err := r.leader.CheckLastGoal(keep); err == nil || !strings.Contains(err.Error(), "no store has") {
		t.Errorf("once they lack it: %v", err)
	}

	keep.LastGoal = &api.Goal{Epoch: r.Svc().Loss.KnownEpoch + 1, Fallback: r.Svc().Stable()}
	if err := r.leader.CheckLastGoal(keep); err != nil {
		t.Errorf("with the last goal, which shows whether hosts have it: %v", err)
	}
}

func TestTheServicesThatOnlyRelaysKnowAreNamed(t *testing.T) {
	r := newRig(t, 1, nil)
	err := r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Service: "web", GoalEpoch: 9}, {Service: "draining"}}})
	if lost := r.leader.LostServices(); err != nil || len(lost) != 1 || lost[0] != "web" {
		t.Errorf("they are %v: %v", lost, err)
	}
}

func TestAServiceThatWasDeletedSinceTheBackupIsNotLost(t *testing.T) {
	r := newRig(t, 1, nil)
	err := r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Service: "web", GoalEpoch: 9, GoalDeleted: true}}})
	if lost := r.leader.LostServices(); err != nil || len(lost) > 0 {
		t.Errorf("they are %v: %v", lost, err)
	}
}

func TestAServiceThatOnlyAStoreKnowsIsLost(t *testing.T) {
	r := newRig(t, 1, nil)
	r.leader.Inventory("store", &api.Inventory{Forgotten: []*api.Build{{Id: "a", Service: "db"}, {Id: "b", Service: service}}})
	if lost := r.leader.LostServices(); len(lost) != 1 || lost[0] != "db" {
		t.Errorf("they are %v", lost)
	}
}

func TestKeepGivesNoTurnWhileTheBoundIsFilledByAHostInMidSwitch(t *testing.T) {
	for name, during := range map[string]func(*rig, *api.Rollout){
		"a rollout": func(r *rig, next *api.Rollout) {
			r.runUntil("some hosts switching", func() bool { return r.serving(next.Release) >= 4 })
		},
		"a rollback": func(r *rig, next *api.Rollout) {
			r.ending(next)
			r.order(withdraw())
			r.runUntil("some hosts going back", func() bool { return r.serving(next.Previous) >= 4 })
		},
	} {
		r, most := newTurnsRig(t, &api.Policy{WavesPercent: []float64{100}, MaxUnavailable: &api.Amount{Hosts: 2}})
		next := r.ship("next")
		during(r, next)
		r.runUntil("two hosts in mid-switch", func() bool { return r.serving(nil) == 2 })
		r.switchTakes = 20 * time.Second
		last := r.goal
		r.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, ByOperator: true}}})
		r.Svc().Loss.KnownEpoch, r.Svc().Loss.FromBackup = 0, true
		r.elect()
		r.order(&api.Command{By: "ann", LastGoal: last, Kind: &api.Command_Keep{Keep: &api.KeepRequest{}}})
		r.runFor(30 * time.Second)
		r.switchTakes = switchTakes
		r.runUntil("every host going back", func() bool { return r.serving(next.Previous) == len(r.hosts) })
		if total, _ := most(); total != 2 {
			t.Errorf("after %s, %d hosts were switching at once", name, total)
		}
	}
}

func TestKeepDoesNotTakeTheRecordsWordThatAStoreHasABuild(t *testing.T) {
	r := overruled(t, 1, "relay")
	for _, store := range r.Svc().Build(r.Svc().Stable().Build).Stores {
		r.leader.Stores.StoreLost(store)
	}
	last := &api.Goal{Epoch: r.Svc().Loss.KnownEpoch + 1}
	for _, choice := range []*api.KeepRequest{{Recorded: true}, {Build: r.Svc().Stable().Build}} {
		keep := &api.Command{Service: r.Svc().Name(), LastGoal: last, Kind: &api.Command_Keep{Keep: choice}}
		if err := r.leader.CheckLastGoal(keep); err == nil || !strings.Contains(err.Error(), "no store in reach") {
			t.Errorf("%v: %v", choice, err)
		}
	}
}

func TestDataIsNotKeptWhileAReaderIsKnownOnlyToRelays(t *testing.T) {
	r := overruled(t, 0, "relay")
	if err := r.leader.Summary("relay", &api.Summary{Aggregates: []*api.Aggregate{{Service: "web", GoalEpoch: 9}}}); err != nil {
		t.Fatal(err)
	}
	keep := &api.Command{Service: r.Svc().Name(), LastGoal: &api.Goal{Readers: []string{"web"}}, Kind: &api.Command_Keep{Keep: &api.KeepRequest{}}}
	if err := r.leader.CheckLastGoal(keep); err == nil || !strings.Contains(err.Error(), "fleetwave keep web") {
		t.Errorf("the answer is %v", err)
	}
}

func TestKeepBringsBackTheBarsThatOnlyAStoreHas(t *testing.T) {
	r := overruled(t, 1, "relay")
	barred, last := statetest.BuildID("barred long ago"), proto.CloneOf(r.goal)
	lifted := fleet.BarDigest(last.Stable.Build)
	bars := &api.ServiceBars{Service: service, Digests: append(fleet.BarDigest(barred), lifted...)}
	r.leader.Inventory("store-c", &api.Inventory{ForgottenBars: []*api.ServiceBars{bars}})
	last.Epoch++
	r.order(&api.Command{By: "ann", LastGoal: last, Kind: &api.Command_Keep{Keep: &api.KeepRequest{}}})
	if r.runFor(time.Second); r.Svc().Barred(barred) == nil || r.Svc().Barred(last.Stable.Build) != nil {
		t.Errorf("the old bars are %x", r.Svc().OldBars)
	}
}

func TestWhatRelaysSayOfALostServiceCountsOnceItIsBackOnRecord(t *testing.T) {
	r := overruled(t, 0, "relay")
	hosts := fleet.EncodeHosts(r.AllHosts())
	healthy := &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: "release"}, Hosts: hosts}
	summary := &api.Summary{PresentHosts: hosts, Aggregates: []*api.Aggregate{{Service: "web", GoalEpoch: 9, Facts: []*api.FactSet{healthy}}}}
	if err := r.leader.Summary("relay", summary); err != nil {
		t.Fatal(err)
	}
	if r.runFor(time.Minute); !r.leader.MayHaveLost("web") || r.leader.MayHaveLost("another") {
		t.Error("it misjudges which services may be lost")
	}
	spec := proto.CloneOf(r.Svc().Spec)
	spec.Name = "web"
	r.Must(&api.Command{Service: "web", Forgotten: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
	if found := r.leader.Reports.Hosts("web", api.Fact_KIND_HEALTHY, "release"); found.GetCardinality() != 3 {
		t.Errorf("the healthy hosts are %v", found)
	}
}

func TestTheLeaderLeavesADrainedHostAloneThatARestoreHasForgotten(t *testing.T) {
	r := overruled(t, 1, "relay")
	last, forgotten := proto.CloneOf(r.goal), fleet.EncodeHosts(roaring.BitmapOf(uint32(len(r.hosts))+1))
	last.Epoch, last.Assignments = last.Epoch+1, []*api.Assignment{{Group: fleet.DrainedGroup, Hosts: forgotten}}
	r.order(&api.Command{By: "ann", LastGoal: last, Kind: &api.Command_Keep{Keep: &api.KeepRequest{}}})
	if r.runFor(time.Minute); r.Svc().DrainedHosts == nil {
		t.Error("it has ended the drain, for lack of an order")
	}
}
