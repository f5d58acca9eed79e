package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTwoRollbacksOfOneBuildUndoOnlyThatBuild(t *testing.T) {
	for name, between := range map[string]func(*rig) (want string){
		"at once": func(*rig) string { return "good" },
		"queued behind the fix": func(r *rig) string {
			r.order(statetest.Start("fix"))
			return "fix"
		},
		"just after the fix has succeeded": func(r *rig) string {
			r.runFor(20 * time.Second)
			r.ending(r.ship("fix"))
			return "fix"
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, nil)
			r.Publish("fix")
			for _, build := range []string{"old", "good", "bad"} {
				r.ending(r.ship(build))
			}
			r.rejects = func(cmd *api.Command) error { // The rig takes any other refusal for a failure.
				if cmd.GetRollback() != nil && len(r.Svc().Bars) > 0 {
					return r.Apply(r.Index()+1, cmd).Err
				}
				return nil
			}
			r.order(rollback())
			want := between(r)
			second := rollback()
			if second.Service = service; r.Aim(second, r.Time) == nil { // Otherwise the lookup has refused it.
				r.order(second)
			}
			if r.runFor(time.Minute); r.Svc().Stable().Build != statetest.BuildID(want) || len(r.Svc().Bars) != 1 {
				t.Errorf("hosts run %v, and the bars are %v", r.Svc().Stable(), r.Svc().Bars)
			}
		})
	}
}
