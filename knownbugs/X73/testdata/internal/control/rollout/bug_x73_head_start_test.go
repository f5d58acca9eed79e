package rollout_test

import (
	"testing"
	"time"
)

// The parent takes 3 s longer to become ready. Four accidents crash the commit before that, so the parent gets a head start. From then on the
// commit crashes only if it is started in an outage, and one begins within each head start.
func TestBugX73OutagesThatBeginWithinAHeadStartGetACommitConvicted(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.raceParent(parentTakes(3 * time.Second))
	crash := r.afterStep
	r.afterStep = func() {
		runs := r.Svc().CurrentCanaryRuns()
		if len(r.runsOf("suspect")) < 4 || len(runs) == 2 && runs[0].Opened.GetFleetMs() != runs[1].Opened.GetFleetMs() {
			crash()
		}
	}
	if r.runFor(5 * time.Minute); r.Svc().Line().Head().Convicted {
		t.Error("the commit is convicted, because of outages")
	}
}
