package rollout_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAStoredServiceThatCouldLoseDataStartsNothingUntilItsFileIsExplicit(t *testing.T) {
	for name, state := range map[string]func(*api.Service){
		"start-first": func(s *api.Service) { s.StartFirstStated = true },
		"stop-first":  func(s *api.Service) { s.Run.Replace = api.Run_REPLACE_STOP_FIRST },
	} {
		t.Run(name, func(t *testing.T) {
			r := newCanaryRig(t, 2, 2)
			r.applyChange(func(s *api.Service) { s.Run.Data, s.StartFirstStated = "db", true })
			r.land("first")
			r.untilShipped("first")
			r.Svc().Spec.StartFirstStated = false
			r.RestartAsReleased()
			r.elect()
			stable, goal := r.Svc().Stable().Id, proto.CloneOf(r.Svc().Goal)

			r.land("second")
			r.runFor(2 * time.Minute)
			if now := r.Svc().Goal; now.Stable.Id != stable || len(now.Assignments) > len(goal.Assignments) || len(r.Svc().CommitByID("second").Results) > 1 {
				t.Fatalf("the goal was {%v}, and is {%v}", goal, now)
			}
			for _, h := range r.hosts {
				if h.serving.GetId() != stable {
					t.Errorf("%s has been given another release", h.Name)
				}
			}
			if status := r.leader.Status(r.Svc()); !status.LacksReplace || !strings.Contains(status.WaitingFor, "run.replace") || status.RefusedStep != "" {
				t.Errorf("the status is {%v}", status)
			}
			r.Publish("by hand")
			if err := r.Do(statetest.Start("by hand")).Err; err == nil || !strings.Contains(err.Error(), "state run.replace") {
				t.Errorf("a ship gets %v", err)
			}

			r.applyChange(state)
			r.untilShipped("second")
			if r.leader.Status(r.Svc()).LacksReplace {
				t.Error("the status still says that run.replace is missing")
			}
		})
	}
}
