package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugM36ByDefaultABadCommitStopsLaterOnes(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) {
		s.Source.OnCulprit, s.Source.RevertAfterMs, s.Source.MaxRevertsPerHour = 0, nil, 0
	})
	w.merge("bad a")
	w.wantLive("a", 30*time.Minute)
}
