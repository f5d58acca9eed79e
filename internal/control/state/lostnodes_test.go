package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAHostThatReturnedFromRetirementAfterTheBackupComesBackOnRecord(t *testing.T) {
	lost, l := New(t, 1, nil), New(t, 1, nil)
	lost.Must(change("h1", api.ChangeNodeRequest_ACTION_RETIRE))
	l.Must(change("h1", api.ChangeNodeRequest_ACTION_RETIRE))
	host, err := enrolWith(lost, &api.Token{Role: api.Role_ROLE_HOST}, &api.Node{Name: "h1", Region: "a", Address: "new:1", PublicKey: Hash("new")})
	if err != nil {
		t.Fatal(err)
	}
	l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByOperator: true}))
	l.Must(&api.Command{Kind: &api.Command_MergeMemberList{MergeMemberList: lost.MemberList()}})
	if l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: host}}); l.Revoked(host.PublicKey) || l.Node("h1").Retired {
		t.Errorf("it is shut out: %v", l.Node("h1"))
	}
}

func TestARolloutInTheBackupKeepsNoHostFromItsLaterLabels(t *testing.T) {
	l := New(t, 4, nil)
	early := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
	early.GetChangeNode().SetLabels = map[string]string{"ring": "early"}
	l.Must(early)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: &api.Selector{Labels: map[string]*api.Values{"ring": {AnyOf: []string{"early"}}}}}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Publish("v1")
	l.Must(Start("v1"))
	certified := proto.CloneOf(l.Node("h1"))
	certified.Labels, certified.LabelsVersion = map[string]string{"tier": "db"}, certified.LabelsVersion+10

	l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByOperator: true}))
	if l.Must(&api.Command{Kind: &api.Command_ChangeNode{ChangeNode: l.LostLabels(certified)}}); l.Node("h1").Labels["tier"] != "db" {
		t.Errorf("its labels are %v", l.Node("h1").Labels)
	}
}

func TestAFreezeThatTheLastReleaseRecordedIsNotEndedWithAnothers(t *testing.T) {
	for reason, isAnothers := range map[string]bool{
		"ann: a migration is running": true, "rollout r1 was rolled back by ann": true, "rollout r1 was aborted by ann: too slow": true,
		"rollout r1 was rolled back by bob: too slow": false,
	} {
		l := New(t, 1, nil)
		l.Svc().FrozenBecause = reason
		l.Must(&api.Command{By: "bob", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "for a moment"}}})
		if err := l.Do(&api.Command{By: "bob", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}}).Err; (err != nil) != isAnothers {
			t.Errorf("after %q, the thaw gave %v", reason, err)
		}
	}
}

func TestEnrollingAgainUndoesNoLabelsThatLackAVersion(t *testing.T) {
	l := New(t, 1, nil)
	order := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
	order.GetChangeNode().SetLabels = map[string]string{"tier": "db"}
	l.Must(order)
	l.Node("h1").LabelsVersion = 0 // as 0.2.0 left it
	if _, err := enrolWith(l, &api.Token{Role: api.Role_ROLE_HOST}, &api.Node{Name: "h1", Region: "a", Address: "h1:1", PublicKey: Hash("new")}); err == nil {
		t.Error("it has lost its labels")
	}
}

func TestAForgottenHostThatMissedARotationCountsAndMustEnrolAgain(t *testing.T) {
	l := New(t, 1, nil)
	var newer *api.Node
	restoredAfter(l, func() {
		l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "newer", Region: "a"})
		newer = proto.CloneOf(l.Node("newer"))
	})
	l.Must(&api.Command{Kind: &api.Command_RotateKeys{RotateKeys: &api.Keys{Generation: 1}}})
	store := l.Node("store-a")
	forged := &api.Node{Name: "forged", Role: newer.Role, Region: "a", Address: "forged:1", Number: newer.Number + 1, PublicKey: store.PublicKey}
	l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: forged}})
	newer.KeySerial = store.KeySerial
	l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: newer}})
	if l.Node("newer") == nil || !l.Revoked(newer.PublicKey) || !l.Svc().Countable().Contains(newer.Number) {
		t.Errorf("its record is %v, and its key is revoked: %v", l.Node("newer"), l.Revoked(newer.PublicKey))
	}
	if fleet.ListRevokes(l.MemberList(), store) || l.Revoked(store.PublicKey) {
		t.Error("a forged certificate has shut a store out")
	}
}

func TestAHostThatReturnsDuringARolloutKeepsItsLostLabels(t *testing.T) {
	l := New(t, 4, nil)
	early := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
	early.GetChangeNode().SetLabels = map[string]string{"ring": "early"}
	l.Must(early)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: &api.Selector{Labels: map[string]*api.Values{"ring": {AnyOf: []string{"early"}}}}}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	certified := proto.CloneOf(l.Node("h1"))
	certified.Labels, certified.LabelsVersion = map[string]string{"tier": "db"}, certified.LabelsVersion+10
	kept(l, restoredAfter(l, func() {}))
	l.Publish("v1")
	l.Must(Start("v1"))

	if l.Must(&api.Command{Kind: &api.Command_ChangeNode{ChangeNode: l.LostLabels(certified)}}); l.Node("h1").Labels["tier"] != "db" {
		t.Errorf("its labels are %v", l.Node("h1").Labels)
	}
}
