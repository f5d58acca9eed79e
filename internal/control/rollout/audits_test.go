package rollout_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func (r *rig) askForIncrementalBuilds() {
	r.applyChange(func(s *api.Service) { s.Source.Incremental = api.Source_INCREMENTAL_TRUE })
	r.ownBuilder = true
}

// mergeAndBuildIncrementally gives a commit the build "warm-" + id.
func (r *rig) mergeAndBuildIncrementally(id string) {
	r.Merge(id)
	job := r.leader.Claim(r.Stamp(), "b1")
	if !job.GetMayBeIncremental() {
		r.T.Fatalf("the job is %v", job)
	}
	r.FinishJob("b1", job, &api.FinishCommitRequest{Build: r.Publish("warm-" + id), Incremental: true})
}

func (r *rig) finishAudit(audit *api.ClaimCommitResponse, failure string) {
	r.order(&api.Command{By: "b1", Kind: &api.Command_FinishAudit{
		FinishAudit: &api.FinishCommitRequest{Commit: audit.Commit.Id, AuditOf: audit.AuditOf, AuditFailure: failure},
	}})
	r.runFor(5 * time.Second)
}

func TestAnAuditThatIsLostIsGivenAgainUntilOnePasses(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("base")
	r.askForIncrementalBuilds()
	r.mergeAndBuildIncrementally("one")
	if other, own := r.leader.Claim(r.Stamp(), "b2"), r.leader.Claim(r.Stamp(), "b1"); other != nil || own.GetAuditOf() == "" {
		t.Fatalf("its own builder got %v, and another %v", own, other)
	}
	r.untilShipped("one")
	if early := r.leader.Claim(r.Stamp(), "b1"); early != nil {
		t.Fatalf("before audit_every has passed, there is %v", early)
	}
	r.runFor(10 * time.Minute)
	r.finishAudit(r.leader.Claim(r.Stamp(), "b2"), "")
	if again := r.Svc().AuditJob(); again != nil || r.Svc().AuditFailure != "" {
		t.Errorf("after a pass there is %v", again)
	}
}

func TestAFailedAuditReplacesEveryIncrementalBuild(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: time.Minute.Milliseconds()})
	r.askForIncrementalBuilds()
	r.mergeAndBuildIncrementally("live")
	audit := r.leader.Claim(r.Stamp(), "b1")
	r.untilShipped("live")
	r.mergeAndBuildIncrementally("rolling")
	r.runUntil("its rollout", func() bool { return r.Svc().Running().GetRelease().GetCommit() == "rolling" })
	rolling := r.Svc().Running()
	r.finishAudit(audit, "it differs")
	r.runFor(3 * time.Minute)

	svc := r.Svc()
	if r.ending(rolling).Outcome != api.Outcome_OUTCOME_ROLLED_BACK || r.leader.Status(svc).AuditFailure == "" || len(svc.Bars) > 0 {
		t.Errorf("the rollout ended with %v, and the bars are %v", r.ending(rolling), svc.Bars)
	}
	if svc.StableIn(2).Build == statetest.BuildID("warm-live") {
		t.Error("the build that failed its audit has passed a gate")
	}
	if job := r.leader.Claim(r.Stamp(), "b1"); job.GetCommit().GetId() != "rolling" || job.MayBeIncremental {
		t.Errorf("the next job is %v", job)
	}
	r.Built("live") // The same commit as hosts run must ship again.
	r.runUntil("the clean build", func() bool { return svc.StableIn(2).Build == statetest.BuildID("live") })
}

func TestRoundsAreCleanAndARevertNeedsOneWithoutTheSharedCache(t *testing.T) {
	w := newWorld(t)
	w.askForIncrementalBuilds()
	withoutCache := false
	w.watch = func() {
		if job, open := w.Entry("bad").RoundJob(); open {
			claim := w.Svc().BuildJob(job)
			if withoutCache = claim.WithoutSharedCache; claim.MayBeIncremental {
				t.Fatalf("the job of a round is %v", claim)
			}
		}
	}
	w.merge("bad")
	if w.runUntil("the revert", func() bool { return len(w.reverted) > 0 }); !withoutCache {
		t.Error("the last round used the shared cache")
	}
}
