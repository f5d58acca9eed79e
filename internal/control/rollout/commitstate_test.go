package rollout_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// wantState checks what `where` says of a commit, and that a list of commits says the same.
func (r *rig) wantState(id, stage string, reason api.CommitState_Reason) {
	r.T.Helper()
	where, listed := r.whereIs(id), r.leader.WithState(r.Stamp(), r.Svc(), r.Svc().CommitByID(id)).State
	if where.Stage != stage || where.Reason != reason {
		r.T.Fatalf("%s is %s for %v (%s), and not %s for %v", id, where.Stage, where.Reason, where.Explanation, stage, reason)
	} else if listed.Stage != stage || listed.Reason != reason || listed.Summary == "" || !strings.HasPrefix(where.Explanation, listed.Summary) {
		r.T.Fatalf("a list says %v, and where says: %s", listed, where.Explanation)
	}
}

func TestACommitThatWasRolledBackIsWithdrawnUntilItRollsOutAgain(t *testing.T) {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}, BakeMs: 5000})
	r.shipEach("c1", "c2")
	r.order(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	r.runFor(15 * time.Second)
	r.wantState("c2", "withdrawn", api.CommitState_REASON_TAKEN_BACK)

	r.land("fix")
	r.Must(thawOrder())
	var stages []string
	r.afterStep = func() { stages = slices.Compact(append(stages, r.whereIs("c2").Stage)) }
	r.untilShipped("fix")
	if want := []string{"withdrawn", "rolling_out", "live"}; !slices.Equal(stages, want) {
		t.Errorf("it was %v, and not %v", stages, want)
	}
}

func TestACommitWhoseRolloutWasAbortedIsWithdrawn(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 5000})
	r.shipEach("base")
	r.abortRolloutOf("bad")
	r.land("later")
	r.runFor(time.Minute)
	r.wantState("bad", "withdrawn", api.CommitState_REASON_ROLLOUT_STOPPED)
	r.wantState("later", "built", api.CommitState_REASON_AWAITS_TRAIN)
}

func TestACommitIsLiveOnceAnOperatorHasGoneBackToAReleaseThatHasIt(t *testing.T) {
	r := newRig(t, 3, nil)
	r.shipEach("base", "first", "second")
	r.Must(&api.Command{By: "ann", Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: "base"}}})
	wantSuccess(t, r.ending(r.Svc().Running()))
	r.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: "first", Reason: "slow"}}})
	r.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{}}})
	if r.runFor(time.Minute); r.Svc().Stable().Commit != "second" {
		t.Fatalf("the stable release is %v", r.Svc().Stable())
	}
	r.wantState("second", "live", api.CommitState_REASON_SHIPPED)
}

func TestNothingIsClaimedOfACommitWhileDecisionsMayBeLost(t *testing.T) {
	r := overruled(t, 1, "relay")
	r.runFor(time.Minute)
	r.wantState("c1", "unknown", api.CommitState_REASON_DECISIONS_LOST)
	r.order(&api.Command{By: "ann", Kind: &api.Command_Keep{Keep: &api.KeepRequest{Recorded: true, Thaw: true}}})
	r.runFor(time.Minute)
	r.wantState("c1", "live", api.CommitState_REASON_SHIPPED)
}

func TestAWaitForATrialIsNotBlamedOnTheStores(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Policy.Canary = nil })
	w.failsToBuild = func(t tree) bool { return t.has("broken") }
	w.merge("broken")
	w.afterStep = nil
	w.build()
	w.merge("sound")

	// One builder takes the first round, and is slow. Another builds the later commit.
	for w.Entry("sound").Build == "" {
		if len(w.Entry("broken").RoundJobs()) > 0 {
			w.leader.Claim(w.Stamp(), "builder-b")
		}
		w.build()
		if w.runFor(time.Second); w.Time > time.Hour {
			t.Fatal("it is never built")
		}
	}
	w.wantState("sound", "held", api.CommitState_REASON_AWAITS_FIRST_ROUND)
	if !strings.HasPrefix(w.waitingFor(), "the trial of commit broken") {
		t.Errorf("the service waits for %s", w.waitingFor())
	}
}

func TestAServiceDoesNotWaitForTheFixOfACommitThatLaterOnesOvertake(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Source.OnCulprit, s.Source.Hold = api.Source_ON_CULPRIT_WAIT, true })
	w.merge("bad a")
	w.wantLive("a", 5*time.Minute)
	if w.runFor(5 * time.Minute); !strings.HasPrefix(w.waitingFor(), "new commits, which ship without the held commit bad") {
		t.Errorf("the service waits for %s", w.waitingFor())
	}
}

func TestTheCommitThatWasReallyBuiltIsShownAndCanBeLookedUp(t *testing.T) {
	w := newWorld(t)
	w.merge("slow sound")
	w.hold("slow")
	w.wantLive("sound", time.Minute)
	status := w.leader.Status(w.Svc())
	if status.StableBuiltFrom == "" || status.StableBuiltFrom != w.Svc().Stable().BuiltFrom || !slices.Equal(status.StableWithout, []string{"slow"}) {
		t.Fatalf("the status is %v", status)
	}
	where, err := w.leader.WhereInAll(w.Stamp(), w.Services(), status.StableBuiltFrom)
	if err != nil || where.Commit.Id != "sound" || !slices.Equal(where.Lacks, []string{"slow"}) || where.BuiltFrom != status.StableBuiltFrom {
		t.Errorf("the answer is %v, %v", where, err)
	}
	if w.runFor(time.Second); !strings.HasPrefix(w.waitingFor(), "new commits, which ship without the held commit slow") {
		t.Errorf("the service waits for %s", w.waitingFor())
	}
	if held := status.Held[0].State; held.Stage != "held" || held.Reason != api.CommitState_REASON_HELD {
		t.Errorf("the held commit is %v", held)
	}
}

func TestAWebhookSaysWhatStateItsEventLeftTheCommitIn(t *testing.T) {
	w := newWorld(t)
	w.applyChange(func(s *api.Service) { s.Notify = []string{"https://chat.example"} })
	w.merge("slow")
	w.hold("slow")
	w.free("slow")
	w.wantLive("slow", time.Minute)
	body := w.Svc().Notification(w.Svc().Outbox[0])
	if st := body.Culprit.GetState(); body.Type != "commit.held" || st.GetStage() != "held" || st.Reason != api.CommitState_REASON_HELD {
		t.Errorf("the webhook is %v", body)
	}
}

func TestABuildIsNotCalledReadyWhileItMayHaveOneCopy(t *testing.T) {
	r := newRig(t, 3, nil)
	id := r.Register("v1")
	holds := &api.Inventory{Builds: []string{statetest.BuildID("v1")}}
	for _, step := range []struct {
		what  string
		do    func()
		after time.Duration
		want  api.Build_Readiness
	}{
		{"one region has it", func() { r.leader.Inventory("store-a", holds) }, time.Second, api.Build_READINESS_NOT_READY},
		{"two do", func() { r.leader.Inventory("store-b", holds) }, time.Second, api.Build_READINESS_READY},
		{"one has just hung up", func() { r.leader.StoreLost("store-b") }, 0, api.Build_READINESS_UNKNOWN},
		{"it is back", func() { r.leader.Inventory("store-b", holds) }, time.Second, api.Build_READINESS_READY},
		{"a new leader has heard of neither", r.elect, time.Second, api.Build_READINESS_UNKNOWN},
		{"it has heard of both", func() { r.leader.Inventory("store-a", holds); r.leader.Inventory("store-b", holds) }, 0, api.Build_READINESS_READY},
		{"one has just said that its disk is empty", func() { r.leader.Inventory("store-b", &api.Inventory{}) }, 0, api.Build_READINESS_UNKNOWN},
		{"that is on record", func() {}, time.Second, api.Build_READINESS_NOT_READY},
	} {
		step.do()
		if r.runFor(step.after); r.leader.Readiness(r.Svc().Build(id)) != step.want {
			t.Errorf("when %s, it is %v", step.what, r.leader.Readiness(r.Svc().Build(id)))
		}
	}
}

func TestAFailureThatCIReportsDuringItsCommitsRolloutCountsOnlyIfThatFails(t *testing.T) {
	for name, succeeds := range map[string]bool{"it succeeds": true, "it fails": false} {
		t.Run(name, func(t *testing.T) {
			r := newCIRig(t)
			r.Merge("hung", "next")
			r.publish("next")
			r.runUntil("a rollout", func() bool { return r.Svc().Running() != nil })
			carrier := r.Svc().Running()
			r.Must(&api.Command{By: "ci", Kind: &api.Command_Publish{Publish: &api.PublishRequest{Commit: "hung", Failure: "it timed out"}}})
			r.wantState("hung", "rolling_out", api.CommitState_REASON_IN_ROLLOUT)
			if len(r.Culprits()) > 0 {
				t.Fatalf("the culprits are %v", r.Culprits())
			}
			if succeeds {
				wantSuccess(t, r.ending(carrier))
			} else {
				r.crashes = is("next")
				r.ending(carrier)
			}
			if r.runFor(time.Minute); slices.Contains(r.Culprits(), "hung") == succeeds {
				t.Errorf("in the end the culprits are %v", r.Culprits())
			}
		})
	}
}

func TestAFreedCommitIsAtTheGateOfAStageWhoseReleaseIsNewerButLacksIt(t *testing.T) {
	w := newWorld(t)
	w.stageRegions(&api.RolloutStage{}, &api.RolloutStage{Approval: true})
	w.merge("held sound")
	w.hold("held")
	w.runUntil("the last gate", func() bool { return len(w.Svc().Stages[2].Waiting) > 0 })
	w.Must(approve("base sound"))
	w.runUntil("the last stage", func() bool { return w.Svc().StableIn(2).Commit == "sound" })
	w.free("held")
	w.runUntil("the last gate", func() bool { return len(w.Svc().Stages[2].Waiting) > 0 })
	w.wantState("sound", "live", api.CommitState_REASON_SHIPPED)
	w.wantState("held", "at_gate", api.CommitState_REASON_AT_GATE)
	if stages := w.whereIs("held").Stages; stages[1].State != "live" || stages[2].State != "at_gate" {
		t.Errorf("its stages are %v", stages)
	}
}
