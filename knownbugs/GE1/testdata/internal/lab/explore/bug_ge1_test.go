package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestBugGE1WhereForgetsLiveCommitsAfterARestore(t *testing.T) {
	report := RunDay(day.Day{Setup: day.Setup{Stages: true}, Steps: []day.Step{
		{Pause: 30 * time.Second, Act: day.Merge},
		{Pause: 60 * time.Second, Act: day.Approve},
		{Pause: 60 * time.Second, Act: day.ForcePush},
		{Pause: 60 * time.Second, Act: day.Restore},
		{Pause: 30 * time.Second, Act: day.Keep},
	}}, nil)
	if report.Rule == "falsely-not-live" {
		t.Error(report.Violations[0])
	}
}
