package explore

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestBugGE2ARejectedSecretIsNotShownAsOne(t *testing.T) {
	report := RunDay(day.Day{Seed: 27, Setup: day.Setup{Data: true}, Steps: []day.Step{
		{Pause: 4 * time.Second, Act: day.SetSecretBad},
		{Pause: 15 * time.Second, Act: day.Restore},
		{Pause: 30 * time.Second, Act: day.Keep},
		{Pause: 30 * time.Second, Act: day.SetSecretBad},
	}}, nil)
	if report.Rule == "secret-waits-for-nothing" {
		t.Error(report.Violations[0])
	}
}
