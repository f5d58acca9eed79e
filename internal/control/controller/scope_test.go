package controller

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// Whoever knows a build's id can ship it as their own and read it, so a search by prefix must not spell one out.
func TestALimitedRoleCannotSearchAnotherServicesBuilds(t *testing.T) {
	t.Parallel()
	ctx, admin := t.Context(), client.New(load(t, devtest.Start(t).Admin()))
	private, shared := strings.Repeat("a", 64), strings.Repeat("b", 64)
	for service, builds := range map[string][]string{"search": {shared}, "shop": {private, shared}} {
		spec := &api.Service{Name: service, Run: &api.Run{Command: []string{"./run"}}}
		if _, err := admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: spec}); err != nil {
			t.Fatal(err)
		}
		for _, build := range builds {
			if _, err := admin.RegisterBuild(ctx, &api.RegisterBuildRequest{Service: service, Build: build}); err != nil {
				t.Fatal(err)
			}
		}
	}
	token, err := admin.CreateToken(ctx, &api.CreateTokenRequest{Role: api.Role_ROLE_DEPLOY, Services: []string{"search"}})
	if err != nil {
		t.Fatal(err)
	}
	id, err := client.Enrol(ctx, "", token.Token, &api.Node{Name: "search-ci"})
	if err != nil {
		t.Fatal(err)
	}

	searcher := client.New(id)
	for _, guess := range []string{"aaaa", "aaab"} {
		if _, err := searcher.GetBuild(ctx, &api.GetBuildRequest{Build: guess}); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("the guess %s gave %v, and should find nothing", guess, err)
		}
	}
	if build, err := searcher.GetBuild(ctx, &api.GetBuildRequest{Build: shared}); build.GetService() != "search" {
		t.Errorf("a build that another service has too gave %v (%v)", build, err)
	}
}
