package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestUnderANewInOrderAnOvertakenCulpritShipsWithItsFixAndNothingBefore(t *testing.T) {
	w := newWorld(t)
	w.failsWhen(func(t tree) bool { return t.hasBad() && !t.has("fix") })
	w.merge("bad other")
	w.wantLive("other", time.Minute)
	w.applyChange(func(s *api.Service) { s.Source.InOrder = []string{"schema"} })
	w.merge("next")
	w.wantInTheEnd("other", "")
	w.merge("fix")
	w.wantLive("bad other next fix", 2*time.Minute)
}
