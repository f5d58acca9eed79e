package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestNoBuildOfAFormerPlatformOrRuntimeShips(t *testing.T) {
	for name, change := range map[string]func(*api.Service){
		"platform": func(s *api.Service) { s.Source.Platform = "linux/arm64" },
		"runtime":  func(s *api.Service) { s.Run.Runtime = api.Run_RUNTIME_PROCESS },
	} {
		l := reverting(t, 10)
		changeSource(l, func(s *api.Service) { s.Run.Runtime = api.Run_RUNTIME_CONTAINER })
		l.Merge("built", "under-way")
		l.Built("built")
		job := l.Svc().BuildJob(l.Entry("under-way").Job())
		done := &api.FinishCommitRequest{Build: l.Publish("under-way"), ImageDigest: fleet.ImageDigest(job.Service)}
		changeSource(l, change)
		if l.FinishJob("builder-a", job, done); mayShip(l, "built") || mayShip(l, "under-way") {
			t.Errorf("after a change of the %s, the commits are %v", name, l.Svc().Commits)
		}
	}
}
