package controller

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestALimitedRoleCannotSearchAnotherServicesBuilds(t *testing.T) {
	t.Parallel()
	f := devtest.Start(t)
	ctx, admin := t.Context(), client.New(load(t, f.Admin()))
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
	if _, err := admin.StartRollout(ctx, &api.StartRolloutRequest{Service: "shop", Build: private}); err == nil || !strings.Contains(err.Error(), "no store") {
		t.Errorf("the order for a build that has only been registered gave %v", err)
	}
	rollout := new(api.Rollout)
	if err := protojson.Unmarshal([]byte(f.Do(t, "ship", "scope_test.go", "--service", "shop", "--detach", "--json")), rollout); err != nil {
		t.Fatal(err)
	}
	if _, err := searcher.GetRollout(ctx, &api.GetRolloutRequest{Rollout: rollout.Id[:4]}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the guess of a rollout gave %v, and should find nothing", err)
	}
	for _, guess := range []string{"aaaa", "aaab"} {
		if _, err := searcher.GetBuild(ctx, &api.GetBuildRequest{Build: guess}); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("the guess %s gave %v, and should find nothing", guess, err)
		}
	}
	if build, err := searcher.GetBuild(ctx, &api.GetBuildRequest{Build: shared}); build.GetService() != "search" {
		t.Errorf("a build that another service has too gave %v (%v)", build, err)
	}
}

func TestALimitedRoleMustHaveABuildToRegisterIt(t *testing.T) {
	t.Parallel()
	f := devtest.Start(t)
	ctx, admin := t.Context(), client.New(load(t, f.Admin()))
	succeeds := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	source, err := artifact.Cut("scope_test.go")
	succeeds(source, err)
	private := source.Manifest
	for _, service := range []string{"search", "shop"} {
		succeeds(admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: &api.Service{Name: service, Run: &api.Run{Command: []string{"./run"}}}}))
	}
	if shipped := f.Do(t, "ship", "scope_test.go", "--service", "shop", "--detach", "--json"); !strings.Contains(shipped, private.ID()) {
		t.Fatalf("another build was shipped: %s", shipped)
	}
	token, err := admin.CreateToken(ctx, &api.CreateTokenRequest{Role: api.Role_ROLE_DEPLOY, Services: []string{"search"}})
	succeeds(token, err)
	id, err := client.Enrol(ctx, "", token.Token, &api.Node{Name: "search-ci"})
	succeeds(id, err)
	register := func(build string, proof []byte) error {
		_, err := client.New(id).RegisterBuild(ctx, &api.RegisterBuildRequest{Service: "search", Build: build, Proof: proof})
		return err
	}

	for range 2 {
		for _, proof := range [][]byte{nil, new(artifact.Manifest).Proof()} {
			if err := register(private.ID(), proof); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Fatalf("registering by the id alone gave %v", err)
			}
		}
		// Hosts and stores have a build for a while after its service has dropped it.
		_, _ = admin.DeleteService(ctx, &api.ServiceOrder{Service: "shop", Reason: "to drop its builds"})
	}
	if err := register(strings.Repeat("a", 64), nil); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("registering an id that nobody has had yet gave %v", err)
	}
	succeeds(nil, register(private.ID(), private.Proof()))
}
