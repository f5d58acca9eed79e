package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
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
			r.runFor(fleet.ReportLife) // The canaries follow.
			r.Svc().Spec.StartFirstStated = false
			r.RestartAsReleased()
			r.elect()
			starts := func() (n int) {
				for _, h := range r.hosts {
					n += len(h.started)
				}
				return n
			}

			before := starts()
			r.land("second")
			if r.runFor(2 * time.Minute); starts() != before {
				t.Errorf("hosts have started %d more programs", starts()-before)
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
