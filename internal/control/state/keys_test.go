package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAMadeUpCertificateDoesNotOutlastARotation(t *testing.T) {
	l := New(t, 3, nil)
	admin := func(name string) *api.Node {
		return &api.Node{Name: name, Role: api.Role_ROLE_ADMIN, PublicKey: []byte(name)}
	}
	rotate := &api.Command{Kind: &api.Command_RotateKeys{RotateKeys: &api.Keys{Generation: 1}}}
	expect := func(who *api.Node, wantIntroduced, wantDenied bool) {
		t.Helper()
		if introduce, err := l.AdmitCaller(who); introduce != wantIntroduced || (err != nil) != wantDenied {
			t.Errorf("%s: introduce is %v, and the error %v", who.Name, introduce, err)
		}
	}
	expect(admin("thief"), false, true)
	expect(admin("admin"), true, false)
	l.Must(&api.Command{Kind: &api.Command_Introduce{Introduce: admin("admin")}})

	l.Must(rotate)
	expect(admin("admin"), false, false)
	expect(admin("thief"), false, true)
	expect(&api.Node{Name: "admin", PublicKey: []byte("another")}, false, true)
	promoted := proto.CloneOf(l.Nodes()[0])
	promoted.Role = api.Role_ROLE_DEPLOY
	expect(promoted, false, true)
}

func TestRotationLeavesNobodyBehind(t *testing.T) {
	l := New(t, 2000, nil)
	rotate := func(generation uint32, envelopes ...*api.Envelope) *api.Command {
		return &api.Command{Kind: &api.Command_RotateKeys{RotateKeys: &api.Keys{Generation: generation, Envelopes: envelopes}}}
	}
	add := func(name string, generation uint32) *api.Command {
		return &api.Command{Kind: &api.Command_ChangeController{ChangeController: &api.ChangeControllerRequest{
			Action: api.ChangeControllerRequest_ACTION_ADD,
			Controller: &api.Node{
				Name: name, Role: api.Role_ROLE_CONTROLLER, Region: "a", Address: "a:1",
				PublicKey: Hash(name), Generation: generation,
			},
		}}}
	}
	retire := &api.Command{Kind: &api.Command_RetireKeys{RetireKeys: 1}}
	refused := func(cmd *api.Command, why string) {
		t.Helper()
		if err := l.Do(cmd).Err; !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("%v: want %q, got %v", cmd, why, err)
		}
	}

	l.Must(add("c1", 0))
	sealed, epoch := &api.Envelope{PublicKey: Hash("c1")}, l.Svc().Goal.Epoch
	refused(retire, "no former keys")
	refused(rotate(1), "c1 was added meanwhile")
	refused(rotate(2, sealed), "changed meanwhile")
	l.Must(rotate(1, sealed))
	if l.Svc().Goal.Epoch <= epoch {
		t.Error("hosts would keep the goal that the old key signed")
	}
	refused(rotate(2, sealed), "not finished")
	refused(add("c2", 0), "from before a rotation")
	l.Must(add("c2", 1))

	l.Time += 10 * time.Second
	refused(retire, "taking turns to renew: try again in 7s")
	l.Time += 7 * time.Second
	l.Must(retire)
}
