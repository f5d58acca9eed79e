package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugOP67AVerdictReturnsHostsToTheFormerFolder(t *testing.T) {
	l := withData(t)
	applyRun(l, false, func(run *api.Run) { run.Data = "new" })
	if l.Must(fail(baking(l, "v2"), api.Cause_CAUSE_VERDICT)); fleet.Assign(l.Svc().Goal, l.Host(1)).Release.Run.Data != "new" {
		t.Error("the host has left the writes of its bake behind")
	}
}
