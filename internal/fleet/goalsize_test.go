package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestSettingsThatWouldNotFitInAGoalAreRefused(t *testing.T) {
	s := &api.Service{Name: "web", Run: &api.Run{Command: []string{"./server"}, Env: map[string]string{}}}
	for i := range 5 {
		s.Run.Env[fmt.Sprint("LARGE_", i)] = strings.Repeat("v", 50<<10)
	}
	for stages, want := range map[int]bool{0: false, 5: false, 7: true, 9: true} {
		s.Stages = nil
		for i := range stages {
			s.Stages = append(s.Stages, &api.RolloutStage{Name: fmt.Sprint("stage-", i)})
		}
		if err := CheckService(s); strings.Contains(fmt.Sprint(err), "run section") != want {
			t.Errorf("with %d stages: %v", stages, err)
		}
	}
}
