package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestWhereCallsLiveWhatEveryHostServes(t *testing.T) {
	after := func(seconds time.Duration, act day.Act, choice int) day.Step {
		return day.Step{Pause: seconds * time.Second, Act: act, Choice: choice}
	}
	merge := after(30, day.Merge, 0)
	for name, plan := range map[string]day.Day{
		"GE1, a lost commit that was dropped": {Setup: day.Setup{Stages: true}, Steps: []day.Step{
			merge, after(60, day.Approve, 0), after(60, day.ForcePush, 0), after(60, day.Restore, 0), after(30, day.Keep, 0),
		}},
		"GE3, an earlier build that was barred": {Steps: []day.Step{
			merge, merge, after(30, day.Backup, 0), after(30, day.ApplyBad, 0), after(5, day.ShipBuild, 1), after(60, day.Restore, 0), after(30, day.Keep, 0),
		}},
		"GE7, a dropped commit's build": {Steps: []day.Step{
			merge, after(30, day.RollbackNamed, 0), merge, after(30, day.ForcePush, 0), after(30, day.ShipBuild, 1),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, violation := range RunDay(plan, nil).Violations {
				t.Error(violation)
			}
		})
	}
}
