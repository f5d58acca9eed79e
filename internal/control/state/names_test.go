package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// An enroller has one token, and enrols names that begin with the token's own.
type enroller struct {
	log    *Log
	name   string
	labels map[string]string
}

func newEnroller(l *Log, name string, token *api.Token) enroller {
	token.Hash, token.TtlMs = Hash(name), 3_600_000
	l.Must(&api.Command{By: "ann", Kind: &api.Command_CreateToken{CreateToken: token}})
	return enroller{log: l, name: name}
}

func (e enroller) withLargestLabels() enroller {
	e.labels = map[string]string{}
	for i := range 32 {
		e.labels[fmt.Sprint(strings.Repeat("k", 126), i)] = strings.Repeat("v", 128)
	}
	return e
}

func (e enroller) enrol(i int) error {
	name := fmt.Sprint(e.name, i)
	n := &api.Node{Name: name, Region: "a", Address: "ghost:1", Labels: e.labels, PublicKey: Hash(name)}
	entry := &api.Enrolments{Enrolments: []*api.Enrolment{{TokenHash: Hash(e.name), Node: n}}}
	return e.log.Apply(e.log.Index()+1, &api.Command{At: e.log.Now(), Kind: &api.Command_Enrol{Enrol: entry}}).Enrolled[0].Err
}

// fill returns how many names the token took, of so many.
func (e enroller) fill(most int) (names int) {
	for names < most && e.enrol(names) == nil {
		names++
	}
	return names
}

func TestATokenForViewersCannotMakeTheStateGrowWithoutEnd(t *testing.T) {
	l := New(t, 3, nil)
	thief := newEnroller(l, "thief", &api.Token{Role: api.Role_ROLE_VIEW}).withLargestLabels()
	names := thief.fill(10_000)
	snapshot, _ := l.Snapshot()
	if len(snapshot) > 17<<20 || names < 1000 {
		t.Errorf("%d names have made the state %d MB large", names, len(snapshot)/1e6)
	}

	l.State, _ = state.Restore(snapshot)
	if err := thief.enrol(names); err == nil || !strings.Contains(err.Error(), "token create --role view") {
		t.Errorf("after a restart a further name got %v", err)
	}
	if err := thief.enrol(0); err != nil {
		t.Errorf("a repeated enrolment got %v", err)
	}
	if err := newEnroller(l, "other", &api.Token{Role: api.Role_ROLE_VIEW}).enrol(0); err != nil {
		t.Errorf("another token got %v", err)
	}
}

func TestHostsThatComeAndGoCannotMakeTheStateGrowWithoutEnd(t *testing.T) {
	l := New(t, 3, nil)
	thief := newEnroller(l, "thief", &api.Token{Role: api.Role_ROLE_HOST, MaxHosts: 1, MayLeave: true}).withLargestLabels()
	names := 0
	for ; names < 9000 && thief.enrol(names) == nil; names++ {
		name := fmt.Sprint("thief", names)
		leave := &api.Command{At: l.Now(), Kind: &api.Command_Leave{Leave: &api.Node{Name: name, PublicKey: Hash(name)}}}
		if err := l.Apply(l.Index()+1, leave).Err; err != nil {
			t.Fatal(err)
		}
	}
	if names < 7000 || names == 9000 {
		t.Errorf("a token for one host has enrolled %d of 8 KB each", names)
	}
}

func TestATokenHasOnlyAFewRelaysOrStoresAtATime(t *testing.T) {
	for _, role := range []api.Role{api.Role_ROLE_RELAY, api.Role_ROLE_STORE} {
		l := New(t, 3, nil)
		e := newEnroller(l, "server", &api.Token{Role: role})
		if names := e.fill(100); names != members.MaxServersPerToken {
			t.Errorf("a token has enrolled %d of %v", names, role)
		}
		l.Must(&api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: &api.ChangeNodeRequest{
			Name: "server0", Action: api.ChangeNodeRequest_ACTION_RETIRE,
		}}})
		if first, second := e.enrol(100), e.enrol(101); first != nil || second == nil {
			t.Errorf("two that wanted the place of a retired one got %v and %v", first, second)
		}
	}
}
