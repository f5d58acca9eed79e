package state_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// enrolWith enrols a node with a token for its name, which it has made itself.
func enrolWith(l *Log, token *api.Token, n *api.Node) (*api.Node, error) {
	token.Hash, token.Name, token.TtlMs = n.PublicKey, n.Name, 60_000
	l.Must(&api.Command{By: n.Name, Kind: &api.Command_CreateToken{CreateToken: token}})
	e := &api.Enrolment{TokenHash: token.Hash, Node: n}
	enrolled := l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{e}}}}).Enrolled[0]
	return enrolled.Node, enrolled.Err
}

func TestTokensEndWithTheirMakersKey(t *testing.T) {
	for action, hostsGoOn := range map[api.ChangeNodeRequest_Action]bool{api.ChangeNodeRequest_ACTION_RETIRE: true, api.ChangeNodeRequest_ACTION_REVOKE: false} {
		l := New(t, 1, nil)
		for _, key := range []string{"first", "second"} {
			if _, err := enrolWith(l, &api.Token{Role: api.Role_ROLE_ADMIN}, &api.Node{Name: "bob", PublicKey: Hash(key)}); err != nil {
				t.Fatal(err)
			}
		}
		tokens := []struct {
			by    string
			role  api.Role
			lasts bool
		}{{"bob", api.Role_ROLE_ADMIN, false}, {"bob", api.Role_ROLE_HOST, hostsGoOn}, {"cat", api.Role_ROLE_ADMIN, true},
			{"", api.Role_ROLE_ADMIN, false}, {"", api.Role_ROLE_HOST, hostsGoOn}} // Those of 0.3.0 name no maker.
		for _, c := range tokens {
			l.Must(&api.Command{By: c.by, Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: Hash(c.by + c.role.String()), Role: c.role, TtlMs: 60_000}}})
		}
		l.Must(change("bob", action))
		for _, c := range tokens {
			if _, err := l.Token(Hash(c.by + c.role.String())); (err == nil) != c.lasts {
				t.Errorf("after %v, the token of %s for %v: %v", action, c.by, c.role, err)
			}
		}
	}
}

func TestATokenWithLabelsDoesNotUndoThoseThatAnOperatorGave(t *testing.T) {
	l := New(t, 1, nil)
	order := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
	order.GetChangeNode().SetLabels = map[string]string{"tier": "db"}
	l.Must(order)
	token := &api.Token{Role: api.Role_ROLE_HOST, Labels: onlyRegion("a")}
	if _, err := enrolWith(l, token, &api.Node{Name: "h1", Region: "a", Address: "h1:1", PublicKey: Hash("new")}); err == nil {
		t.Error("it has lost its labels")
	}
}

func onlyRegion(region string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{region}}}}
}

func TestAHostCannotEnrolAgainInALaterStageWhileARolloutCountsIt(t *testing.T) {
	l := New(t, 4, nil)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: onlyRegion(l.Node("h1").Region)}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Publish("v1")
	l.Must(Start("v1"))
	if _, err := enrolWith(l, &api.Token{Role: api.Role_ROLE_HOST}, &api.Node{Name: "h1", Region: "far", Address: "h1:1", PublicKey: Hash("new")}); err == nil {
		t.Error("it would get the build without the gate")
	}
}

// withALostKey returns a log that was restored from before a node enrolled again, and that has since been shown the lost member list.
func withALostKey(t *testing.T, name string) (*Log, *api.Node) {
	lost, l := New(t, 1, nil), New(t, 1, nil)
	old := lost.Node(name)
	n, err := enrolWith(lost, &api.Token{Role: old.Role}, &api.Node{Name: name, Region: old.Region, Address: "new:1", PublicKey: Hash("new"), Labels: map[string]string{"tier": "db"}})
	if err != nil {
		t.Fatal(err)
	}
	l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByOperator: true}))
	l.Must(&api.Command{Kind: &api.Command_MergeMemberList{MergeMemberList: lost.MemberList()}})
	return l, n
}

func TestAStoreThatEnrolledAgainAfterTheBackupStaysAMember(t *testing.T) {
	if l, _ := withALostKey(t, "store-a"); l.Revoked(l.Node("store-a").PublicKey) {
		t.Error("it is on record with its former key")
	}
}

func TestAHostsKeyThatARestoreForgotCanBeRevoked(t *testing.T) {
	l, host := withALostKey(t, "h1")
	if l.Do(change("h1", api.ChangeNodeRequest_ACTION_REVOKE)).Err == nil {
		t.Error("a key that is not on record is said to be revoked")
	}
	l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: host}})
	l.Must(change("h1", api.ChangeNodeRequest_ACTION_REVOKE))
	if !l.Revoked(host.PublicKey) || l.Node("h1").Labels["tier"] != "db" {
		t.Errorf("its record is %v", l.Node("h1"))
	}

	l, host = withALostKey(t, "h1")
	l.Must(change("h1", api.ChangeNodeRequest_ACTION_RETIRE))
	if l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: host}}); !l.Revoked(host.PublicKey) || !l.Node("h1").Retired {
		t.Errorf("a retired host has come back as %v", l.Node("h1"))
	}
}

func TestAnExcludedHostCannotTakeItsWaveToALaterStage(t *testing.T) {
	l := New(t, 12, &api.Policy{WavesPercent: []float64{25, 100}})
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: onlyRegion(l.Node("h1").Region)}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	opened(l, "v1")
	l.Must(change("h1", api.ChangeNodeRequest_ACTION_EXCLUDE))
	if _, err := enrolWith(l, &api.Token{Role: api.Role_ROLE_HOST}, &api.Node{Name: "h1", Region: "far", Address: "h1:1", PublicKey: Hash("new")}); err == nil {
		t.Error("it would get the build without the gate")
	}
}
