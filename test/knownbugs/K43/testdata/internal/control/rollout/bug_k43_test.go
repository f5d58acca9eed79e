package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugK43AConvictionBarsNothing(t *testing.T) {
	w := newWorld(t)
	w.revertAfter(time.Minute)
	w.merge("bad")
	w.runUntil("the revert", func() bool { return w.reverted != nil })
	if w.Svc().Barred(statetest.BuildID("base bad")) == nil {
		t.Error("the build of the reverted commit is not barred, and an order to ship it gets: ", w.Do(statetest.Start("base bad")).Err)
	}
}
