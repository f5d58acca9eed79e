package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// The thief knows only the id of a build that no store or record has any more. A store hands a build to every service that has registered it.
func TestBugS2AnIdThatNobodyHoldsIsARightToTheBuildOnceItIsShippedAgain(t *testing.T) {
	ctx, admin := t.Context(), client.New(load(t, devtest.Start(t).Admin()))
	staged := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Skip(err)
		}
	}
	source, err := artifact.Cut("scope_test.go")
	staged(source, err)
	for _, service := range []string{"search", "shop"} {
		staged(admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: &api.Service{Name: service, Run: &api.Run{Command: []string{"./run"}}}}))
	}
	token, err := admin.CreateToken(ctx, &api.CreateTokenRequest{Role: api.Role_ROLE_DEPLOY, Services: []string{"search"}})
	staged(token, err)
	id, err := client.Enrol(ctx, "", token.Token, &api.Node{Name: "search-ci"})
	staged(id, err)
	thief, private := client.New(id), source.Manifest.ID()
	waittest.Poller(100*time.Millisecond, time.Minute)(t, "the stores to have reported", func() bool {
		_, err := thief.RegisterBuild(ctx, &api.RegisterBuildRequest{Service: "search", Build: private})
		return err == nil || !strings.Contains(err.Error(), "no store is connected")
	})
	staged(admin.RegisterBuild(ctx, &api.RegisterBuildRequest{Service: "shop", Build: private}))
	if build, _ := thief.GetBuild(ctx, &api.GetBuildRequest{Build: private}); build.GetService() == "search" {
		t.Error("the shop's build counts as the thief's too")
	}
}
