package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
)

func TestNoCommitSetsOutWhileTheHeadIsInDoubt(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Merge("mistake")
	r.runFor(time.Second)
	r.observe(&api.ObserveCommitsRequest{After: "mistake", Doubted: true})
	r.Built("mistake")
	if r.runFor(time.Minute); r.Svc().CommitByID("mistake").Shipped != nil {
		t.Fatal("it has shipped")
	}
	r.readBranch(0)
	r.untilShipped("mistake")
}

func TestAFailedQueryIsNotTheMissingDataThatMayPass(t *testing.T) {
	r := newRigWhoseQueriesTimeOut(t, nil)
	r.compare = func(*rollout.Analysis) rollout.Finding { return rollout.Finding{Unanswered: true} }
	r.land("unchecked")
	if r.runFor(10 * time.Minute); r.Svc().CommitByID("unchecked").Shipped != nil || len(r.Svc().Bars) > 0 {
		t.Errorf("the last rollout ended with %v", r.Svc().Latest().Ending)
	}
}

func TestABuildAloneFreesNoCommitThatHasCrashed(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Source.OnCulprit, s.Source.MaxRevertsPerHour, s.Source.Hold = 0, 0, true })
	w.merge("bad")
	w.runUntil("its hold", func() bool { return w.Entry("bad").HoldReason() == api.Hold_REASON_LOST })
	w.applyChange(func(s *api.Service) { s.Policy.Canary = nil })
	w.merge("later")
	w.untilShipped("later")
	if w.runFor(10 * time.Minute); w.Entry("bad").HoldReason() != api.Hold_REASON_LOST {
		t.Errorf("its hold is %v", w.Entry("bad").Hold)
	}
}

func TestADependantPassesNoGateWithoutItsRevertedNeed(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 300_000})
	r.bringToLastGate("needed")
	r.observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "dependant", DependsOn: []string{"needed"}}}})
	r.Built("dependant")
	r.awaitStages("dependant", "dependant", "base")
	r.mergeRevert("revert", "needed")
	r.Built("revert")
	r.runFor(10 * time.Minute)
	r.awaitStages("revert", "revert", "base")
}

func TestALaterStagesVerdictNeedsAMend(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 60_000})
	r.bringToLastGate("bad")
	r.crashes = func(h *host, build string) bool {
		return build == r.Svc().CommitByID("bad").Build && r.Svc().HostsIn(2).Contains(h.Number)
	}
	r.runUntil("the verdict", func() bool { return r.Svc().FrozenBecause != "" })
	if r.Svc().CheckMended() == nil {
		t.Error("a thaw would send it out again")
	}
	if r.Merge("fix"); r.Svc().CheckMended() != nil {
		t.Error("a fix is not enough")
	}
}

func TestNoWaveOpensWhileTheHeadIsInDoubt(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 5000})
	r.land("mistake")
	r.untilWave(1)
	r.observe(&api.ObserveCommitsRequest{After: "mistake", Doubted: true})
	if r.runFor(time.Minute); len(r.Svc().Latest().Waves) > 1 {
		t.Fatal("it has gone on")
	}
	r.readBranch(0)
	r.untilShipped("mistake")
}

func TestANewLeaderKnowsOfAComparisonsBadResult(t *testing.T) {
	r := newRigWhoseQueriesTimeOut(t, nil)
	answered := false
	r.compare = func(a *rollout.Analysis) rollout.Finding {
		if answered || a.New.Build != r.Svc().CommitByID("bad").GetBuild() {
			return rollout.Finding{}
		}
		answered = true
		return rollout.Finding{Result: rollout.Bad}
	}
	r.land("bad")
	r.runUntil("the bad result", func() bool { return answered })
	r.runFor(time.Second)
	r.elect()
	if r.runFor(3 * time.Minute); r.Svc().CommitByID("bad").Shipped != nil {
		t.Error("it has passed when the data stopped")
	}
}

func TestABuildThatSilencesEachHostThatTriesItNeverPassesItsFirstWave(t *testing.T) {
	r := newRig(t, 8, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 5000, DeadlineMs: 120_000, IgnoreSilent: ignoring(4).IgnoreSilent})
	r.shipEach("sound")
	r.kills = func(h *host, build string) bool { return is("killer")(h, build) && r.Time >= h.since+2*time.Second }
	r.land("killer")
	r.runFor(10 * time.Minute)
	if slices.ContainsFunc(r.Svc().Rollouts[1:], func(try *api.Rollout) bool { return len(try.Waves) > 1 }) || r.Svc().FrozenBecause == "" {
		t.Fatalf("it has gone to the other hosts, or nobody is asked: %v", r.Svc().Latest())
	}
}

func TestNoCommitPassesAGateWhileTheHeadIsInDoubt(t *testing.T) {
	r := newGateRig(t, &api.RolloutStage{SoakMs: 30_000})
	r.bringToLastGate("mistake")
	r.observe(&api.ObserveCommitsRequest{After: "mistake", Doubted: true})
	if r.runFor(2 * time.Minute); !r.stagesRun("mistake", "mistake", "base") {
		t.Fatal("it has gone on")
	}
	r.readBranch(0)
	r.awaitStages("mistake", "mistake", "mistake")
}

func TestATrainWhoseCommitIsDroppedOpensNoFurtherWave(t *testing.T) {
	r := newRig(t, 4, &api.Policy{WavesPercent: []float64{25, 100}, BakeMs: 5000})
	r.shipEach("sound")
	r.land("mistake")
	r.untilWave(1)
	dropped := r.Svc().Running()
	r.observe(&api.ObserveCommitsRequest{After: "mistake", Rewritten: true, Fork: "sound", Commits: []*api.Commit{{Id: "next"}}})
	r.runFor(time.Minute)
	r.Built("next")
	if r.untilShipped("next"); len(r.exposed(dropped)) > 1 || len(r.Svc().Bars) > 0 {
		t.Errorf("%d hosts have run it, and the bars are %v", len(r.exposed(dropped)), r.Svc().Bars)
	}
}
