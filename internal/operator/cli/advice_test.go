package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheAdviceForABadBuildLeadsToAnotherBuild(t *testing.T) {
	release := func(build, rollout string) *api.Release {
		return &api.Release{Id: rollout, Build: build, Rollout: rollout, Run: &api.Run{}}
	}
	var said strings.Builder
	(&app{stdout: &said}).printUndone(&api.Rollout{Service: "web", Release: release("two", "r5")}, &api.GetServiceResponse{
		Goal:            &api.GoalView{Stable: release("two", "r4")},
		EarlierReleases: []*api.Release{release("two", "r3"), release("two", "r2"), release("one", "r1")},
	})
	if !strings.Contains(said.String(), "`fleetwave rollback web --to r1`") {
		t.Errorf("it says:\n%s", &said)
	}
}
