package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestHostsThatHaveServedWithANewFolderKeepItThroughAVerdict(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	l.Must(fileWith(l, dataIn("db")))
	running := opened(l, "v2")
	l.Must(reach(running, 0))
	l.Must(fail(running, api.Cause_CAUSE_VERDICT))
	for number := range uint32(3) {
		if fleet.Assign(l.Svc().Goal, l.Host(number+1)).Release.GetRun().GetData() == "db" {
			return
		}
	}
	t.Error("no host is assigned a release with the folder")
}
