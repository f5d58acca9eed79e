package controller

import (
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func TestServersThatAreTooOldAreRefusedByName(t *testing.T) {
	t.Parallel()
	f := devtest.Start(t)
	ctx, admin := t.Context(), client.New(load(t, f.Admin()))
	enrol := func(role api.Role, name string) *identity.Identity {
		token, err := admin.CreateToken(ctx, &api.CreateTokenRequest{Role: role, Name: name})
		if err != nil {
			t.Fatal(err)
		}
		id, err := client.Enrol(ctx, "", token.Token, &api.Node{Name: name, Region: "far", Address: "127.0.0.1:1"})
		if err != nil {
			t.Fatal(err)
		}
		return id
	}

	relay := enrol(api.Role_ROLE_RELAY, "old-relay")
	for _, n := range f.Of(api.Role_ROLE_CONTROLLER) {
		conn, err := wire.Dial(ctx, relay, n, wire.LeaderLink)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if conn.Send(&api.ToLeader{Greeting: &api.Greeting{}}); conn.Receive(new(api.FromLeader), fleet.MaxLeaderLinkBytes) == nil {
			t.Errorf("%s has answered the relay", n.Name)
		}
	}

	builder := client.New(enrol(api.Role_ROLE_BUILDER, "old-builder"))
	_, noRevert := builder.ClaimRevert(ctx, &api.ClaimRevertRequest{})
	_, noCommit := builder.ClaimCommit(ctx, &api.ClaimCommitRequest{})
	_, noResult := builder.FinishCommit(ctx, &api.FinishCommitRequest{})
	if refusals := []error{noRevert, noCommit, noResult}; slices.ContainsFunc(refusals, func(err error) bool {
		return err == nil || !strings.Contains(err.Error(), fleet.TooOld)
	}) {
		t.Errorf("the builder was told %v", refusals)
	}

	said, _ := f.Command("doctor").CombinedOutput()
	if !strings.Contains(string(said), "refuse old-builder, old-relay") {
		t.Errorf("doctor says:\n%s", said)
	}
}
