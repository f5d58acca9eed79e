package agent

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestASuccessorSeesAFirstFileThatIsSavedAtTheStop(t *testing.T) {
	r := newRig(t)
	for _, script := range [][2]string{
		{"v1", "trap 'echo 17 >~/orders; exit' TERM; touch ~/.v1; while :; do sleep 0.05; done"},
		{"v2", "[ -s ~/orders ] || echo ignorant is starting; echo v2 is starting; touch ~/.v2; exec sleep 600"},
	} {
		release := r.publish(script[0])
		run := release.Run
		run.Command, run.Health.Command = []string{"sh", "-c", script[1]}, []string{"sh", "-c", "test -e ~/." + script[0]}
		run.Listen, run.Front, run.Health.HttpPath, run.User = "", api.Run_FRONT_NONE, "", ""
		release.Id = fleet.ReleaseID(release.Build, run)
		goal := r.nextGoal(release, nil)
		goal.ForbidsSharing = true
		r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(goal)}, Neighbourhoods: []*api.Neighbourhood{r.place}})
		r.await(api.Fact_KIND_HEALTHY, release.Id)
	}
	supervisortest.Eventually(t, "the successor has started", func() bool { return r.starts("v2") > 0 })
	if r.starts("ignorant") > 0 {
		t.Error("the successor serves without the orders")
	}
}
