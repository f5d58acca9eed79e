package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestBugGE3WhereCallsALiveCommitFailedAfterARestore(t *testing.T) {
	report := RunDay(day.Day{Steps: []day.Step{
		{Pause: 30 * time.Second, Act: day.Merge},
		{Pause: 30 * time.Second, Act: day.Merge},
		{Pause: 30 * time.Second, Act: day.Backup},
		{Pause: 30 * time.Second, Act: day.ApplyBad},
		{Pause: 5 * time.Second, Act: day.ShipBuild, Choice: 1},
		{Pause: 60 * time.Second, Act: day.Restore},
		{Pause: 30 * time.Second, Act: day.Keep},
	}}, nil)
	if report.Rule == "falsely-not-live" {
		t.Error(report.Violations[0])
	}
}
