package rollout_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestNoWavePassesOnTheFiguresOfItsOldPrograms(t *testing.T) {
	const drain = 50 * time.Second
	for _, commit := range []string{"bad", "sound"} {
		var r *rig
		oldAnswers := func(h *host) bool { return h.serving.GetCommit() == commit && r.Time < h.since+drain }
		r = newComparisonRig(t, []float64{25, 100}, func(q *rollout.Analysis) bool {
			for _, h := range r.hosts {
				if h.serving.GetCommit() == "bad" && !oldAnswers(h) {
					return is("bad")(nil, q.New.Build)
				}
			}
			return false
		})
		r.lie = func(a *api.Aggregate) {
			hosts := roaring.New()
			for _, h := range r.hosts {
				if oldAnswers(h) {
					hosts.Add(h.Number)
				}
			}
			a.Facts = append(a.Facts, &api.FactSet{Fact: &api.Fact{Kind: api.Fact_KIND_OLD_PROGRAM_ANSWERS}, Hosts: fleet.EncodeHosts(hosts)})
		}
		r.land(commit)
		r.untilWave(1)
		tried := r.Svc().Running()
		if ending := r.ending(tried); commit == "bad" && len(tried.Waves) > 1 || (ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED) != (commit == "sound") {
			t.Errorf("after %d waves of %s: %v", len(tried.Waves), commit, ending)
		}
	}
}
