package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestABuildHasItsCommitBeforeItsBuilderHasReported(t *testing.T) {
	for _, orders := range [][]*api.Command{{Start("risky"), holdOrder("risky")}, {holdOrder("risky"), Start("risky")}} {
		l := withLive(t)
		l.Merge("risky")
		build := l.Publish("risky")
		l.Svc().CommitByID("risky").Storing = build
		if l.Must(orders[0]); l.Do(orders[1]).Err == nil {
			t.Errorf("%v was confirmed after %v", orders[1], orders[0])
		}
	}
}

func TestHoldingARewordedLiveCommitTakesItOffNoHost(t *testing.T) {
	l := withLive(t)
	forcePush(l, "sound", titled("reworded", "other words"), titled("later", "later"))
	l.Must(holdOrder("reworded"))
	if l.Built("later"); mayShip(l, "later") {
		t.Error("a release may lack it")
	}
}
