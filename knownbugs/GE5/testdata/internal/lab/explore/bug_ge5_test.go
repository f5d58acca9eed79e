package explore

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestBugGE5ASecretInUseIsDeletedAfterARestore(t *testing.T) {
	if report := RunDay(day.Draw(187), nil); report.Rule != "" {
		t.Error(report.Violations[0])
	}
}
