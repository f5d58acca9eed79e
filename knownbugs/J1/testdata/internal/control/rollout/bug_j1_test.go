package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugJ1AFreedCommitThatConflictsKeepsAnotherOut(t *testing.T) {
	w := newWorld(t)
	w.needs = map[string]string{"y": "bad"}
	w.merge("x bad y s")
	w.hold("x")
	w.hold("y")
	w.wantLive("s", time.Minute)
	w.ownBuilder, w.afterStep = true, func() {
		if w.Time%time.Second >= step {
			return
		}
		for _, job := range w.Svc().Agenda() {
			lacks := tree(job.Lacks)
			if job.Round == nil && job.Id == "s" && job.Settled == nil && lacks.has("bad") && !lacks.has("y") {
				w.FinishJob("builder-a", w.Svc().BuildJob(job), &api.FinishCommitRequest{Conflicts: true, ConflictsWith: []string{"bad"}})
			}
		}
		w.build()
	}
	w.free("x")
	w.free("y")
	w.wantLive("x s", 3*time.Minute)
}
